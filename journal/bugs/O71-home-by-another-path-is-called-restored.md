# O71: a laptop from a copied stick called the home restored if it reached that by another path

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** After `remote set origin` to a mount of the home, the sync asked for a recovery.
- **Cause.** `remote set` knew the home only by the text of its address.
- **Fix.** It uses the test that a sync uses, which also reads the home's marker.
- **Tests.** `laptop-from-copied-stick-reaches-home-by-another-path`.
- **Cost.** One listing when a carrier's address is changed.
