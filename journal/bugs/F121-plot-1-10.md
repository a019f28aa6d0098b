# F121: a workbook's plot 1.10 overwrote plot 1.1

**Found by** the tester of the clients, a model. The cell was a number with two decimals, and the key was TEXT.

**Cause.** `styleOf` dropped formats such as `0.00`.

**Fix.** A cell carries its format's decimals, and a TEXT gets the zeros that are shown, as it would from a CSV of that sheet. That alone is wrong for a key, since a typed 1.1 shows as 1.10 too. So `readIn` refuses such a key, and `--verbatim` takes what is shown.

**Test.** `workbooks-plot-1-10-overwrites-plot-1-1.sh`.

**Cost.** A new question. A TEXT cell that came in as 2.5 becomes 2.50 if its workbook is imported again.
