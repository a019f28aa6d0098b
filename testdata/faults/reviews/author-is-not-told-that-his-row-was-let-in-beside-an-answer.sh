#!/usr/bin/env bash
# A328. Ben's recount of mayflies and Cy's of midges wait. Ana reverts her mayflies, so the review asks only about the midges.
# Right (model-labelled): Ben's next sync says that his row was let in. Control: Cy recounts nothing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12), ('midge', 30)" ana ben cy
save ana "UPDATE counts SET n = 31 WHERE species = 'midge'"
if triggered; then clash cy "UPDATE counts SET n = 32 WHERE species = 'midge'"; fi
must on ana sync; save ana "UPDATE counts SET n = 13 WHERE species = 'mayfly'"
clash ben "UPDATE counts SET n = 14 WHERE species = 'mayfly'"
must on ana revert HEAD; must on ana sync
must on office sync; step office review; finish office theirs; must on office sync -m review
must on ben sync; news=$said; echo "$news"
given "the count" "$(ask ben "SELECT n FROM counts WHERE species = 'mayfly'")" 14
grep -q ^decided <<<"$news" || wrong "Ben is not told"
