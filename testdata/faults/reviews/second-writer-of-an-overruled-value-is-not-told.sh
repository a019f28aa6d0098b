#!/usr/bin/env bash
# A324. Ana and Cy each correct a count to 13, and both land. Ben's 14 waits, and the curator takes it.
# Right (model-labelled): both hear that their 13 was overruled. Control: Ana corrects the note, and only Cy must hear.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ana ben cy
save ana "UPDATE counts SET $(triggered && echo "n = 13" || echo "note = 'dry'")"
save cy "UPDATE counts SET n = 13"
clash ben "UPDATE counts SET n = 14"
must on office sync; exits 3 on office review; finish office theirs; must on office sync -m review
for name in cy $(triggered && echo ana); do
  must on "$name" sync; grep ^decided <<<"$said" || wrong "$name is not told"
done
