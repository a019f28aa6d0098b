# R14: work that could not be merged reached no branch

- **Found by** the first pass of testing, a model.
- **How it showed.** Each sync printed `saved` and exited 1, and the work was nowhere.
- **Cause.** An entry whose merge gave an error was set aside, like one that can't be read.
- **Fix.** It waits whole, on a branch that ends in `.untried`. The batch in which a merge failed is always made anew, since it may be half changed.
- **Tests.** `saved-work-that-cant-be-merged-goes-nowhere` and `saved-clash-in-a-table-with-a-long-name-goes-nowhere`.
- **Cost.** None.

A child whose key would pass the limit by following its parent is in a tangle with that parent, as a story in `identities.story` shows.
