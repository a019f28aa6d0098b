# G23: joining twice on one laptop had a row of the members held

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** The second copy's sync exited with 3. Its work landed, and the row waited for a curator.
- **Cause.** Each copy wrote the row of the laptop's key, with its own invitation.
- **Fix.** [`join` lands that row](Cav18-used-invitation-admitted-its-finder.md), so the second copy finds it. Two joins from sticks can still clash. That is A132, which `two-copies-from-a-stick-clash-in-members` shows.
- **Test.** `two-copies-on-one-laptop-clash-in-members`.

| Idea that was not built | Why not |
| --- | --- |
| The second copy writes the first one's row, from a record beside the laptop's key. | A second invitation often replaces a first that is then revoked, and the laptop would be revoked with it. |
| A person with two invitations writes a row for each, as after a revocation. | Signatures, revocation and the list of laptops all rest on the laptop's own row, which would be missing. |
| The sync fetches first, and rewrites the row. | Every member's first sync would save later, and two that race would still clash. |
