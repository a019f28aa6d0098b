#!/usr/bin/env bash
# Cav2. Two crews each count three herons at one site on one day, in a table that has no foreign key.
# Right: six herons, or a conflict row. Control: they count on two days.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (site TEXT, day TEXT, n INTEGER, PRIMARY KEY (site, day))" ann bob
save ann "INSERT INTO counts VALUES ('weir', '2026-01-01', 3)"
edit bob "INSERT INTO counts VALUES ('weir', '$(pick 2026-01-01 2026-01-02)', 3)"; asks bob sync
want "the herons" "$(ask bob "SELECT sum(n) FROM counts")" 6
