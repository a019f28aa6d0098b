# G23: joining twice on one laptop has a row of the members held

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** The second copy's sync exits 3. Its work lands, and the row waits for a curator.
- **Cause.** Each copy writes the row of the laptop's key, with its own invitation.
- **Open.** `two-copies-on-one-laptop-clash-in-members` shows it. No fix was tried.
