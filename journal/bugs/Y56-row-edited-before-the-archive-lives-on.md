# Y56: a deleted row lived on if it was edited before it was archived

- **Found by** a tester of the fixes, a model.
- **How it showed.** Rows were marked as checked and then archived. Ana's deletion landed, and the row stayed.
- **Cause.** The copy was sought by the base's values.
- **Fix.** It is sought by the values that the deleting commit found. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `deleted-row-lives-on-if-edited-before-the-archive`.
- **Cost.** An edit in the very commit that moves a row leaves no record. Without a key, that copy is still not found (Y68).
