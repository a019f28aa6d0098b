# I22: a member made a column public for her crew

- **Found by** the project's own threat model.
- **How it showed.** She dropped a private column in one commit, added a plain one of its name in the next, and synced with a stick.
- **Cause.** A commit was compared only with its parent.
- **Fix.** [The rule](../nothing-bared.md) compares it with the home's `main` too, on her laptop and on those of her crew.
- **Tests.** `member-makes-a-column-public-on-a-stick` and `TestAPlantedSecretReachesNoHost`.
- **Cost.** None.
