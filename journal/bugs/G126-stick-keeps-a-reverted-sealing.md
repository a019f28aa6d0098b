# G126: a stick's old main kept a reverted sealing in force

- **Found by** the tester of the guards' fixes, a model.
- **How it showed.** A laptop had used a stick between a sealing and its revert. It was still refused new values on an older branch.
- **Cause.** G111's fix heeded a carrier's `main`, though the home had gone past it.
- **Fix.** [G122's search](G122-proposed-sealing-stops-every-commit.md) stops at commits that the home has, so the home's head decides. Skipping only a `main` that the home contains would miss a stick with later work on it.
- **Tests.** `old-stick-keeps-a-reverted-sealing-in-force`.
- **Cost.** None.
