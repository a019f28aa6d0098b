# K17: a lander's stopped terminal held up every sync

- **Found by** the tester of the core, a model.
- **How it showed.** After Ctrl-S in a lander's window, it went on swapping and merged nothing, so nobody took over.
- **Cause.** Each merge tells the console of its progress, under the lock that is held while the terminal is written to.
- **Fix.** The list of tasks has a lock of its own, which is never held during a write.
- **Tests.** `lander-with-stopped-terminal-stops-every-sync` and `TestWorkDoesNotWaitForAStoppedTerminal`.
- **Cost.** None.
