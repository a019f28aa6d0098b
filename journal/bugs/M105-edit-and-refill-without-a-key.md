# M105: without a key, an edit and a refill in one commit clashed

- **Found by** a tester of the merge, a model.
- **How it showed.** The office added to a count, and refilled the table before it committed. A colleague's addition was then a tangle.
- **Cause.** The refilled rows were compared only with the committed ones.
- **Fix.** They are also compared with the rows that the table had when it was copied, as in a table with a key.
- **Tests.** `addition-before-a-refill-without-a-key-is-tangled`, and `refills.story`.
- **Cost.** Such a refill compares the table twice.
