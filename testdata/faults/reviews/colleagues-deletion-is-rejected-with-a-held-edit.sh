#!/usr/bin/env bash
# Ben renames a locked site, and Ana gets that from the crew's stick. In a commit of her own she deletes a bad sample of that site.
# His name is rejected. Right: her deletion lands, since it can't be the cascade of his commit. Control: the sample is of another site.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id) ON DELETE CASCADE);
  INSERT INTO samples VALUES ('good', 1), ('bad', $(triggered && echo 1 || echo 2))" ana ben
set_rules curators office@example.org locked sites; stick ana ben
edit ben "UPDATE sites SET name = 'old weir' WHERE id = 1"; must on ben sync stick; must on ana sync stick; exits 3 on ben sync
edit ana "DELETE FROM samples WHERE label = 'bad'"; does ana sync
step office sync; on office sql "SELECT table_name, row_key, author FROM trail_held"
does office review --reject $(branches office) -m "The weir keeps its name"; step office sync; does ana sync
want "the samples" "$(ask office "SELECT label FROM samples")" good
