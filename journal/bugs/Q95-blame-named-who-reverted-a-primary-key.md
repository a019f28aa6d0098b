# Q95: blame named whoever reverted a new primary key

**Found by** the developer of Q80, a model, in the output of that tester's script. After the revert, `blame` named it for every cell.

**Cause.** A row was looked up by its ID across a change of key only if the later layout was pinned. A revert brings back the layout from before the pin.

**Fix.** `keyInParent` also does so if the earlier layout is pinned.

**Test.** `blame-names-who-reverted-a-new-primary-key.sh`.

**Cost.** The snapshot before such a revert is built, and may be scanned.
