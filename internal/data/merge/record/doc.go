// Package record has what package merge writes and package conflict reads: the [Conflict], the [Ledger] that holds any
// number of them, and the [Resolution] that a commit keeps of each one that was settled. All three are stored, so their
// encodings and the numbers of their constants are part of the format.
//
// A conflict's place (place.go) says what it is about. It is made so that the conflicts of one table, or of one row,
// share a prefix in the ledger.
//
// Read conflict.go, place.go and ledger.go first. The conflicts that need more than a place have a file each:
// constraints.go, definitions.go and moves.go.
//
// These are the entries of an open merge's trees, in the notation of docs/inside/format.md:
//
//	conflict    key    place | the source's number (4 bytes), except for a constraint
//	                   in a place, the table's name is folded, a row's key of over 512 bytes is those and its SHA-256,
//	                   column + 1 has 2 bytes, and kind is 0 for anything in one cell
//	            value  kind + 32 × whether add answers it | schema + 1 | column + 1 | what is disputed | source | decisions seen | subject | row key? | the mark of a cell's row?
//	                   | for base, ours and theirs: key? | cell, row or SQL? | author | 1 if that author wrote the very value | a stamp, or nothing
//	stamp       16 bytes of a hash that names the conflict and its source | 16 of a hash of its ours in that source's turn
//	answer      key    the source's number (4 bytes) | serial number (4 bytes)
//	            value  statement's number | stamp | kind | what is disputed | row key? | take | table's id | column's id | both authors | value? | 1 if it took theirs for every row
//	                   | its turn's conflict rows | its sides in a preview, or 0 | place? | resolution? | a count of changes of key by hand, and each one's two keys
//	                   | a count of the later sources whose changes a typed count may include, and their numbers | for a deleted row, each column's id and a hash of its sides
//	edit        key    12 bytes of a hash of a table's id and a row's ID | a column's id, for one cell
//	            value  1 if it was written by hand, or 2 if an answer decided it
//	resolution  key    place | serial number (4 bytes)
//	            value  the source's commit (32) | 12 cells: the columns of a conflict row from source to their_author, take and result | flags (1)
//	                   | for a definition: the id of its table or column | what is disputed
//	consequence key    0 | place | 4 bytes of the SHA-256 of an author who wrote there
//	            value  as a resolution, with that author's side as theirs. take is deleted, revived, dropped for a cell that went with its column, or empty for one that changed
//	knot        key    0 | 0 | the serial number of a tangle's resolution (4 bytes) | position (4 bytes)
//	            value  as a resolution, with only a table, the kind and take | keys that the tangle's rows have in that table
//
// Fixed-width numbers are big-endian. x? is 0 for nothing, or else 1 and text. adding.go numbers the answers to whether add
// is safe. Kinds count from 0: cell, delete, schema, not null, check, unique, foreign key, size, rule, tangle.
//
// From the lowest bit, flags say that base, ours or theirs had no such row, that the cell changed again, that a definition
// follows, and that the answer is void. Merges pass over a void answer, since one for an earlier branch took its conflict
// away.
//
// Only resolutions, consequences and knots leave the laptop, as a commit's notes. Version 1 has no stamps, answers, flags or
// consequences.
package record
