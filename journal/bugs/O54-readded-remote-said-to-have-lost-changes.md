# O54: a sound home was said to have lost changes

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it showed.** After the remote was removed and added again, `files drop` gave that as its reason to refuse.
- **Cause.** One message stood for a known loss, and for files that had yet to be looked for.
- **Fix.** Each has its own.
- **Tests.** `readded-remote-is-said-to-have-lost-changes`.
- **Cost.** None is known, and none was measured.
