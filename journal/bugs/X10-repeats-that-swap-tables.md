# X10: two repeats with long names swapped tables

**Found by** the tester of outside services, a model, who read what the servers write. No real server was run. Once a trial submission was deleted, the birds' table got the frogs.

**Cause.** Kobo cuts both names to one, and numbers the sheet whose rows come later. A repeat was known by its sheet's name.

**Fix.** `askSwappedSheets` asks if such a sheet does more than add rows. The first try refused every such workbook, which would have stopped feeds that work.

**Test.** `kobo-repeats-with-long-names-swap-tables.sh`.

**Cost.** An edit in such a repeat takes an answer, and a repeat that is nested in one is refused.
