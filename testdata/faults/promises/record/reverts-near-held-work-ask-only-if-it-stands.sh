#!/usr/bin/env bash
# B122 and B160. Ben names a bird gull, and Ana's change to it waits. Ben hears of that, changes the bird again, and later reverts that commit.
# Right: the revert is asked about only if her work has been let in, and it would undo some of that. It makes no difference
# whether he has heard what became of hers. CONTROL=1: he has heard in every story.
. "$(dirname "$0")/../../lib.sh"
own_settings
branch() { on office review --list | grep -o '^review/ana[^ ]*'; }
waits() { :; }
accepted() { must on office review; }
overruled() { exits 3 on office review; must on office resolve --ours; }
rejected() { must on office review --reject "$(branch)" -m no; }
withdrawn() { must on ana sync; must on ana revert "origin/$(branch)"; must on ana sync; must on office sync; }
# story HERS HIS FATE RESULT
story() {
  for heard in yes "$(pick no yes)"; do
    cd "$(mktemp -d "$W/story.XXXX")" || broke "no folder"
    start "CREATE TABLE birds (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO birds VALUES (1, 'unknown', 'none')" ana ben
    save ben "UPDATE birds SET name = 'gull'"; clash ana "$1"
    must on ben sync; save ben "$2"
    must on ben tag his
    must on office sync; "$3"; must on office sync -m review
    [ "$heard" = no ] || must on ben sync
    on ben revert his >heard 2>&1 && on ben sync >heard 2>&1; code=$?
    must on office sync
    got="$code $(ask office "SELECT coalesce(max(name || '/' || note), 'gone') FROM birds")"
    [ "$got" = "$4" ] || { echo "$1, $2, $3, heard $heard: got '$got', want '$4'"; cat heard; failed=$((failed + 1)); }
  done
}
failed=0
heron="UPDATE birds SET name = 'heron'"; tern="UPDATE birds SET name = 'tern'"; delete="DELETE FROM birds"
story "$heron" "$heron" waits "0 gull/none"
story "$heron" "$heron" rejected "0 gull/none"
story "$heron" "$heron" withdrawn "0 gull/none"
story "$heron" "$heron" accepted "3 heron/none"
story "$heron" "$tern" overruled "0 gull/none"
story "$heron, note = 'ringed'" "$tern" overruled "0 gull/ringed"
story "$delete" "$tern" overruled "0 gull/none"
story "$heron" "$delete" overruled "0 gull/none"
story "$delete" "$delete" waits "0 gull/none"
story "$delete" "$delete" rejected "0 gull/none"
story "$delete" "$delete" withdrawn "0 gull/none"
story "$delete" "$delete" accepted "3 gone"
want "the stories that went wrong" $failed 0
