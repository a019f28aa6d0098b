// Package linked keeps an SQLite file or a GeoPackage in step with a database, while other programs edit it.
//
// The file is a branch. Its header names the commit that it shows (header.go), and its triggers log what is done to it
// (log.go). Everything else is worked out from the file and the history, so any laptop can do it, and do it again:
//
//  1. Each table's log is replayed on the base, and checked against the file's rows (sheet.go, compare.go, decode.go).
//  2. Commits record which edits they took (record.go). Those belong to the base of the next merge.
//  3. [Edits.Take] merges the rest. The base is unknown where a program may have seen an older value (replaced.go).
//  4. [File.Refresh] waits until all is committed. One transaction then writes the difference to the head (patch.go,
//     rebuild.go), empties the log and names the new base.
//
// journal/linked-file.md has the reasons.
package linked
