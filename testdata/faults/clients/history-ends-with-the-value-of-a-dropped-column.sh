#!/usr/bin/env bash
# A column is dropped and added again. A row's last version has its present value. CONTROL=1 does both in one commit.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE counts (id INTEGER PRIMARY KEY, site TEXT, n INTEGER); INSERT INTO counts VALUES (1, 'ford', 5)"
must on office sql "ALTER TABLE counts DROP n"
control || must on office commit -m dropped
must on office sql "ALTER TABLE counts ADD n INTEGER"; must on office commit -m again
versions=$(ask office "SELECT quote(n) FROM trail_history_counts WHERE id = 1")
want "the last version" "${versions##* }" NULL
