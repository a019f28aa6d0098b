# S54: a CSV export that was saved as a workbook changed the text `5%` to `0.05`

**Found by** the third tester of clients and connectors, a model, with LibreOffice. `$7` became `7`, and `10:30` became `10:30:00`.

**Cause.** A workbook keeps an amount's unit in the cell's format, and we wanted it in the value. A time of day was read as if the workbook had marked it as text, which no program respells.

**Fix.** A workbook's number may be an amount without its unit, and its time of day is no longer marked as text.

**Test.** `sheets/csv-saved-as-workbook-changes-percents`.

**Cost.** To change the text `$7` to `7` in such a workbook, make the cell text or give `--verbatim`.
