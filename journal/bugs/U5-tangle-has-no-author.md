# U5. A tangle in a review of many had no author

**Found by** the tester who kept a real survey, a model.

**How it showed.** Ben's rows were dropped with a tangle. Its `their_author` was empty, he was not told, and `log` left his commit unmarked.

**Cause.** Authors and the log's marks went by the one row under which a tangle is listed, which he never wrote.

**Fix.** Both go by all of the tangle's rows. The marks read those from its knots.

**Tests.** `tangle-in-review-of-many-has-no-author`.

**Cost.** None was measured.
