#!/usr/bin/env bash
# A360. Cy's count of 7 lands in a bird of visit 2. A CHECK says that a counted bird has a visit. Ben, who hasn't
# heard of that, deletes all visits, one of them frozen. The office turns the frozen rows down, and takes theirs for the deletion of visit 2.
# Right (model-labelled): Cy's 7 stays, or a conflict row shows it. Wrong: it goes back to 0 though no conflict row showed it. Control: no CHECK.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN DEFAULT false); INSERT INTO visits VALUES (1, true), (2, false);
  CREATE TABLE birds (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits ON DELETE SET NULL, n COUNTER $(triggered && echo ", CHECK (n = 0 OR visit IS NOT NULL)"));
  INSERT INTO birds VALUES (4, 1, 0), (5, 2, 0)" ben cy
set_rules curators office@example.org frozen "visits WHERE approved"
save cy "UPDATE birds SET n = n + 7 WHERE id = 5"
edit ben "INSERT INTO birds VALUES (6, 1, 0)"; clash ben "DELETE FROM visits"
must on office sync; exits 3 on office review $(branches office)
must on office resolve --ours --where "kind = 'rule'"; conflicts office
asked office "table_name = 'birds' AND row_key = '[5]'" && right "a conflict row shows Cy's bird"
cleanly_refused . office resolve --theirs && right "the answer is refused"
asked office && right "a conflict row remains"
does office sync -m review; does cy sync
echo "visits: $(ask office "SELECT id FROM visits"); birds: $(ask office "SELECT * FROM birds")"
want "Cy's count" "$(ask office "SELECT n FROM birds WHERE id = 5")" 7
