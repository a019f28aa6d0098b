# N23: formulas that were never worked out became 0

**Found by** the tester of clients and connectors, a model. XlsxWriter stores 0 for each.

**Cause.** Only an empty result was known as none.

**Fix.** In a workbook that asks to be worked out on opening, a result of 0 is refused too.

**Test.** `clients/workbook-formulas-never-worked-out-become-zero`. The library itself was not run.

**Cost.** A true 0 in such a workbook is refused until a spreadsheet has saved it.
