// Package query runs SQL on a database. SQLite, embedded, parses and plans queries and evaluates expressions; it
// stores nothing, and sees every table as a read-only virtual one (package scan).
//
// INSERT, UPDATE and DELETE are restated as queries for the rows to write (package dml), which are written outside
// SQLite (package write). Such a query reads the State before the statement while a clone is changed, so it never
// sees its own writes, and a failed statement or a rollback only has to forget the clone. CREATE, ALTER and DROP
// make a new snapshot (package ddl).
package query
