# J9: a new child went to the parent that had taken its code

**Found by** the tester of linked files, a model.

**How it showed.** A script read a site's unique code, a refresh swapped two codes, and its visit went to the other site.

**Cause.** Only keys were noted as freed and filled.

**Fix.** So are the values of any columns that a foreign key refers to.

**Test.** `visit-goes-to-the-site-that-took-its-code`.

**Cost.** A refresh reads such a table's changes once more for each such foreign key.
