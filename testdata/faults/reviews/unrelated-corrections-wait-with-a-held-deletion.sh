#!/usr/bin/env bash
# A312. In three commits, Ben corrects a species in visit 1, deletes visit 2, and deletes visit 3, whose note Ana has edited.
# Right (model-labelled): only visit 3 and its count wait. Control: the foreign key has no action, and he deletes the counts himself.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO visits VALUES (1, NULL), (2, NULL), (3, NULL);
  CREATE TABLE counts (visit INTEGER REFERENCES visits $(triggered && echo ON DELETE CASCADE), species TEXT, n INTEGER, PRIMARY KEY (visit, species));
  INSERT INTO counts VALUES (1, 'mayfly', 12), (2, 'newt', 2), (3, 'midge', 7)" ana ben
drop() { triggered || echo "DELETE FROM counts WHERE visit = $1;"; echo "DELETE FROM visits WHERE id = $1"; }
save ana "UPDATE visits SET note = 'dry' WHERE id = 3"
edit ben "UPDATE counts SET species = 'Baetis' WHERE visit = 1"
edit ben "$(drop 2)"
clash ben "$(drop 3)"; echo "$said"
want "the shared counts outside visit 3" "$(ask ben "SELECT visit, species FROM counts WHERE visit < 3")" 1,Baetis
