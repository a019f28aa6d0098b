# A313: new rows wait with a clash in another table

**Found by** the tester of field stories, a model.

**How it showed.** A sync had one `ON DELETE SET NULL`, and a clash over a key in an unrelated table. All its changes to the first table waited.

**Cause.** By the finder's reading, `holdCascades` in `split/endings.go` holds the table without asking whether the held row can reach it.

**Fix.** None. It is open. No cure was tried, since any would change what a hold does to the tables.

**Test.** `new-samples-wait-with-a-key-correction-in-another-table`, which is expected to fail.

**Cost.** None.
