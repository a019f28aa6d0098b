# V25: a curator was told of decisions about work that wasn't his

A tester of the page, a model, found it.

**How it showed.** The second of two curators heard that clashes over his work had been settled.

**The cause.** Whoever had a review branch was taken for its author, and he had it since he had reviewed it.

**The fix.** A branch that one of his decisions merged is not his own for that reason.

**Tests.** `cards.test.js`.

**The cost.** One search of the decisions for each such branch.
