# Y91: a doubted default beside a parent's new key made tables clash whole

- **Found by** a tester of the fixes, a model.
- **How it showed.** A late count followed its visit to a corrected key, and both tables clashed whole.
- **Cause.** The count was sought under the key that its writer gave it.
- **Fix.** It is found by its ID. A table clashes whole only if the doubted column is in the key, and the row has met another.
- **Tests.** `doubted-default-beside-a-new-key-clashes-whole`.
- **Cost.** One more diff of a table with a doubted default.
