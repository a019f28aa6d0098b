# W26: the example rule emptied a count

**Found by** a tester of the page, a model. `max(ours, theirs)` gave NULL where one side had cleared the cell.

**Cause.** SQL's `max` passes NULL on.

**Fix.** The example, in the page and in both manuals, leaves such clashes for a person.

**Test.** In `internal/ui/e2e/curating.test.js`, "the example rule leaves a count that one side has cleared".

**Cost.** None was measured.
