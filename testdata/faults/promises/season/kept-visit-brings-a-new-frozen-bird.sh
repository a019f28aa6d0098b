# A90. Ben adds a bird to a visit, and later deletes the visit, which the curator has approved meanwhile. She keeps it, and his bird lands under it with no conflict row.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN DEFAULT false); CREATE TABLE birds (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits ON DELETE CASCADE, n INTEGER); INSERT INTO visits (id) VALUES (1)" ben
rules frozen "visits WHERE approved"; must on ben sync
save office "UPDATE visits SET approved = true"
! triggered || edit ben "INSERT INTO birds VALUES (1, 1, 500)"
clash ben "DELETE FROM visits"
exits 3 on office review $(waiting)
run on office resolve --ours; must on office sync -m "The visit stays"
want "birds of the approved visit" "$(ask office "SELECT count(*) FROM birds")" 0
