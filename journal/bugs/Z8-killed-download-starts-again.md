# Z8: a download that was killed every few seconds kept nothing

**Found by** the tester of size and bad links, a model.

**How it showed.** Fifteen runs of 4 s received 5.5 MB of a survey of 1.6 MB.

**Cause.** The first requests were too large to end in that time, and a command started small only if an earlier one had kept some bytes.

**Fix.** A large download first keeps an empty piece, so the next command knows that it was cut.

**Test.** `killed-download-starts-again-for-ever`, which now ends in its seventh run.

**Cost.** One empty file for each download of 128 KB or more.
