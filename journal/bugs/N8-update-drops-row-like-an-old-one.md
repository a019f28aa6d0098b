# N8: `import --update` dropped a new row that looked like an old one

**Found by** the tester of clients and connectors, a model. A sighting with an empty key gave "0 added".

**Cause.** Once the base was known, a row without a key could claim any row of it that the file lacked.

**Fix.** It claims only a row that an earlier save added, or one that the file would otherwise delete.

**Test.** `clients/script-drops-new-row-like-an-old-one` and `clients/update-drops-new-rows-like-old-ones`.

**Cost.** None.
