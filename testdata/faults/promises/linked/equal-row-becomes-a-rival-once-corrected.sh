# J52. The office and a contractor add one species with equal values, and the two become one row. The office then corrects its name.
# Right: the contractor's next visit comes in. Wrong: each later row that refers to that species clashes.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE species (code TEXT PRIMARY KEY, name TEXT); CREATE TABLE sites (id INTEGER PRIMARY KEY, watershed TEXT);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, species TEXT REFERENCES species); INSERT INTO sites VALUES (1, 'Gila')"
must on office link "$W/gila.sqlite" --only "sites WHERE watershed = 'Gila'" --with species
must on office link "$W/gila.sqlite" --copy "$W/away.sqlite"
save office "INSERT INTO species VALUES ('AMRO', 'robin')"
lite away.sqlite "INSERT INTO species VALUES ('AMRO', 'robin'); INSERT INTO visits VALUES (1, 1, 'AMRO')"
must on office import --all "$W/away.sqlite"; must on office sync -m "The first return"
! triggered || save office "UPDATE species SET name = 'American robin'"
lite away.sqlite "INSERT INTO visits VALUES (2, 1, 'AMRO')"
run on office import --all "$W/away.sqlite"
want "the exit code" "$code" 0
