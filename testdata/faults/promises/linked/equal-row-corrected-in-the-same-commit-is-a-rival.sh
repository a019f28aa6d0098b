# J52. The office adds a species, imports a contractor's equal one and corrects its name, all in one commit.
# Right: the contractor's next visit comes in. Wrong: it clashes. CONTROL=1: the name is not corrected.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE species (code TEXT PRIMARY KEY, name TEXT); CREATE TABLE sites (id INTEGER PRIMARY KEY, watershed TEXT);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, species TEXT REFERENCES species); INSERT INTO sites VALUES (1, 'Gila')"
must on office link "$W/gila.sqlite" --only "sites WHERE watershed = 'Gila'" --with species
must on office link "$W/gila.sqlite" --copy "$W/away.sqlite"
must on office sql "INSERT INTO species VALUES ('AMRO', 'robin')"
lite away.sqlite "INSERT INTO species VALUES ('AMRO', 'robin'); INSERT INTO visits VALUES (1, 1, 'AMRO')"
must on office import --all "$W/away.sqlite"
! triggered || must on office sql "UPDATE species SET name = 'American robin'"
must on office sync -m "The first return"
lite away.sqlite "INSERT INTO visits VALUES (2, 1, 'AMRO')"
run on office import --all "$W/away.sqlite"
want "the exit code" "$code" 0
want "the visits" "$(ask office "SELECT id FROM visits")" "1 2"
