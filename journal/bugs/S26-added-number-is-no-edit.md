# S26: a number that was added to a short text was taken for no edit

**Found by** the second tester of clients and connectors, a model. `2026-05` that was completed to `2026-05-14` stayed as it was.

**Cause.** Any added number passed for the year or the day that a spreadsheet adds.

**Fix.** The result must have a shape that programs write. The added number must be the first of the month, or a year from 2020 to 2068 where there was none. `1,5` that becomes `15` is still no edit, since a program that takes the comma for a mark of thousands writes that.

**Test.** `sheets/number-added-to-a-text-is-no-edit` and `TestTexts`.

**Cost.** Not measured.
