# Y31: the revert of a dropped column skipped a row whose key was corrected

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** The revert gave a `delete` conflict, and neither side had both the new key and the value.
- **Cause.** The column's return counted as an edit, and a new key clashes with any edit.
- **Fix.** That rule is for an edit that may have been meant for what the old key stood for. A row's own old value can't be, so it no longer clashes.
- **Tests.** `reverted-column-skips-a-corrected-key`.
- **Cost.** None.
