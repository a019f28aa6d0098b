# Y74: a crew's deletion clashed with a default that nobody wrote

- **Found by** a tester of the fixes, a model.
- **How it showed.** Ana's row landed with the present default. Ben had it by stick, and his deletion of it waited.
- **Cause.** The second merge gave all the base's rows the first default, so the landed value looked like an edit.
- **Fix.** A deleted row has the present default in the base, if the commit which set that had not heard of the row. Going by the value alone would have let a deletion overrule a real edit.
- **Tests.** `crews-deletion-clashes-with-a-default-nobody-wrote`, and `defaults.story`.
- **Cost.** Such a merge builds all three versions of the table.
