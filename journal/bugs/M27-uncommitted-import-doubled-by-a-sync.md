# M27: a sync doubled an import that was not committed yet

The tester of the core, a model, found it. The office and Ann imported one sheet. A sync brought the office's commit while Ann's import was uncommitted, and put her rows on top. Her commit then followed the office's, so no merge ever compared the two files.

Files are compared between commits alone. `Work.Redo` now declines if the branch gains an import into a table that has an uncommitted one. The sync leaves the laptop's tables as they are, and says to commit. The next merge then compares the two.

`testdata/faults/merges/uncommitted-import-is-doubled-by-sync.sh` shows it. The cost is that such a laptop is not brought up to date until it commits, even if the two files differ.
