#!/usr/bin/env bash
# With 0.4.0 the curator opens a review of three branches, and answers a tangle, a count and a cell. The last two answers are only previewed.
# Right: after the upgrade just the fourth row asks, the tables are as they were, and no branch is made. Control: 0.4.0 gives no answer.
. "$(dirname "$0")/../lib.sh"
[ -x "$OLD4" ] || broke "OLD4 must name a build of 0.4.0"
new=$T; T=$OLD4
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, n COUNTER); INSERT INTO t VALUES (1, 'a', 10), (2, 'a', 10), (3, 'a', 10);
  CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford')" ana ben dan
save office "UPDATE t SET a = 'office', n = 20; UPDATE sites SET name = 'old weir' WHERE id = 1"
clash ana "UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id"
clash ben "UPDATE t SET n = n + 3 WHERE id = 1"
clash dan "UPDATE t SET a = 'dan' WHERE id > 1"
exits 3 on office review
triggered || T=$new
step office resolve --theirs --table sites
step office resolve --add --where "column_name = 'n'"
must on office sql "UPDATE trail_conflicts SET value = 'typed' WHERE row_key = '[2]'"
T=$new
want "the conflict rows" "$(ask office "SELECT id, ours, theirs FROM trail_conflicts_t" 2>&1)" "3,office,dan"
finish office theirs
must on office sync -m review
want "the rows" "$(ask office "SELECT * FROM t") $(ask office "SELECT * FROM sites")" "1,office,23 2,typed,20 3,dan,20 1,ford 2,weir"
want "the branches" "$(on office branch | grep -c before-upgrade)" 0
