# B16: a repeated sync with one more commit exited 0

- **Found by** the tester of the core's fixes, a model.
- **How it showed.** A sync was cut off once queued. The next had one more commit, held a row of the first, and reported `landed`.
- **Cause.** B2's fix counted the first try only if it had the very same tip.
- **Fix.** Any earlier try counts that this work builds on, if it was held during this sync and still waits.
- **Test.** `repeated-sync-with-a-new-commit-exits-0`. The simulation and the storms' judge had demanded that the branch hold the sync's last commit. They now also accept an earlier try that the host had not merged as the sync began.
- **Cost.** None.
