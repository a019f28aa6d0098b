# W50: retyping one refused value dropped another row's

**Found by** the tester of the page's last fixes, a model. After a trade of keys, the mill's note was typed where the ford's had been refused, and the ford's left the list.

**Cause.** Any value in the cell counted as a correction of the refused one.

**Fix.** A value that was refused as meant for another row is corrected by nothing in that cell. A new value there is saved, and the old one stays in the list without a row.

**Test.** `internal/ui/e2e/retyping-drops-another-rows-value.test.js` and `traded-keys.test.js`.

**Cost.** Whoever confirms a value by typing it again, and not with Save, must then forget the old entry.
