#!/usr/bin/env bash
# M237. A328, but Ben takes Cy's recount from a side branch into main, and syncs. It waits, Ana reverts hers, and the review has no conflict row.
# Right (model-labelled): Cy's next sync says what was decided. Control: Cy takes her recount into main herself.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12)" ana ben cy
lab cy
save cy "UPDATE counts SET n = 14"; must on cy switch main
taker=$(triggered && echo ben || echo cy)
must on "$taker" pull origin lab
save ana "UPDATE counts SET n = 13"; clash "$taker" "INSERT INTO counts VALUES ('midge', 30)"
step cy sync; echo "$said"; held cy "author LIKE 'cy%'" || broke "her count doesn't wait"
must on ana revert HEAD; must on ana sync
must on office sync; must on office review; must on office sync -m review
must on cy sync; echo "$said"
given "the count" "$(ask cy "SELECT n FROM counts WHERE species = 'mayfly'")" 14
grep -q ^decided <<<"$said" || wrong "Cy is not told"
