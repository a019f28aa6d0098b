# N11: a sync ignored its timeout while another command wrote

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** It waited for the writer's lock, through `--timeout` and Ctrl-C.
- **Cause.** Moving the branch dropped the context, so that a timeout would not spoil it, and the wait for the lock went with that.
- **Fix.** The wait keeps the context, and only the move drops it.
- **Tests.** `sync-outlasts-timeout-and-interrupt`.
- **Cost.** None.
