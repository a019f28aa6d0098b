# Y77. Ben moves a bird into an approved visit, and deletes the visit. The curator answers ours to all, and the bird lands in it.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN DEFAULT false); CREATE TABLE birds (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits ON DELETE CASCADE); INSERT INTO visits VALUES (1, false), (2, false); INSERT INTO birds VALUES (5, 2)" ben
rules frozen "visits WHERE approved"
save office "UPDATE visits SET approved = true WHERE id = 1"
edit ben "UPDATE birds SET visit = 1"
! triggered || edit ben "DELETE FROM visits WHERE id = 1"
exits 3 on ben sync
exits 3 on office review $(waiting)
run on office conflicts
run on office resolve --ours; must on office sync -m "The visit stays as it was approved"
want "the approved visit's birds" "$(ask office "SELECT count(*) FROM birds WHERE visit = 1")" 0
