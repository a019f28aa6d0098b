# F17: a checklist that was sorted without its labels swapped the rows

**Found by** the tester of import and export, a model. Each plot got the hidden cells of another.

**Cause.** `takeMoved` took equal cells for proof, though they were all empty.

**Fix.** A row under another's key is asked about unless some filled cell agrees. See [the rule](../same-row-or-column.md).

**Test.** `checklist-sorted-without-labels-swaps-owners.sh`.

**Cost.** Swapping the keys of rows that show nothing else takes `--exact-keys`.
