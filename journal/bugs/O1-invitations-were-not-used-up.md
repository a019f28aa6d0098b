# O1, O25, O26: an invitation that a listed laptop took did the wrong thing

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** It stayed good for a thief, and its kept proof let the laptop in again after it was revoked. Yet a laptop that took one after its revocation stayed out.
- **Cause.** The members have one row for each laptop, so a second invitation had no place. The laptop decided by its own head, whenever that came to lack its key.
- **Fix.** `join` fetches, and decides then. An admitted laptop writes a `taken` row, which only uses the invitation up. One that is not admitted writes a `rejoined` row, which doesn't meet the revocation in a merge. A proof that 0.3.0 kept on a listed laptop counts as taken. Revoking by key covers these rows and their invitations.
- **Tests.** `taken-invitation-admits-second-laptop`, `new-invitation-doesnt-admit-revoked-laptop`, `revoked-laptop-joins-again-by-itself`, `replaced-invitation-admits-nobody`, `revoked-laptop-pulls-and-joins-again`.
- **Cost.** Two kinds of row in format 4, a fetch in `join` on an existing copy, and one commit for each further invitation. Until that has landed, the file is as good as any unused one.
- **Not done.** Revoking all of a person's open invitations with one laptop would have killed the one for its replacement.
