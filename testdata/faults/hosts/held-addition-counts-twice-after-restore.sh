#!/usr/bin/env bash
# H30. One sync of Ben's has two rows held: one that he renumbered, and one to whose count he added 20. Cy hears of that from the crew's stick.
# The home is restored. Cy syncs, and then Ben. A curator reviews, and takes Ben's side.
# Expected: the count is 100 + 20. CONTROL=1: Ben renumbers nothing.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT, n COUNTER); INSERT INTO t VALUES (1, 'old', 5), (2, 'old', 100)" ben cy
for name in ben cy; do must on $name remote add stick "$W/usb"; must on $name sync stick; done
save office "UPDATE t SET v = 'office'"; backup
if triggered; then key=10; else key=1; fi
clash ben "UPDATE t SET id = $key, v = 'bens' WHERE id = 1; UPDATE t SET v = 'bens', n = n + 20 WHERE id = 2"
must on ben sync stick; must on cy sync stick
put_back backup; mend cy; mend ben
look; on new review --list; does new review; on new conflicts
for _ in 1 2 3; do [ "$(ask new "SELECT count(*) FROM trail_conflicts")" = 0 ] || does new resolve --theirs; done
want "the count" "$(ask new "SELECT n FROM t WHERE id = 2")" 120
