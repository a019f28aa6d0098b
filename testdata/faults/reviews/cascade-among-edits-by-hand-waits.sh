#!/usr/bin/env bash
# Ben deletes a bad sample, and enters another one again. Then he replaces their locked site, which takes the rest by cascade. That is rejected.
# Right: no sample that went by cascade is gone. The deletion of the bad one waits with them, and so is rejected too.
# The control replaces no site, and that deletion lands.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id) ON DELETE CASCADE);
  INSERT INTO samples VALUES ('again', 1), ('bad', 1), ('good', 1)" ben
set_rules curators office@example.org locked sites; step ben sync
edit ben "DELETE FROM samples WHERE label <> 'good'"
edit ben "INSERT INTO samples VALUES ('again', 1)"
clash ben "$(triggered && echo "INSERT OR REPLACE INTO sites VALUES (1, 'old weir')" || echo "UPDATE sites SET name = 'old weir'")"
step office sync; does office review --reject $(branches office) -m "The weir keeps its name"; step office sync
want "the samples" "$(ask office "SELECT label FROM samples")" "$(triggered && echo "again bad good" || echo "again good")"
