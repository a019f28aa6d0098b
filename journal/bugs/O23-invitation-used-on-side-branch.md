# O23: an invitation that was used on a side branch admitted a second laptop

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The finder emptied a table on `main`, and the owner was shut out.
- **Cause.** Only the judged branch's joins were added to `main`'s members.
- **Fix.** For a person with an unused invitation, the joins on every shared branch count: for the lander, a push, a review and `join`.
- **Tests.** `one-invitation-admits-a-laptop-on-each-branch`, `two-laptops-join-on-two-branches`.
- **Cost.** One lookup of the joins beyond `main`, when such a person's work is judged. Not measured.

## A second look

The tester of the fixes, a model, found more. `log` marked the work of a laptop that had joined on a side branch, and `members` called her `invited`. Both now count the joins on every shared branch. The test is `laptop-that-joined-on-a-branch-is-unproved`.

Until `main` had her join, `members` showed no last sync for her, and `members revoke --key` didn't know that laptop. Both now count every shared branch, and such a laptop is revoked through its invitation. The test is `laptop-that-joined-on-a-branch-cant-be-revoked`. `members` now reads the commits that only other branches have, which was not measured.

## A third look

The tester of the latest fixes, a model, found that `log` marked her landed work once she was revoked, since a revoked invitation vouches for no join on another branch. The marks now ignore revocations, as they did for a laptop that joined on `main`. The test is `revocation-marks-side-branch-work-unproved`. The cost was not measured.
