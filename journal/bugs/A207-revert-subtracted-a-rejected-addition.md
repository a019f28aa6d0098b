# A207: a revert subtracted an addition that was rejected

The tester of field stories, a model, found it.

**How it showed.** On 10 herons Ann typed 12, and Bob added 2. His addition was rejected, he reverted that commit, and 2 came off her count.

**The cause.** `noteIfOverruled` looked for the reverted commit in what decisions leave out. But a rejection leaves out the commit that writes held rows again. It is the hold that leaves out Bob's own. The tester suspected `onlyHoldsAndAdds`, which returns at once in a revert.

**The fix.** A hold that still stands counts like a decision. The rule of [A208](A208-revert-undid-a-typed-counter.md) also finds Ann's typed number.

**Tests.** `revert-subtracts-a-rejected-addition`.

**The cost.** A conflict row, as there was already for any other typed number.
