# H65: rejected rescued work landed if a colleague put part of it back first

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** Ana had fetched the first of two rejected commits, and put it back. Ben's second then landed too, and nobody was told.
- **Cause.** No rejection takes back what `main` has. So this one clashed and waited, and the rest of the work went past it.
- **Fix.** The curator's laptop also writes a rejection of what follows each earlier head of that work. The sender picks the one that turns down most and takes nothing back.
- **Tests.** `rejected-rescued-work-lands-after-part-of-it`.
- **Cost.** One commit and one hidden ref for each commit on the rescued branch's line. Rejecting a branch of 203 commits took 1.8 s on a busy machine.

A first fix only stopped the rejection from being passed over, and both rows still landed. Having Ana land the whole rejection was weighed: she can't know that the second commit was made on `main`, and a merge of its side branch would drop its rows, as in H64.

If colleagues put back two parts of which neither has the other, no rejection fits. The whole one then waits for a curator, and the rest lands. That is [H71](H71-rejected-rescued-work-lands-after-two-parts.md).
