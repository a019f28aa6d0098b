#!/usr/bin/env bash
# R106, P42. Ben's correction of a count is held. Ines takes it in a review, while Tom rejects it. Ines pulls a row of Cy's from the stick and syncs, and that
# waits whole. Dan only merges Ben's work, and syncs too. Right: `their_author` of the count has written or chosen it. Control: the column is an INTEGER.
. "$(dirname "$0")/../lib.sh"
if triggered; then type=COUNTER; else type=INTEGER; fi
start "CREATE TABLE t (id TEXT PRIMARY KEY, n $type); INSERT INTO t VALUES ('r', 10), ('s', 10)" ben ines tom cy dan
stick ines cy
set_rules curators office@example.org,ines@example.org,tom@example.org,dan@example.org locked t
clash ben "UPDATE t SET n = 15 WHERE id = 'r'"
held=$(branches ines); must on dan fetch; must on tom fetch
must on ines review --accept "$held" -m accepted
exits 3 on dan merge "origin/$held"; must on dan resolve --theirs; must on dan commit -m merged
must on tom review --reject "$held" -m "Not our site"
edit cy "UPDATE t SET n = 20 WHERE id = 's'"; step cy push stick
must on ines pull stick; step ines sync; step dan sync; step office sync
count="kind = 'cell' AND row_key LIKE '%\"r\"%'"
reviews=0 named=0
for branch in $(branches office); do
  step office review "$branch"
  on office sql "SELECT row_key, kind, base, ours, theirs, our_author, their_author FROM trail_conflicts"
  if asked office "$count"; then reviews=$((reviews + 1)); fi
  if asked office "$count AND their_author NOT LIKE 'ben%' AND their_author NOT LIKE 'ines%'"; then named=$((named + 1)); fi
  must on office merge --abort
done
((reviews > 0)) || broke "no review asks about the count"
want "reviews that name a bystander" $named 0
