#!/usr/bin/env bash
# Q103. Ben's 14 waits, and Ana reverts her 13. Cy reviews it with no answer, while the office rejects it. Cy's review waits, and is
# turned down, so the 14 is never in the shared table. Right (model-labelled): Ben is not told that it was let in. Control: Cy doesn't review.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12)" ana ben cy
lands ana "UPDATE counts SET n = 13"
waits ben "UPDATE counts SET n = 14"
gives 0 ana revert HEAD; gives 0 ana sync
gives 0 cy sync; if trigger; then gives 0 cy review; fi
gives 0 office sync; gives 0 office review --reject "$(branches office)" -m no; gives 0 office sync
if trigger; then gives 3 cy sync; gives 0 office sync; gives 3 office review; finish office ours; gives 0 office sync -m review; fi
gives 0 ben sync; news=$out; echo "$news"
given "the count" "$(ask ben "SELECT n FROM counts")" 12
! grep -q 'let in your rows' <<<"$news" || wrong "Ben is told that his row was let in"
