# X16: a form with `deviceid` was refused

**Found by** the tester of outside services, a model, who read what the servers write. No real server was run. The error said that two columns are named DeviceID.

**Cause.** ODK Central adds a column of that name to every download.

**Fix.** `renameNamesakes` puts the question into `deviceid_answer`, with a note.

**Test.** `odk-form-with-deviceid-is-refused.sh` and `TestASubmissionThatIsNotDecryptedStays`.

**Cost.** None.
