# W4: a typed addition was dropped

**Found by** a tester of the page, a model. `+2` took the place of a refused `+3`. In a new row, `5` and then `+3` stored 3.

**Cause.** Any later value in a cell counted as the correction of the earlier one.

**Fix.** An addition corrects only a value that is no number. A refused count or addition stays listed, and in a new row the two are summed. Letting additions skip the comparison with the cell was not done, since that comparison is what stops a second try from counting twice after a lost answer.

**Test.** In `internal/ui/e2e/unsaved.test.js`, the two tests of additions.

**Cost.** None was measured.
