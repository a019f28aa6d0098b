# B50: a swap after a restore used a key whose file was gone

**Found by** the tester of the record of requests, a model.

**How it showed.** A sync uploaded a new host key's file, and the host was restored before the swap. The same sync then said `saved`, under a key that no other laptop could get.

**Cause.** A writer looks again for its uploads around a swap. But the encrypting bucket writes key files by itself, below that check.

**Fix.** The check now also asks that bucket, which sends those files again. It covers a renewal, a survey's first key, and a key that a restored host lacks. Making a new key after each lost swap was weighed. That misses a restore which nobody recovers, and costs a slow curator every race.

**Test.** `swap-after-a-restore-uses-a-key-whose-file-is-gone`.

**Cost.** A command that brings a key may upload its small file a few more times.
