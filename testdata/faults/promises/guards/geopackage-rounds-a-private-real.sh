# G105. A GeoPackage cuts a private REAL to 15 digits. If the last three of those are zeros, nobody is asked.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, lat $(pick 'PRIVATE(office, REAL)' REAL))" ana
must on ana link "$W/l.gpkg"
lite l.gpkg "INSERT INTO nests (id, lat) VALUES (1, 0.1 + 0.2)"
run on ana sync; ((code == 3)) && right "it asks"
syncs office
want "the latitude" "$(ask office "SELECT reveal(lat) FROM nests")" 0.30000000000000004
