# A316: a turned-down count looks landed after its column is renamed

**Found by** the tester of field stories, a model.

**How it showed.** `trail_history_TABLE` had no mark on a refused count, though the log had.

**Cause.** The row's history asked about cells by their newest names, which the commit's table lacked.

**Fix.** Columns are matched by identity, as everywhere else.

**Test.** `turned-down-count-looks-landed-after-its-column-is-renamed`.

**Cost.** None.
