# S21: deleting the apostrophe of `'+ve` changed nothing

**Found by** the second tester of the late fixes to holds, files and SQL, a model. It came of the fix of S19, and no release had it.

**Cause.** The allowance for the exports of 0.3.0 was made for every CSV file.

**Fix.** The record of an export says that it was guarded in full, and such a file gets no allowance.

**Test.** `sheets/deleted-apostrophe-is-no-edit`.

**Cost.** Another laptop has no such record. There the apostrophe is still kept, with a note that names `--verbatim`. The time was not measured.
