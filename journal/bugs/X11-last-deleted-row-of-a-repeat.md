# X11: a repeat kept its last deleted row

**Found by** the tester of outside services, a model, who read what the servers write. No real server was run. The only death in a Kobo form was taken out, and stayed in the table.

**Cause.** Kobo writes no sheet for a repeat without rows, and only the sheets were visited.

**Fix.** A known repeat that has no sheet is empty. It may instead have left the form or the export, so the import asks before it deletes several rows, and remembers the answer.

**Test.** `kobo-repeat-keeps-its-last-deleted-row.sh` and `TestARepeatThatKobosWorkbookLacks`.

**Cost.** One question, and a new member `retired` in the record of a download.
