# A160: turning down a key dropped an addition under a third key

- **Found by** a tester of the fixes, a model.
- **How it showed.** Ann corrected a code twice, and Cy added 5 in between. Taking Bob's stale edit dropped the 5 unasked.
- **Cause.** The row's authors were sought only under the two keys of the conflict row.
- **Fix.** They are sought under the keys that the row had in the bases, in our heads and after each move.
- **Tests.** `refused-key-drops-an-addition-under-a-middle-key` and `refused-key-drops-an-addition-under-a-parents-old-key`.
- **Cost.** Such an answer reads the tables of those commits. That was not timed.
