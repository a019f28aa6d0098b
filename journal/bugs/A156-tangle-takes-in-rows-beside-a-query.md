# A156: a tangle took in rows that no query copied

- **Found by** a long sweep of the merge's model.
- **How it showed.** Cy and Ben each made a site 3 with a query, and Ben's commit also made a site 5. An answer put his site 3 where hers had been. The next tangle showed his site 5 too, and `theirs` deleted it. In another story a restore ended a query's row, and its deletion of a typed row waited in the same tangle.
- **Cause.** If one of a commit's rows has an ended row's key, all that its queries made may be copies. And once any ended row may have a copy, all ended rows are in the tangle.
- **What failed.** We began to leave out a commit that had not heard of the ended row, and dropped that. If two people renumber the same rows, each one's copies stand for the other's, though neither has heard of them. Those could then be doubled in silence.
- **Fix.** [No answer deletes such rows](../landed-copies.md) once they have landed. The needless wait of the second story stays.
- **Tests.** `tangle-takes-in-a-site-that-no-query-copied`. `tangle-of-a-restore-takes-in-a-typed-site` shows the wait, and is expected to fail.
