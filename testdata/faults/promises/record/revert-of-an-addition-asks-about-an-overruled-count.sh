#!/usr/bin/env bash
# Y161. Ben types 15 herons. Ana types 14 and adds a note, and her row waits. Ben hears of that, and adds 5. The office turns
# her 14 down, and her note comes in. Ben reverts his addition. Right: the count is 15 again, unasked, whether or not he has
# heard of the review, since nobody has set it after his addition. CONTROL=1: Ana writes no note.
. "$(dirname "$0")/../../lib.sh"
own_settings
failed=0
for heard in yes no; do
  cd "$(mktemp -d "$W/story.XXXX")" || broke "no folder"
  start "CREATE TABLE sites (code TEXT PRIMARY KEY, herons COUNTER, note TEXT); INSERT INTO sites VALUES ('A', 10, 'none')" ana ben
  save ben "UPDATE sites SET herons = 15"
  clash ana "UPDATE sites SET herons = 14$(pick ", note = 'flooded'" '')"
  must on ben sync; save ben "UPDATE sites SET herons = herons + 5"; must on ben tag his
  must on office sync; exits 3 on office review; must on office resolve --ours; must on office sync -m review
  given "the count after the review" "$(ask office "SELECT herons FROM sites")" 20
  [ $heard = no ] || must on ben sync
  run on ben revert his; ((code != 0)) || run on ben sync
  must on office sync
  got="$code $(ask office "SELECT herons FROM sites")"
  [ "$got" = "0 15" ] || { echo "heard $heard: got '$got', want '0 15'"; failed=$((failed + 1)); }
done
want "the stories that went wrong" $failed 0
