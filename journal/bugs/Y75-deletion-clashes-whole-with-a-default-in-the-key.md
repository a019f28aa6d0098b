# Y75: a crew's deletion made a table clash whole

- **Found by** a tester of the fixes, a model.
- **How it showed.** As [Y74](Y74-deletion-clashes-with-an-unwritten-default.md), with the column in the key.
- **Cause.** Any value but the first default counted as an edit of the new key.
- **Fix.** That of Y74.
- **Tests.** `crews-deletion-clashes-whole-with-a-default-in-the-key`.
- **Cost.** None.
