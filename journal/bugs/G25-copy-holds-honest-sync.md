# G25: a copy of the home held a member's honest sync

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** Once the home had a new column or member, her sync with a copied stick waited whole.
- **Cause.** Since G3's fix a copy applies the rules. It judged all that had landed at home as part of her sync.
- **Fix.** A sync with a copy first sends the home's `main` as judged work, as the putting back after a recovery does. Where names are proved, the lander still audits it.
- **Tests.** `copied-stick-holds-honest-sync`.
- **Cost.** One more swap, when the home has news for the copy. Not measured.

## Four more cases

The tester of the latest fixes of moves and recovery, a model, found four cases in which an honest sync still waited.

| Script | Cause | Fix |
| --- | --- | --- |
| `copied-stick-holds-sync-after-fetch` | The laptop had fetched a newer `main` than it built on, so nothing was sent first. | It sends the last commit that it has in common with the home. |
| `copied-stick-holds-side-branch` | Only `main` was sent first. | The branch that is synced is too. |
| `former-home-holds-honest-sync` | The carrier applied the rules, but was not taken for a copy. | Any carrier that applies them gets that step. |
| `copied-stick-holds-settled-clash` | The home's `main` waited on the stick, so settling it counted as meddling, and was judged with all of it. | The stick is told of the home first. What the home has is neither guarded nor judged again there. |

All four met one coarse rule: a member who wrote rows in a table answered for a curator's change to its definition in the same backlog. She now answers only for her own. That alone would pass three of the scripts, so `copied-stick-holds-what-landed-in-many-syncs` reaches the rest through `most-rows`. Time was not measured.

What has landed on another branch of the home, and clashes with that branch on a copy, is judged again with the sync that brings it: see G39.
