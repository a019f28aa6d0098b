# T149. G180, but Ben has also corrected the free visit's bird, in an earlier commit of that sync. Nobody else touches it.
# Right (model-labelled): the visit goes, or a conflict row remains. Wrong: it stays without a word. CONTROL=1: he corrects nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN DEFAULT false); CREATE TABLE birds (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits ON DELETE SET NULL, n INTEGER);
  INSERT INTO visits VALUES (1, true), (2, false); INSERT INTO birds VALUES (4, 1, 1), (5, 2, 1)" ben
rules frozen "visits WHERE approved"; must on ben sync
edit ben "INSERT INTO birds VALUES (6, 1, 1); UPDATE birds SET n = $(pick 9 1) WHERE id = 5"; clash ben "DELETE FROM visits"
exits 3 on office review $(waiting)
must on office resolve --ours --where "kind = 'rule'"
run on office resolve --theirs
[ "$(ask office "SELECT count(*) FROM trail_conflicts")" = 0 ] || right "a conflict row remains"
want "the visits" "$(ask office "SELECT id FROM visits")" 1
