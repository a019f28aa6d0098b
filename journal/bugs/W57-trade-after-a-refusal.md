# W57: a value for the mill dropped the refused one of the ford

**Found by** a tester of the page's fixes, a model. The ford's value was refused, keys were traded, and typing the mill's took it off the list.

**Cause.** New typing corrected any refused value in its cell, unless that had been refused for a trade.

**Fix.** If the person has seen the row change and has clicked it since, the page asks the program which of the two sightings is that of the key's row. A refused value for another row stays listed.

**Test.** `internal/ui/e2e/trade-after-a-refusal-drops-the-value.test.js`.

**Cost.** One more request for such a correction.

The first try did not ask for a click. F8 and a correction after a restart then went to the key's new row, which `correction-in-grid-goes-to-keys-new-row.test.js` caught.
