package linked

import (
	"math"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/sqlitefile"
)

// QGIS saves an edit by its row's rowid. Where that is neither a feature id nor the key, SQLite would give it out again.
// So a refresh keeps each row's, and numbers the new rows itself.

const rowidColumn = "_rowid_"

func hidesRowid(l *table.Layout, layer *sqlitefile.Layer) bool {
	isKey := !l.Keyless() && len(l.KeyColumns) == 1 && l.Columns[l.KeyColumns[0]].Type.Kind == value.KindInteger
	return layer.FeatureID == "" && !isKey
}

// renumbers reports whether a table in a .sqlite file gets a new key that is its rowid, so that its rows can't keep theirs.
func (j job) renumbers() bool {
	s := j.from
	if hidesRowid(j.to.Layout, s.layer) {
		return false
	}
	return hidesRowid(s.Layout, s.layer) || table.MatchColumns(s.Layout, j.to.Layout)[j.to.KeyColumns[0]] != s.KeyColumns[0]
}

// noteRowids finds the highest that a job's table has had, before any row is removed.
func (r *refresher) noteRowids(j job) error {
	s := j.from
	if j.to.Layout == nil || s.name == "" || !hidesRowid(j.to.Layout, s.layer) {
		return nil
	}
	highest, err := r.number("SELECT max(_rowid_) FROM " + sqltext.Quote(s.name))
	r.rowids[j.to.ID] = max(highest, r.Tables[s.ID].Highest)
	return err
}

// newRowid returns one that a table has never had. If those are running out, it returns NULL, and SQLite picks one.
func (r *refresher) newRowid(id table.ID) value.Value {
	if r.rowids[id] > math.MaxInt64/2 {
		return value.Value{}
	}
	r.rowids[id]++
	return value.Int(r.rowids[id])
}
