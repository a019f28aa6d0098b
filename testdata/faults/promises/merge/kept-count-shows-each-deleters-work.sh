#!/usr/bin/env bash
# B101. Ann and Cy change a count and delete its site, and Bob adds 5. No side of the kept count sums a typed number, and nothing goes unshown.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; INSERT INTO sites SELECT column1, 'pool', 1, 10 FROM (VALUES ('C'), ('D'), ('E'))" ann bob cy
edit ann "UPDATE sites SET herons = 4 WHERE code IN ('C', 'D'); UPDATE sites SET herons = herons + 1 WHERE code = 'E'"
save ann "DELETE FROM sites WHERE code > 'B'"
edit cy "UPDATE sites SET herons = 6 WHERE code = 'C'; UPDATE sites SET herons = herons + 3 WHERE code > 'C'"
save cy "DELETE FROM sites WHERE code > 'B'"
clash bob "UPDATE sites SET herons = herons + 5 WHERE code IN ('C', 'D'); UPDATE sites SET herons = 2 WHERE code = 'E'"
hears office; exits 3 on office review; run on office resolve --theirs
lost=$(sed -n 's/.*loses its herons of \([0-9]*\).*/\1/p' <<<"$said")
sides() { ask office "SELECT ours || ' ' || theirs FROM trail_conflicts_sites WHERE code = '$1'"; }
want "two additions against a correction" "$(sides E)" "14 2"
want "a correction against two additions" "$(sides D)" "4 18"
want "the correction that was not named" "$(sides C)" "$((4 + 6 - ${lost:-0})) 15"
