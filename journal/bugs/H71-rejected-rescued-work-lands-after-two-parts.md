# H71: rejected rescued work lands if colleagues put two parts of it back first

This was open in 0.4.0. It is what the fix of [H65](H65-rejected-rescued-work-lands-after-part.md) left.

**How it shows.** Ben writes row 1 on `main` and rows 2 and 3 on `north`, merges them, and pushes. Ana has only row 1, and Cy only row 2. The manifest is lost, and a curator rejects the rescued branch. Ana, Cy and Ben sync in turn. Row 3 lands, and Ben is not told of the rejection. That waits for review, under the curator's name.

**Cause.** The curator's laptop writes a rejection of what follows each earlier head of the work. Here no such head has both parts, so each rejection would take back a row that `main` has. If a head has both, as when row 3 comes after the merge, that row stays out.

**Test.** `hosts/rejected-rescued-work-lands-after-two-parts-of-it`, which is expected to fail.

**Tried.** `fitting` (`remote/dismiss.go`) refused the sync when each rejection would take something back. Ben's sync then stops with an error while it puts back `main`, so his other work can't land either. The script fails on that, and the change was undone.

**Weighed, and not tried.** A rejection for each set of parts that `main` might have needs a number of commits that grows exponentially. Making Ben's work wait for review in place of the refusal looks right. But the sender would have to send it as a review branch, and his later syncs of `main` would have to wait behind that.

## Since 0.5.0

It went with its feature: see [one judge](../one-judge.md).
