#!/usr/bin/env bash
# A319. Ben enters a visit at a site that the office has deleted, and its count in a second commit. The curator answers ours, so both go.
# Right (model-labelled): the count's history says that it was turned down. Control: she rejects the branch.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('ford');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites);
  CREATE TABLE counts (visit INTEGER REFERENCES visits ON DELETE CASCADE, species TEXT, n INTEGER, PRIMARY KEY (visit, species))" ben
save office "DELETE FROM sites"
MESSAGE=Visit edit ben "INSERT INTO visits VALUES (4, 'ford')"
MESSAGE=Count clash ben "INSERT INTO counts VALUES (4, 'heron', 2)"
must on office sync
if triggered; then exits 3 on office review; finish office ours; else must on office review --reject "$(branches office)" -m "No such site"; fi
must on office sync -m "No such site"
given "the counts" "$(ask office "SELECT count(*) FROM counts")" 0
want "the standings in the log" "$(ask office "SELECT message, ifnull(standing, 'landed') FROM trail_log WHERE message IN ('Visit', 'Count') ORDER BY 1")" "Count,turned-down Visit,turned-down"
