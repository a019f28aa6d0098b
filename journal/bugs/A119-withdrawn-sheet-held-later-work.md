# A119: a sheet that was imported twice held all later work after its revert

The tester of field stories, a model, found it.

**How it showed.** Bob reverted his copy of a sheet that Ann had imported too. All his syncs still waited, with a tangle of no rows against hers.

**The cause.** The merge paired the rows of two commits, whether or not the sides still had them.

**The fix.** A pair is passed over if one of its imports is reverted, and that side has none of its rows.

**Tests.** `withdrawn-sheet-holds-all-later-work`.

**The cost.** If both people revert their own copies, none is left, as under a typed key.
