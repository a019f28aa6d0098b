# A151: `--add` counted a copied folder's addition twice

- **Found by** a long sweep of the merge's model.
- **How it showed.** Ana synced 5 more herons, and committed them again in a backup of her folder. She then corrected the site's key in two copies, so that her work was held twice. `resolve --add` added the 5 again.
- **Cause.** `--add` refuses if a side has additions from a copied folder. It looked for those in the work that a hold writes again, but not in the work behind a hold among that.
- **Fix.** It looks behind every hold. So do the searches for an addition to a plain number, and for a row that may have come back.
- **Test.** `add-counts-a-copied-folders-addition-twice`.
- **Cost.** One list of a side's commits, which is made when a count first needs it.
