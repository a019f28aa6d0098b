#!/usr/bin/env bash
# Ann types a site in again, while the office edits it. Its sample is unchanged.
# Expected: trail_held lists the one row that status counts. In the control she edits the site.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);
  INSERT INTO sites VALUES (1, 'ford'); INSERT INTO samples VALUES (7, 1)" ann
work office "UPDATE sites SET name = 'weir'"
edit="REPLACE INTO sites VALUES (1, 'pool')"; [ -z "${CONTROL:-}" ] || edit="UPDATE sites SET name = 'pool'"
work ann "$edit"
want "counted" "$(on ann status | grep -o 'held for review: [0-9]*')" "held for review: 1"
want "listed" "$(ask ann "SELECT table_name || row_key FROM trail_held")" "sites[1]"
