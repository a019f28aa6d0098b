#!/usr/bin/env bash
# A328. Ben's recount waits. Ana reverts hers, so the curator's review has no conflict row, and his lands.
# Right (model-labelled): a later sync says what was decided, as docs/guides/field-day.md tells him. Control: Ana doesn't revert, and the curator takes his.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12)" ana ben
lands ana "UPDATE counts SET n = 13"
waits ben "UPDATE counts SET n = 14"
if trigger; then gives 0 ana revert HEAD; gives 0 ana sync; fi
gives 0 office sync; step office review; finish office theirs; gives 0 office sync -m review
gives 0 ben sync; echo "$out"
given "the count" "$(ask ben "SELECT n FROM counts")" 14
grep -qE 'decided|accepted|review' <<<"$out" || wrong "Ben is not told"
