#!/usr/bin/env bash
# H3. Ben gives row 1 the number 10 and edits it. That clashes with the office's edit, and is held. Cy hears of it from the crew's stick.
# The home is restored, Ben's laptop is lost, and Cy syncs. A curator reviews, and keeps the office's side of every conflict row.
# Expected: the row is there once, as the office has it. CONTROL=1: the home is not restored.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT, n COUNTER); INSERT INTO t VALUES (1, 'old', 5)" ben cy
for n in ben cy; do must on $n remote add stick "$W/usb"; must on $n sync stick; done
save office "UPDATE t SET v = 'office'"; backup
clash ben "UPDATE t SET id = 10, v = 'bens'; INSERT INTO t VALUES (2, 'new', 0)"
must on ben sync stick; must on cy sync stick; rm -rf ben
if triggered; then put_back backup; fi
mend cy; look; does new review; on new conflicts
for _ in 1 2 3; do [ "$(ask new "SELECT count(*) FROM trail_conflicts")" = 0 ] || does new resolve --ours; done
want "the rows" "$(ask new "SELECT * FROM t ORDER BY id")" "1,office,5 2,new,0"
