// Package store keeps chunks on a laptop's disk, under one root hash that changes atomically.
//
// A store is a folder that any number of processes may use at once:
//
//	journal-N   names the packs; small updates are appended to it. The highest N is the current one.
//	mirror-N    a copy of the journal, never synced, which shows if the journal has lost anything and can mend it
//	ID.pack     chunks and their index. It never changes, so it may be hard-linked.
//	ID.mask     which chunks of a pack cleanup found dead. It never changes either.
//	write.lock  held while publishing
//	tidy.lock   held while joining packs or collecting
//	tmp/        a folder for each open Store that needed one, and the lock that shows it is alive
//
// Nine rules keep it safe:
//
//  1. A journal keeps every whole batch, and one with a torn tail never grows again. A new journal gets its name only
//     once it and all that it names are durable. Files are removed only once that name is durable too.
//  2. Files enter and leave the folder only under write.lock, so whatever the journal doesn't name then is garbage.
//  3. A Store keeps open the files that a collection took from under it. So it can read whatever it ever could, and
//     whatever it publishes takes back from those files the chunks that it refers to.
//  4. A collection hides every dead chunk, even in a pack that it keeps. So a chunk that was stored with all its
//     descendants is never found without them.
//  5. A mirror is made only once its journal's name is durable, and gets only bytes that the journal has synced.
//  6. A chunk may be stored as a patch of one that is stored whole. Whatever keeps or publishes a patch keeps a whole
//     copy of that base, so of two copies the whole one stays.
//  7. Bytes that can be read need not be on the disk. So a writer writes again all that no receipt proves, before it syncs.
//  8. A pack that fails a check is believed in nothing. Its chunks are salvaged by their hashes, and it goes only once
//     the root leads to nothing that the sound files lack.
//  9. A box counts as alive until [Store.Destroy] drops it.
//
// docs/inside/format.md has the bytes.
package store
