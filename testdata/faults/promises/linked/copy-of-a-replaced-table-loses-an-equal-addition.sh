# J67. A script reads a COUNTER of 10, a refresh brings Ben's 11, and the script replaces the table with one that has 11.
# The file comes back as a copy by ogr2ogr. Right: a conflict row, as for a plain copy, which is the control. Wrong: the count stays 11.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 10)" ben
must on office link "$W/f.gpkg"
save ben "UPDATE traps SET n = n + 1"; must on office sync
lite f.gpkg "DROP TABLE traps; CREATE TABLE traps (fid INTEGER PRIMARY KEY, id INTEGER, n INTEGER); INSERT INTO traps VALUES (1, 1, 10 + 1)"
if triggered; then must ogr2ogr mail.gpkg f.gpkg; else cp f.gpkg mail.gpkg; fi
run on ben import --all "$W/mail.gpkg"
clashed && right "a clash"
want "the count" "$(ask ben "SELECT n FROM traps")" 12
