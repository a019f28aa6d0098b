// Package files moves tables in and out of the database as CSV, TSV, xlsx, JSON Lines, Parquet and SQLite files.
//
// An import never goes through SQL. Each format reads into a grid.File. Its cells are typed and encoded on all cores
// (load.go), sorted outside memory, and laid over the table's tree in one pass (apply.go); then the constraints are
// checked. A file is read a second time only if its columns' types or its spellings must be worked out (survey.go).
//
// The database remembers what it has exported (memory.go). A file that began as an export is recognised
// (recognise.go), laid over the rows as they were then, and merged three-way with the rows as they are now.
package files
