# A107: turning down a locked site's deletion dropped a corrected key

- **Found by** the tester of kept rows, a model.
- **How it showed.** Ann corrected a sample's label, and later deleted its site. After `ours` the sample had its old label.
- **Cause.** A rule's answer gave back cells, but no keys.
- **Fix.** It gives back keys too. A key that a rule would hold, or that another row has, gets a conflict row.
- **Tests.** `turned-down-locked-deletion-loses-a-corrected-label` and `turned-down-deletion-keeps-new-rows-and-keys`.
- **Cost.** Keys that were shifted along may be asked about, though the next row's move makes room. Two keys that were swapped must be swapped again with SQL.
