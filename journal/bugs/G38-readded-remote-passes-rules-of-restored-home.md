# G38: a remote that was added again passed the rules that a backup lacked

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it showed.** After a restore, a member added the home's remote anew. One push then brought both the lock that the backup lacked and her row of the locked table.
- **Cause.** Only that remote's own record, and what carriers had told, counted as knowledge of the home's `main`.
- **Fix.** What the laptop saw through a removed remote or a second one counts too. A push is refused, and a sync puts that `main` back first.
- **Tests.** `readded-remote-passes-rules-of-restored-home`, `readded-remote-syncs-past-rules-of-restored-home` and `second-remote-passes-rules-of-restored-home`.
- **Cost.** A laptop with two remotes for the home catches up before it saves. That was not timed.
