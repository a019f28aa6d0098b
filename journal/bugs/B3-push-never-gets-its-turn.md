# B3: a push never tried a swap

**Found by** the tester of the core under faults, a model.

**How it showed.** While colleagues closed their lids at `saved`, a push of a tag read the manifest 2,964 times in 75 s, and tried no swap. This was I28.

**Cause.** A writer without a ticket waits for a lander's third swap, or for 6 s with no swap at all. Each new generation started that clock again.

**Fix.** The 6 s count from the start of the wait.

**Test.** `push-never-gets-its-turn`.

**Cost.** Such a writer may cost a lander one swap every 6 s. On a slow link it can still lose every race, which is B9.
