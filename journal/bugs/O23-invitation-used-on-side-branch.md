# O23: an invitation that was used on a side branch admitted a second laptop

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The finder emptied a table on `main`, and the owner was shut out.
- **Cause.** Only the judged branch's joins were added to `main`'s members.
- **Fix.** For a person with an unused invitation, the joins on every shared branch count: for the lander, a push, a review and `join`.
- **Tests.** `one-invitation-admits-a-laptop-on-each-branch`, `two-laptops-join-on-two-branches`.
- **Cost.** One lookup of the joins beyond `main`, when such a person's work is judged. Not measured.
- **Left.** `members` calls her `invited` until `main` has her join.
