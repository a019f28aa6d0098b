# One answer to "is my work safe?"

`Status.Safety` gives it, to `status`, the page and Go programs. It may say "saved" only by facts that are stored, so a restart can't make the answer better.
The property is that a new clone has every edit whenever it says so. `TestWheneverTheBarIsGreenANewCloneHasEveryEdit` checks that, and fails on 0.5.0.

These were the options for linked files.

| option | verdict |
| --- | --- |
| Read each file for every status | The page asks every few seconds. A reader's lock makes the write of a program with no busy timeout fail. |
| Read it once it has been quiet | The same, but rarely, which is harder to understand. |
| Compare with the stamp of the last refresh | A refused edit is still in the file after that refresh. |
| Note the file's size, time and header once a reading finds nothing left | Taken. It needs no lock, and errs only towards "may have edits". |

**Sync by itself** still starts only for a commit. If a write to the file started it, it would commit a script's work half done.
