# C8: a test of repair failed by chance on Windows

**Found by** a run of CI, which it failed. `TestHostRepairsTheLaptop` damaged a pack, and `verify` found nothing.

**Cause.** The test was wrong. It collects, and then damages a copy of the folder, which is what a power cut leaves. The pack's dead share is almost exactly the tenth at which a collection rewrites it. Under Wine it was rewritten in 176 runs of 468, and on Linux in none of over 10,000. The old pack's removal is not synced, so the copy had it again, and the test damaged a file that nothing reads.

**Fix.** The test syncs the folder before it copies it. Its counts and its workload are unchanged. It then passed 180 runs under Wine, 57 of them with the pack rewritten.

**Wrong guesses.** We first looked for a chunk that two goroutines had both stored, and for buffers shared between parallel tests. Repeating the test on Linux could not have shown it.

**Cost.** None.
