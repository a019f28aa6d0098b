# X9: rows that were not decrypted emptied the table

**Found by** the tester of outside services, a model, who read what the servers write. No real server was run. Without the passphrase, ODK Central sends each submission with no answers. The import took that for an edit.

**Cause.** Nothing read `Status`.

**Fix.** `passOverWithheld` takes those rows out of the download, and says so. Their rows stay under `--replace` too ([F34](F34-incomplete-submission.md)).

**Test.** `odk-rows-that-are-not-decrypted-empty-the-table.sh` and `TestASubmissionThatIsNotDecryptedStays`.

**Cost.** One more scan of the form's table.
