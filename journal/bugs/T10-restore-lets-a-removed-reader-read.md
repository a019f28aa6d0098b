# T10: a restore let a removed reader read on

[G115](G115-restore-lets-a-removed-reader-read.md) has the account.
