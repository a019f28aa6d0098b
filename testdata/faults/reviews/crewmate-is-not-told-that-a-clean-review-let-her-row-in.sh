#!/usr/bin/env bash
# M237. A328, but Ben takes Cy's recount from a side branch into main, and syncs. It waits, Ana reverts hers, and the review has no conflict row.
# Right (model-labelled): Cy's next sync says what was decided. Control: Cy takes her recount into main herself.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12)" ana ben cy
lab cy
lands cy "UPDATE counts SET n = 14"; gives 0 cy switch main
taker=$(trigger && echo ben || echo cy)
gives 0 "$taker" pull origin lab
lands ana "UPDATE counts SET n = 13"; waits "$taker" "INSERT INTO counts VALUES ('midge', 30)"
step cy sync; echo "$out"; held cy "author LIKE 'cy%'" || broke "her count doesn't wait"
gives 0 ana revert HEAD; gives 0 ana sync
gives 0 office sync; gives 0 office review; gives 0 office sync -m review
gives 0 cy sync; echo "$out"
given "the count" "$(ask cy "SELECT n FROM counts WHERE species = 'mayfly'")" 14
grep -q ^decided <<<"$out" || wrong "Cy is not told"
