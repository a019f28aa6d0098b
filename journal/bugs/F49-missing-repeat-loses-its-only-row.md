# F49: a repeat that left the form lost its only row

**Found by** the tester of the clients, a model. Kobo's workbook lacked the sheet, and the row was deleted with no question.

**Cause.** One row was always taken for an edit.

**Fix.** It is an edit only if its submission shows one, or has gone.

**Test.** `repeat-that-left-the-form-loses-its-only-row.sh`.

**Cost.** A workbook without `_uuid` is asked about more often.
