# F34: one incomplete submission stopped a feed that replaces

**Found by** the tester of the fixes to imports, a model. Every night was refused, though no passphrase could help.

**Cause.** The fix of X9 refused whenever an import that deletes met a submission without answers.

**Fix.** Such a submission's rows and repeats are not deleted (`mayBeWithheld`). If the table has no column for the server's `KEY`, nothing shows which rows those are, so a download without its passphrase is still refused.

**Test.** `incomplete-submission-stops-a-feed-that-replaces.sh` and `TestASubmissionThatIsNotDecryptedStays`.

**Cost.** None.
