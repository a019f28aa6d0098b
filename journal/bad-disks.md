# A laptop's disk that goes bad

The tester of the disk, a model, lost unsent commits in five ways on 0.5.0. Four rules replace the guesses behind them. None changes the store's format.

## What no receipt proves is written again

On Linux a failed fsync marks its pages clean. They can still be read, and the next fsync succeeds without saving them. The store relied on the process that met the failure to cut the batch off, and that process may be dead.
Now each append starts at the last receipt, and not at the end of the file. That is usually 20 more bytes in the same write.

| option | why not |
| --- | --- |
| Start a new journal whenever a batch lacks its receipt | It is as safe, but receipts are not synced, so it would follow most power cuts, and it needs room for a pack. |
| Sync each receipt | It doubles the cost of an edit, and doesn't help a batch that has none. |

A folder whose sync failed is still just synced again. We have not tested what real file systems do then.

## A pack that fails a check is believed in nothing

Marking, joining and mending each had a special case for a damaged index, and copying had none. Now a collection marks and copies only in sound packs.
A salvage first walks from the root, and stores again each chunk that the sound files lack, with flags from the chunk itself. The damaged pack goes only when nothing is missing without it.

We weighed copying every record with a right CRC. Without its mask, that would bring dead chunks back without their descendants, so the salvage goes by what the root leads to.
A record states neither its hash nor its length. Where entries are lost, the salvage tries each possible end until the hash of the content gives the CRC. So a pack that has lost its whole index loses nothing.
It can't step over a damaged record whose entry is lost too, and it finds the end of a record of over 256 KB only if the next one has an entry.

## A read error is damage

A read that fails three times with EIO, or its like on Windows, is reported as damage. A repair reads around it by sectors. Indexes are checked by reading, and a search that faults in a mapping finds nothing and marks its pack as damaged.
A bad sector in a journal may have hidden a receipt, so what the mirror can't supply there is reported as lost, and never taken for a torn tail.

## A file is known by its content

An open store compares the CRC of the last batch that it knows with the file's, at each refresh and before each append. When the journal has changed, it looks up whether the new view has all of the old one's chunks, where it went by the epoch alone.
A writer also checks, as it saves, that the branches and the working set are those that it began with.

## The checks

One simulation in four now ends with a failed fsync and a kill, a commit, a power cut, damage to a pack, a repair and two collections. `TestDamageToAPackCostsOnlyTheRecordsThatItHits` flips, cuts and spoils packs all over. Both fail on 0.5.0.
