#!/usr/bin/env bash
# Q103. Ben's 14 waits, and Ana reverts her 13. Cy reviews it with no answer, while the office rejects it. Cy's review waits, and is
# turned down, so the 14 is never in the shared table. Right (model-labelled): Ben is not told that it was let in. Control: Cy doesn't review.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12)" ana ben cy
save ana "UPDATE counts SET n = 13"
clash ben "UPDATE counts SET n = 14"
must on ana revert HEAD; must on ana sync
must on cy sync; if triggered; then must on cy review; fi
must on office sync; must on office review --reject "$(branches office)" -m no; must on office sync
if triggered; then exits 3 on cy sync; must on office sync; exits 3 on office review; finish office ours; must on office sync -m review; fi
must on ben sync; news=$said; echo "$news"
given "the count" "$(ask ben "SELECT n FROM counts")" 12
! grep -q 'let in your rows' <<<"$news" || wrong "Ben is told that his row was let in"
