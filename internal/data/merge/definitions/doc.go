// Package definitions merges what tables, columns, keys, constraints and views are, and leaves their rows to its caller.
//
// [Merge] turns an [Input] into a [Plan], which says for each table which side's rows to start from, and how each side's
// rows convert. It reads rows only to learn whether a definition is in use: a column that one side dropped stays, as a
// conflict, if the other wrote in it. Start with tables.go and columns.go.
//
// Before that, [Rekey] can restate a table under the key that one side gave it, so that its rows match across the sides.
package definitions
