# G25: a copy of the home held a member's honest sync

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** Once the home had a new column or member, her sync with a copied stick waited whole.
- **Cause.** Since G3's fix a copy applies the rules. It judged all that had landed at home as part of her sync.
- **Fix.** A sync with a copy first sends the home's `main` as judged work, as the putting back after a recovery does. Where names are proved, the lander still audits it.
- **Tests.** `copied-stick-holds-honest-sync`.
- **Cost.** One more swap, when the home has news for the copy. Not measured.

That step is taken only if the laptop's branch builds on the home's `main` as last heard. What has landed on another branch of the home is still judged again.

## What is open

The tester of the latest fixes of moves and recovery, a model, found four cases in which an honest sync still waits. All four are regressions against 0.3.0, where a copy applied no rules (G3).

| Script | Case |
| --- | --- |
| `copied-stick-holds-sync-after-fetch` | The laptop has fetched a newer `main` than it builds on. |
| `copied-stick-holds-side-branch` | The new column landed on another branch of the home. |
| `copied-stick-holds-settled-clash` | The home's `main` clashed with the stick's, and she settled that with `pull`. |
| `former-home-holds-honest-sync` | The carrier was once the home, so it applies the rules but is not taken for a copy. |
