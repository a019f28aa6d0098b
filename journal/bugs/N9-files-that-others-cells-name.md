# N9, H13, O24: a laptop never sent a photo that only a colleague's commit had brought in

- **Found by** the tester of clients and connectors, the first pass and the tester of the operator's tools, each a model.
- **How it showed.** A photo was attached again to its own cell, or lay in the cache while the host lost it. No sync sent it, and `files drop` removed it.
- **Cause.** Only a commit that changed a cell owed its file. Losses were looked for only among the shipments that the laptop had recorded, and opening a photo recorded none.
- **Fix.** Before a sync, a push or a drop, the laptop owes each file of its own that a cell at a branch's head names and that the home is not known to have. Cleanup does so for held files. A fetch records the shipments that it reads.
- **Tests.** `photo-attached-again-is-never-sent`, `new-remote-keeps-lost-photo`, `opened-photo-is-not-put-back`.
- **Cost.** A laptop with files lists them and reads the home's ledger before each sync. While it has one that is neither owed nor at home, such as a replaced photo, it also reads its `FILE` columns. Not measured.
