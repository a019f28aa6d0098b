# A311: blame names the curator for a row kept in a tangle

**Found by** the tester of field stories, a model.

**How it showed.** The office deleted a site while Ana corrected its visit's label. The curator kept the visit, and `blame` named her for Ben's note.

**Cause.** The search for who had written a removed value read only the key that the row has now.

**Fix.** It reads each commit under the key that the row had there.

**Test.** `blame-names-the-curator-for-a-row-kept-in-a-tangle`.

**Cost.** None.
