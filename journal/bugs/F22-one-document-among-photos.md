# F22: one document left all of a question's files out

**Found by** the tester of import and export, a model. One answer was a `.docx`, so the column became `TEXT`.

**Cause.** A column of files was known by a list of endings.

**Fix.** Any ending will do if the zip has one of the column's files.

**Test.** `one-document-leaves-all-attachments-out.sh`.

**Cost.** None.
