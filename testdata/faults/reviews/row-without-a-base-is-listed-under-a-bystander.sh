#!/usr/bin/env bash
# R82. Ben's cell is held. Ines takes it in a review, while Tom rejects it. Ines pulls a row of Cy's from the stick and syncs, and that waits whole.
# Dan only merges the stick's copy of Ben's work, and syncs too. Right: the row is listed, and asked about, under a name that has written or chosen it.
# It was under Cy's name on one branch, and Dan's on the other. Control: Tom rejects nothing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT); INSERT INTO t VALUES ('r', 'a0'), ('s', 'a0'), ('gone', 'a0')" ben ines tom cy dan
stick ines cy
set_rules curators office@example.org,ines@example.org,tom@example.org,dan@example.org locked t
clash ben "UPDATE t SET a = 'ben' WHERE id = 'r'; DELETE FROM t WHERE id = 'gone'"
held=$(branches ines); must on dan fetch; must on tom fetch
must on ines review --accept "$held" -m accepted
exits 3 on dan merge "origin/$held"; must on dan resolve --theirs; must on dan commit -m merged
if triggered; then must on tom review --reject "$held" -m "Not our site"; fi
edit cy "UPDATE t SET a = 'cy' WHERE id = 's'"; step cy push stick
must on ines pull stick; step ines sync; step dan sync; step office sync
on office sql "SELECT row_key, held, shared, author, branch FROM trail_held"
bystander() { echo "row_key NOT LIKE '%s%' AND $1 NOT LIKE 'ben%' AND $1 NOT LIKE 'ines%'"; }
if triggered; then given "listed rows" "$(ask office "SELECT count(*) FROM trail_held WHERE row_key NOT LIKE '%s%'")" 4; fi
listed=$(ask office "SELECT count(*) FROM trail_held WHERE $(bystander author)")
named=0
for branch in $(branches office); do
  step office review "$branch"
  on office sql "SELECT row_key, kind, ours, theirs, our_author, their_author FROM trail_conflicts"
  if asked office "kind <> 'rule' AND $(bystander their_author)"; then named=$((named + 1)); fi
  must on office merge --abort
done
want "held rows, and reviews, that name a bystander" "$listed $named" "0 0"
