# R21. In a review of many, a renumbering by hand made no room for an answer

See [R1](R1-answer-drops-edit-by-hand.md), which has the same cause.

## What a second test found

**Found by** the tester of the fixes of answers, a model.

In a review of one branch that a rule holds, the refusal said to review that branch by itself. It now gives only the advice that works there: take ours, and make the change with SQL.

## The fix

An answer of `both` keeps the new keys that were given by hand to the rows of its conflict, and its turn makes those changes first (`conflict/turn_room.go`). The edits then merge cleanly, since both sides have moved the same rows.
Other edits still come after the answers, so a row that is deleted by hand makes no room. The refusal says so.

**Tests.** `review-of-one-held-branch-is-told-to-review-it-by-itself` and `renumbering-by-hand-is-ignored-in-a-review-of-many` now end with both rows. They also accept a refusal, which a story in `merge/testdata/edits.story` does not.

**Cost.** Each stored answer has one more byte, and such an answer its keys. No time was measured.

## The rest

The answer now keeps a deletion by hand of one of its rows too, as a change to no key. `deletion-by-hand-makes-no-room-in-a-review-of-many` shows it.
