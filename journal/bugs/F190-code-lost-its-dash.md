# F190: a workbook's code lost its dash

**Found by** the developer of F122, a model, as a limit of that fix. A cell that showed 01-02 under the format `00\-00` came in as 0102.

**Cause.** A format's dashes and spaces were left out, so that the cell would still fit an INTEGER.

**Fix.** The cell carries what is shown beside its number, and only a `TEXT` gets that. The first fix made the cell itself text, which caused [F200 to F204](F200-F208-codes-and-headers.md).

**Test.** `workbooks-code-loses-its-dash.sh` and `TestACodeIsReadAsItIsShown`.

**Cost.** A TEXT that came in as 0102 becomes 01-02 if its workbook is imported again, and in a key that is another row. Formats with other literal text, such as `"A-"000`, still give the stored number.
