# I20: text that another program deleted stayed in a part

**Found by** the project's own list of known issues, and repeated by the tester of linked files, a model. It could be read in the unused pages of a file that goes to outsiders.

**Cause.** A part was vacuumed only when a row that the survey still had left it.

**Fix.** A refresh vacuums any part that another program has written. The header says so until a vacuum has succeeded, so one that meets a lock is tried again by the next refresh that writes.

**Test.** `deleted-text-stays-in-a-part.sh` and `part-keeps-deleted-text-in-unused-pages.sh`.

**Cost.** Such a refresh writes the whole part again.
