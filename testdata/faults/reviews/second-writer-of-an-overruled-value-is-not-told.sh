#!/usr/bin/env bash
# A324. Ana and Cy each correct a count to 13, and both land. Ben's 14 waits, and the curator takes it.
# Right (model-labelled): both hear that their 13 was overruled. Control: Ana corrects the note, and only Cy must hear.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ana ben cy
lands ana "UPDATE counts SET $(trigger && echo "n = 13" || echo "note = 'dry'")"
lands cy "UPDATE counts SET n = 13"
waits ben "UPDATE counts SET n = 14"
gives 0 office sync; gives 3 office review; finish office theirs; gives 0 office sync -m review
for name in cy $(trigger && echo ana); do
  gives 0 "$name" sync; grep ^decided <<<"$out" || wrong "$name is not told"
done
