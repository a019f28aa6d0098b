#!/usr/bin/env bash
# S12 with the OR inside likely(), or before a COLLATE, both of which SQLite looks through.
# Right: the rows that SQLite gives, since a LEFT JOIN drops no row. The control has no DISTINCT.
. "$(dirname "$0")/../lib.sh"
tables="CREATE TABLE sites (id INTEGER PRIMARY KEY); INSERT INTO sites VALUES (1), (2), (3);
  CREATE TABLE flags (id INTEGER PRIMARY KEY, level INTEGER); INSERT INTO flags VALUES (1, 1);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER, gear INTEGER, year INTEGER);
  CREATE INDEX by_site ON samples (site); CREATE INDEX by_gear ON samples (gear); CREATE INDEX by_year ON samples (year);
  INSERT INTO samples VALUES (1, 1, 1, 2026), (2, 2, 2, 2026), (3, 3, 3, 2026), (4, 3, 1, 2025)"
alone "$tables"
for condition in "likely(s.site = 1 OR s.gear = 2)" "(s.site = 1 OR s.gear = 2) COLLATE BINARY"; do
  works on office sql --format csv "SELECT $(pick DISTINCT "") s.site FROM samples s LEFT JOIN flags f ON $condition
    JOIN sites ON sites.id = s.site WHERE s.year = 2026"
  want sites "$(tail -n +2 <<<"$said" | sort | paste -sd' ')" "1 2 3"
done
