#!/usr/bin/env bash
# R33. Ben replaces a site that Ana has renamed, and its samples lose their site by SET NULL. He also renames a sample by hand.
# Right: the samples keep their site, and his other edit, which waited with them, is rejected too. Control: he deletes the site.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, label TEXT, site INTEGER REFERENCES sites (id) ON DELETE SET NULL);
  INSERT INTO samples VALUES (1, 'S1', 1), (2, 'S2', 2)" ana ben
save ana "UPDATE sites SET name = 'upper weir' WHERE id = 1"
edit ben "UPDATE samples SET label = 'M2' WHERE id = 2"
if triggered; then clash ben "INSERT OR REPLACE INTO sites VALUES (1, 'old weir')"; else clash ben "DELETE FROM sites WHERE id = 1"; fi
must on office fetch; must on office review --reject $(branches office) -m "The weir stays as it is"; step office sync
want "the samples" "$(ask office "SELECT label, site FROM samples ORDER BY id")" "S1,1 S2,2"
