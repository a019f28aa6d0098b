#!/usr/bin/env bash
# A328. Ben's recount of mayflies and Cy's of midges wait. Ana reverts her mayflies, so the review asks only about the midges.
# Right (model-labelled): Ben's next sync says that his row was let in. Control: Cy recounts nothing.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12), ('midge', 30)" ana ben cy
lands ana "UPDATE counts SET n = 31 WHERE species = 'midge'"
if trigger; then waits cy "UPDATE counts SET n = 32 WHERE species = 'midge'"; fi
gives 0 ana sync; lands ana "UPDATE counts SET n = 13 WHERE species = 'mayfly'"
waits ben "UPDATE counts SET n = 14 WHERE species = 'mayfly'"
gives 0 ana revert HEAD; gives 0 ana sync
gives 0 office sync; step office review; finish office theirs; gives 0 office sync -m review
gives 0 ben sync; news=$out; echo "$news"
given "the count" "$(ask ben "SELECT n FROM counts WHERE species = 'mayfly'")" 14
grep -q ^decided <<<"$news" || wrong "Ben is not told"
