# J12. The other branch has a column with the name of an added field, so the refresh renames the field. Its parked cells never come back.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir')"
must on office branch trial; must on office switch trial; edit office "ALTER TABLE sites ADD $(pick access depth) TEXT"; must on office switch main
save office "INSERT INTO sites VALUES (2, 'marsh')"
must on office link "$W/f.gpkg"
lite f.gpkg "ALTER TABLE sites ADD access TEXT; UPDATE sites SET access = 'gate-' || name"
must on office sync
must on office switch trial; must on office switch main
want "the file's rows" "$(holds f.gpkg "SELECT * FROM sites ORDER BY id")" "1,1,weir,gate-weir 2,2,marsh,gate-marsh"
