# F11: a private value went to the member who moved up

**Found by** the tester of import and export, a model, and as G102 by the tester of the guards, a model. After an import by a laptop that is no reader, Bea had Ana's private name.

**Cause.** `keptCell` kept the sealed cell at that place before the row was known to be another.

**Fix.** The rows of an edited submission are read again, and their own values are sealed. See [the rule](../same-row-or-column.md).

**Test.** `private-name-goes-to-the-member-who-moved-up.sh` and `repeat-takes-another-persons-private-value.sh`.

**Cost.** Such a download is read twice.
