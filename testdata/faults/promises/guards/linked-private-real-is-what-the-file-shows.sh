# G105, a limit in docs/linked.md. SQLite cuts a number that is written to a private REAL to 15 digits, before any trigger sees it.
# The survey gets what the file shows, and asks if that has 13 to 15 digits. A text keeps all its digits. CONTROL=1: the column is plain.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, lat $(pick 'PRIVATE(office, REAL)' REAL))" ana
must on ana link "$W/l.gpkg"
lite l.gpkg "INSERT INTO nests (id, lat) VALUES (1, 0.1 + 0.2), (2, '0.30000000000000004')"
! triggered || want "the file's text" "$(sqlite3 l.gpkg "SELECT quote(lat) FROM nests WHERE id = 1")" "'0.3'"
syncs ana office
want "the latitudes" "$(ask office "SELECT reveal(lat) FROM nests ORDER BY id")" "$(pick 0.3 0.30000000000000004) 0.30000000000000004"
lite l.gpkg "INSERT INTO nests (id, lat) VALUES (3, 51.123456789012344)"
run on ana sync
want "the exit code for 15 digits" "$code" "$(pick 3 0)"
