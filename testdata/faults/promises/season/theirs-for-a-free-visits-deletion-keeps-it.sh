# G180. Ben deletes an approved visit and a free one under SET NULL. The curator turns the rule's rows down, and answers theirs for the free visit.
# Right: it goes, or a conflict row remains. Wrong: it stays without a word. CONTROL=1: it has no bird.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN DEFAULT false); CREATE TABLE birds (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits ON DELETE SET NULL);
  INSERT INTO visits VALUES (1, true), (2, false); INSERT INTO birds VALUES (4, 1), (5, $(pick 2 NULL))" ben
rules frozen "visits WHERE approved"; must on ben sync
edit ben "INSERT INTO birds VALUES (6, 1)"; clash ben "DELETE FROM visits"
exits 3 on office review $(waiting)
must on office resolve --ours --where "kind = 'rule'"
run on office resolve --theirs
[ "$(ask office "SELECT count(*) FROM trail_conflicts")" = 0 ] || right "a conflict row remains"
want "the visits" "$(ask office "SELECT id FROM visits")" 1
