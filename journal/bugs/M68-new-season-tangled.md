# M68: a new season's rows were tangled with a deleted row (partly open)

A tester of the late fixes, a model, found it. The fix of M56 brought it in.

**How it showed.** The office deleted an old row, and ran `INSERT INTO tallies SELECT site, 2027, 0 FROM tallies`. A colleague entered one of the new keys. That gave a tangle which `add` couldn't settle, and either answer lost a count.

**The cause.** A query that copied any column of its own table counted as a refill, whose rows are grouped with all that the side has lost.

**The fix.** It counts only if it copies every cell outside the key as it is (`copiesWholeRows`).
A plain `SELECT` of the table itself can't copy a row that is already gone. So its field 64 says `own`, and a merge passes over that unless the side has deleted or moved a row of the table in that commit or since (`keptOriginals`).

**Test.** `merges/new-seasons-counts-cannot-be-added-up`, `merges/carried-over-counts-cannot-be-added-up` and `merges/copied-rows-merge-beside-a-deletion`. `merge/testdata/refills.story` has the copies that must still be tangled.

**The cost.** It took back a rarer part of [M56](M56-refill-in-batches-doubled.md), which has since been mended in another way. Field 64 may now have bytes. Time was not measured.

**Still open.** A season that carries every cell over, as `SELECT site, 2027, n` does, is still tangled with rows that its side deletes in the same commit or later. One that is read from an archive is tangled with any. Such rows look just like renumbered ones.
`merges/carried-over-counts-cannot-be-added-up-after-a-later-deletion` shows it, and is expected to fail. The commit would have to record which rows were copied.

Letting only a lost row open the tangle would mend that, and was turned down. If a refill renumbers the weir to a key under which a colleague adds the bay, their clash would be one of cells. Taking his side would lose the weir, and give its children to the bay.
