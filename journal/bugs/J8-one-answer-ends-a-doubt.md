# J8: one answer ended the doubt about a key that had passed

**Found by** the tester of linked files, a model. A stale script's write to a renumbered site was refused. Its next write went to the other site unasked.

**Cause.** `forgetEdited` forgot that a key had been freed as soon as the file edited that key, whatever the answer was.

**Fix.** An edit of a cell no longer ends that doubt. `link --reloaded` does.

**Test.** `one-answer-ends-the-doubt-about-a-key.sh`.

**Cost.** Each edit under such a key asks until then.
