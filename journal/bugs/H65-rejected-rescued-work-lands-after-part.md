# H65: rejected rescued work lands if a colleague puts part of it back first (partly open)

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** Ana had fetched the first of two rejected commits, and put it back. Ben's second then landed too, and nobody was told.
- **Cause.** A rejection is found by its head, and was passed over once `main` had part of its work.
- **Fix.** It is no longer passed over. It clashes with `main`, and waits for a curator, who can then take the rows out.
- **Tests.** `rejected-rescued-work-lands-after-part-of-it`, which is expected to fail.

**Still open.** Both rows are on `main` until then. Ana could land the whole rejection before the first commit. But she can't know that the second was made on `main` too, and if it was made on a side branch, a merge of that would drop its rows without a word, as in H64.
