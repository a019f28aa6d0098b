# Y90: one answer overturned another about a late row's year

- **Found by** a tester of the fixes, a model.
- **How it showed.** The curator gave one late row 2026, and one on another branch 2025. Both landed as 2025.
- **Cause.** Any row with the first default vouched for it, so the first answer took the second question away.
- **Fix.** A row that came after the present default, or that was deleted and came back, vouches for nothing. Judging by the tables from which the merge started was tried and failed, since each branch of a review starts from the one before.
- **Tests.** `answer-about-a-late-rows-year-is-overturned` and `kept-old-row-overturns-a-late-rows-year`.
- **Cost.** Each later row is asked about too. Once a new column's default has changed, the merge reads the commits that deleted from its table.
