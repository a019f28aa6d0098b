# R5. Ana adds a sample at the weir. Ben deletes the weir, and its other samples go by cascade. His deletion waits, and is rejected.
# Right: the weir has all its samples. Control: a lock holds his deletion too.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id) ON DELETE CASCADE); INSERT INTO samples VALUES ('S1', 1)" ana ben
triggered || set_rules curators office@example.org locked sites
save ana "INSERT INTO samples VALUES ('S2', 1)"
clash ben "DELETE FROM sites"
must on office review --reject $(branches office) -m "The weir stays"; step office sync
want "the samples" "$(ask office "SELECT * FROM samples ORDER BY 1")" "S1,1 S2,1"
