# J11. A script reads a COUNTER of 10, a refresh brings Ben's 11, and the script writes 11. The file comes back as a copy by ogr2ogr.
# Right: a conflict row, as for a plain copy, which is the control. Wrong: the count stays 11, with no word.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 10)" ben
must on office link "$W/f.gpkg"
n=$(holds f.gpkg "SELECT n FROM traps")
save ben "UPDATE traps SET n = n + 1"; must on office sync
lite f.gpkg "UPDATE traps SET n = $((n + 1))"
if triggered; then must ogr2ogr mail.gpkg f.gpkg; else cp f.gpkg mail.gpkg; fi
run on ben import --all "$W/mail.gpkg"
clashed && right "a clash"
want "the count" "$(ask ben "SELECT n FROM traps")" 12
