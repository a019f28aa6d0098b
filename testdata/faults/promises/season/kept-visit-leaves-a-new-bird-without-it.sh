# A134. Ben has not heard that a visit is approved. He adds a bird to it, and deletes it under SET NULL. The rule holds only its old bird,
# and the curator turns that down. Right: a conflict row asks about the new bird's visit. Control: he has heard.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN DEFAULT false); CREATE TABLE birds (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits ON DELETE SET NULL);
  INSERT INTO visits VALUES (1, false); INSERT INTO birds VALUES (4, 1)" ben
rules frozen "visits WHERE approved"
save office "UPDATE visits SET approved = true"
triggered || must on ben sync
edit ben "INSERT INTO birds VALUES (6, 1)"; clash ben "DELETE FROM visits"
exits 3 on office review $(waiting)
must on office resolve --ours --where "kind = 'rule'"
must on office resolve --theirs; must on office sync -m "The visit stays, with his new bird"
want "the new bird's visit" "$(ask office "SELECT ifnull(visit, 'none') FROM birds WHERE id = 6")" 1
