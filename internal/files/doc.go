// Package files moves tables in and out of the database as CSV, TSV, xlsx, JSON Lines, Parquet and SQLite files.
//
// An import never goes through SQL. Each format reads into a grid.File. Its cells are typed and encoded on all cores
// (load.go), sorted outside memory, and laid over a tree in one pass (apply.go); then the constraints are checked.
// A file is read a second time only if its columns' types or its spellings must be worked out (survey.go).
//
// A file is a branch. Its labels or the user say which rows it began as (base.go, labels.go, and package origin), and it is
// laid over those, which gives a draft. Edits that were imported before count once (saves.go). The draft is then merged
// three-way with the rows as they are now. A file that has no base is laid over the table itself (overwrites.go). Nothing is
// recognised by likeness: where the result depends on something that only the user knows, the error is a [Question].
package files
