# J21: an attached photo stopped every refresh

**Found by** the tester of linked files, a model. After `import --all` had attached it, each sync said that its row waited.

**Cause.** Only an import read paths, so the refresh found a waiting row that it would overwrite.

**Fix.** The import records a receipt for each photo, as for [a sealed cell](G116-second-private-edit.md). Other commands read a path if its file has one.

**Test.** `attached-photo-stops-every-refresh`.

**Cost.** The photo must stay beside the file until the import is committed.
