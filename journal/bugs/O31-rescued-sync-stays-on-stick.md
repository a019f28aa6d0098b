# O31: a saved sync that was rescued on a stick never reached the home

- **Found by** the tester of the latest fixes of moves and recovery, a model.
- **How it showed.** After a stick was recovered, a lost laptop's sync of `main` was only on the stick's `.rescued` branch. Nothing said that it waited there.
- **Cause.** O4's second fix made laptops pass over every rescued branch of a carrier, even one whose pack was a sync's and named `main`.
- **Fix.** Such a branch now ends in `.synced.rescued`. A carrier records its tip under that name, so laptops take it home, where it waits too. It doesn't land, since the sync may have been refused and done again. Rescued work whose pack named no branch, such as a push's, still waits only on the stick.
- **Tests.** `recovered-stick-keeps-saved-sync-from-home`.
- **Cost.** Not measured.
