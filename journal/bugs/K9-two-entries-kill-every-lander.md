# K9: two entries that are deadly only together killed every lander

- **Found by** a later tester of the core, a model.
- **How it showed.** Every sync printed `saved` and was killed, and the queue never emptied.
- **Cause.** After the rehearsal of all entries had died, each was tried alone, and lived.
- **Fix.** Each is rehearsed on top of those before it that lived.
- **Tests.** `two-entries-kill-every-lander`.
- **Cost.** After a death, the rehearsals take time in the square of the entries. Not measured.
