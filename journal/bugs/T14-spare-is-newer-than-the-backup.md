# T14: a spare that was newer than the backup made no curator

**Found by** the tester of the operator's tools, a model.

**How it showed.** `join --from BACKUP` said that all was well, and that the invitation could be deleted. All her work then waited for a curator, and there was none.

**Cause.** `join` passes an invitation that the copy doesn't list, since a stick may be older than the home.

**Fix.** It refuses a curator's unlisted invitation if the folder is a copy of the home, and says what else to use. An encrypted backup still gives a copy that reads, and the command fails as unfinished. The backup can't admit her, since nothing in it tells that invitation from a forged one.

**Test.** `spare-newer-than-the-backup-makes-no-curator`.

**Cost.** None.
