#!/usr/bin/env bash
# Ana sorts an export of a table without a key, newest first, and adds a row. She edits no cell. Ben has noted an old row.
# Expected: the import changes no row, and her sync merges, as in 0.3.0. CONTROL=1 doesn't sort.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (day DATE, site TEXT, species TEXT, who TEXT, n INTEGER, note TEXT);
  INSERT INTO t (day, site, species, who, n) VALUES ('2026-05-01', 'weir', 'DM', 'ana', 3), ('2026-05-02', 'weir', 'DM', 'ana', 5),
    ('2026-05-03', 'weir', 'DM', 'ana', 4), ('2026-05-04', 'weir', 'DM', 'ana', 9)" ana ben
must on ana export t "$W/t.csv"
{ head -n 1 t.csv; echo 2026-05-05,mill,PP,cy,1,; tail -n +2 t.csv | $(pick "sort -r" cat); } >saved; mv saved t.csv
send ben "UPDATE t SET note = 'wet' WHERE day = '2026-05-01'"
works on ana import t "$W/t.csv" --replace
imported=$said
works on ana sync -m sorted
grep -q '1 added, 0 changed' <<<"$imported" || wrong "$imported"
want "the noted row" "$(ask ana "SELECT day, n FROM t WHERE note = 'wet'")" 2026-05-01,3
