# A310: blame names the merger after two key corrections

**Found by** the tester of field stories, a model.

**How it showed.** Ben renumbered a visit while Cy corrected a species in it. `blame` named the merge for every cell of the count.

**Cause.** A row was followed back from its newest key, and from its first. The merged key is that of neither parent, so the keys between were never found.

**Fix.** A row is also followed forward, through each commit that moves it from a known key.

**Test.** `blame-names-the-merger-after-two-key-corrections`.

**Cost.** One more trace for each key that the row had on a side, also one that was turned down. Not timed.
