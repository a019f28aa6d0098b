#!/usr/bin/env bash
# A328. Ben's recount waits. Ana reverts hers, so the curator's review has no conflict row, and his lands.
# Right (model-labelled): a later sync says what was decided, as docs/guides/field-day.md tells him. Control: Ana doesn't revert, and the curator takes his.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12)" ana ben
save ana "UPDATE counts SET n = 13"
clash ben "UPDATE counts SET n = 14"
if triggered; then must on ana revert HEAD; must on ana sync; fi
must on office sync; step office review; finish office theirs; must on office sync -m review
must on ben sync; echo "$said"
given "the count" "$(ask ben "SELECT n FROM counts")" 14
grep -qE 'decided|accepted|review' <<<"$said" || wrong "Ben is not told"
