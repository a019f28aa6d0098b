#!/usr/bin/env bash
# J40. Ana and Ben each add 1 to a COUNTER in their linked files. A refresh had replaced it, so each is asked, and keeps the file's 6.
# Right: the two clash, as they do when nobody was asked, which is the control. Wrong: the count is 6, with no word.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 4)" ana ben
if triggered; then for who in ana ben; do must on $who link "$W/$who.sqlite"; done; fi
save office "UPDATE traps SET n = n + 1"
for who in ana ben; do
  must on $who sync; must on $who link "$W/$who.sqlite"
  lite $who.sqlite "UPDATE traps SET n = n + 1"
  if triggered; then exits 3 on $who commit -m count; must on $who resolve --theirs; fi
  must on $who commit -m count
done
must on ana sync
run on ben sync
clashed && right "a clash"
want "the count" "$(ask ben "SELECT n FROM traps")" 7
