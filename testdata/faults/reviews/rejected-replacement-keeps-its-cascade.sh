#!/usr/bin/env bash
# R33. Ben corrects a locked site with INSERT OR REPLACE, and its samples go by cascade. The site waits, and is rejected.
# Right: the site keeps its samples, while it waits and afterwards. Today their deletion lands at once, and stays.
# Control: he only deletes the site.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id) ON DELETE CASCADE);
  INSERT INTO samples VALUES ('S1', 1), ('S2', 1), ('S3', 2)" ben
set_rules curators office@example.org locked sites
if triggered; then clash ben "INSERT OR REPLACE INTO sites VALUES (1, 'old weir')"; else clash ben "DELETE FROM sites WHERE id = 1"; fi
step office sync; meanwhile=$(ask office "SELECT * FROM samples ORDER BY 1")
must on office review --reject $(branches office) -m "The weir stays as it is"; step office sync
given "the sites" "$(ask office "SELECT * FROM sites ORDER BY 1")" "1,weir 2,marsh"
want "the samples after the rejection" "$(ask office "SELECT * FROM samples ORDER BY 1")" "S1,1 S2,1 S3,2"
want "the samples while it waited" "$meanwhile" "S1,1 S2,1 S3,2"
