# J65. A contractor's new site has the number of one outside the part, and the office answers theirs.
# Right: the marsh keeps its visit, or the answer is refused. Wrong: that visit is now the ford's. CONTROL=1: the number is free.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, watershed TEXT, name TEXT);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);
  INSERT INTO sites VALUES (1, 'Gila', 'weir'), (2, 'Salt', 'marsh'); INSERT INTO visits VALUES (20, 2)"
must on office link "$W/gila.sqlite" --only "sites WHERE watershed = 'Gila'"
must on office link "$W/gila.sqlite" --copy "$W/away.sqlite"
lite away.sqlite "INSERT INTO sites VALUES ($(pick 2 3), 'Gila', 'ford')"
run on office import --all "$W/away.sqlite"
! clashed || run on office resolve --theirs
want "the old visit's site" "$(ask office "SELECT name FROM visits JOIN sites ON sites.id = site")" marsh
lite away.sqlite "UPDATE sites SET id = 3 WHERE name = 'ford'"
must on office import --all "$W/away.sqlite"
want "the sites, once it has a free key" "$(ask office "SELECT id, name FROM sites ORDER BY id")" "1,weir 2,marsh 3,ford"
