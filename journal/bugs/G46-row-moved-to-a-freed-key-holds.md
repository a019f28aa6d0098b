# G46: a row that moved to a freed key held a whole sync

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Mal moved a row to a key that Ben's held renumbering had freed, and all of her sync waited.
- **Cause.** `leastKey` gives both rows one identity, so she seemed to write over his row.
- **Fix.** Such a sync is now split beside his review, as in [built-on-held-work.md](../built-on-held-work.md). The two rows are still taken for one, which only gives her a branch of her own.
- **Test.** `row-moved-to-a-freed-key-holds-whole-sync`.
- **Cost.** None beyond Y7's.
