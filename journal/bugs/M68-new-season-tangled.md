# M68: a new season's rows were tangled with a deleted row

A tester of the late fixes, a model, found it. The fix of M56 brought it in.

**How it showed.** The office deleted an old row, and ran `INSERT INTO tallies SELECT site, 2027, 0 FROM tallies`. A colleague entered one of the new keys. That gave a tangle which `add` couldn't settle, and either answer lost a count.

**The cause.** A query that copied any column of its own table counted as a refill, whose rows are grouped with all that the side has lost.

**The fix.** It counts only if it copies every cell outside the key as it is (`copiesWholeRows`).

**Test.** `merges/new-seasons-counts-cannot-be-added-up` and `merges/copied-rows-merge-beside-a-deletion`.

**The cost.** It took back a rarer part of [M56](M56-refill-in-batches-doubled.md), which has since been mended in another way. Time was not measured.

**Still open.** A season that carries every cell over, as `SELECT site, 2027, n` does, is still tangled with its side's deleted rows. So is one that is read from an archive. Such rows look just like renumbered ones.
`merges/carried-over-counts-cannot-be-added-up` shows it, and is expected to fail.

Letting only a lost row open the tangle would mend that, and was turned down. If a refill renumbers the weir to a key under which a colleague adds the bay, their clash would be one of cells. Taking his side would lose the weir, and give its children to the bay.
