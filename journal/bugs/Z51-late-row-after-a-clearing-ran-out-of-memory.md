# Z51: a late row after a clearing ran out of memory

- **Found by** a tester of the fixes, a model.
- **How it showed.** After 25 million rows were deleted and a default changed, the sync of one row ran out of 4 GB.
- **Cause.** To judge the first default, the merge kept the ID of every deleted row.
- **Fix.** It takes 16 rows that have that default, and asks only about those. If all came back by answers, it takes four times as many.
- **Tests.** `TestJudgingADefaultKeepsNoDeletedRows` weighed 101 bytes for each deleted row, and now 4. Counting all allocations was tried first, but garbage hid the difference. `late-row-after-a-clearing-runs-out-of-memory.bench` now ends in 109 s of CPU, with 3.1 GB of address space.
- **Cost.** The deleting commit is still read whole. Package `moves` still keeps about 50 bytes for each deleted key when a late row comes.
