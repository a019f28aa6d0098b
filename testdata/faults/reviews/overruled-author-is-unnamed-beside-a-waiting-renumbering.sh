#!/usr/bin/env bash
# A330. Cy renumbers a visit. Ben and Ana, who haven't heard, recount a row of it, and hers waits. Cy then corrects that row's species
# and renumbers the visit again, which waits too. The curator answers ours for all.
# Right (model-labelled): the conflict row names Ben and Ana, and she hears that her 14 was overruled. Control: Cy renumbers only once.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (1);
  CREATE TABLE counts (visit INTEGER REFERENCES visits ON UPDATE CASCADE, species TEXT, n INTEGER, PRIMARY KEY (visit, species));
  INSERT INTO counts VALUES (1, 'mayfly', 12)" ana ben cy
save cy "UPDATE visits SET id = 10"
save ben "UPDATE counts SET n = 13"
clash ana "UPDATE counts SET n = 14"
edit cy "UPDATE counts SET species = 'Baetis'"
if triggered; then edit cy "UPDATE visits SET id = 11"; fi
exits 3 on cy sync; must on office sync; exits 3 on office review
authors=$(ask office "SELECT substr(our_author, 1, 3), substr(their_author, 1, 3) FROM trail_conflicts WHERE kind = 'cell'")
finish office ours; must on office sync -m review; must on ana sync; echo "$said"
want "the authors, and how many decisions Ana hears" "$authors $(grep -c '^decided.*yours was 14' <<<"$said")" "ben,ana 1"
