# O53: a photo that went missing in an open merge was called saved

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** `verify` said ok, and the sync said `saved`.
- **Cause.** The search for absent files skipped an open merge, most of whose cells are others'.
- **Fix.** It runs there too, and leaves out the files that the merge's commits name.
- **Tests.** `photo-lost-in-an-open-merge-is-called-saved`.
- **Cost.** A merge that brings a cell whose file no host has reads the history when it is committed. That was not timed.
