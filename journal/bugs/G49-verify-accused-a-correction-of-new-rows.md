# G49: `verify --merges` accused a member who had corrected her own new rows

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** After a restore or a move of the home, a sync that had overwritten nothing was said to have passed `most-rows`.
- **Cause.** A commit was judged against its own parent, though a lander judges a sync's net change. So rows that the same move had added counted as overwritten, and so did rows that a revert only wrote back.
- **Fix.** A commit's rows must be a breach in the move's net change too. A row that is written back keeps the writer that it had then.
- **Tests.** `verify-accuses-correction-of-own-new-rows`.
- **Cost.** The check keeps a digest of each version of a row in the move. It no longer finds a true breach among rows that the same move added.
