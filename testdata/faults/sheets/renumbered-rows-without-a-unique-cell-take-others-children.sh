#!/usr/bin/env bash
# Three sites were sampled on three days. Carla sorts the export by site, and numbers its rows again from 1. No site and no day is in
# only one row. Expected: the import is refused, or each count stays with its sample. With CONTROL=1 she only sorts.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT, day DATE);
  CREATE TABLE counts (sample INTEGER REFERENCES samples, species TEXT, n INTEGER, PRIMARY KEY (sample, species));
  INSERT INTO samples SELECT row_number() OVER (ORDER BY d.column1, s.column1), s.column1, d.column1
    FROM (VALUES ('ford'), ('mill'), ('weir')) s, (VALUES ('2026-05-01'), ('2026-06-01'), ('2026-07-01')) d;
  INSERT INTO counts SELECT id, 'mayfly', 10 FROM samples WHERE site = 'weir'"
must on office export samples out.csv
{ head -1 out.csv; tail -n +2 out.csv | sort -t, -k2 | awk -F, -v OFS=, "{ $(pick '$1 = NR;' '') print }"; } >sorted && mv sorted out.csv
try office import samples out.csv --update
want "the sites with mayflies" "$(ask office "SELECT DISTINCT site FROM samples JOIN counts ON sample = id ORDER BY 1")" weir
