package repo

import (
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// Departures counts the saves in which an uncommitted row may have left its key. Nothing else tells such a row, once it
// is edited, from another that was added under that key after it had gone.
func (w *Work) Departures() int64 { return w.departures }

// mayDropRows reports whether saving may take an uncommitted row away. It may if the saved rows can't be read.
func (w *Work) mayDropRows() bool {
	s, err := w.Repo.state()
	if err != nil {
		return true
	}
	if s.Working == s.Committed {
		return false
	}
	before, err := w.Repo.Env.Load(s.Working)
	if err != nil || s.Committed != w.Head.Snapshot {
		return true
	}
	rows := map[table.KeySpace]tree.Tree{}
	for _, t := range w.Data.Tables() {
		rows[t.KeySpace()] = t.Rows
	}
	for _, t := range before.Tables() {
		now, ok := rows[t.KeySpace()]
		if !ok || losesKey(t.Rows, now) {
			return true
		}
	}
	return false
}

func losesKey(from, to tree.Tree) bool {
	for change, err := range tree.Diff(from, to) {
		if err != nil || change.New == nil {
			return true
		}
	}
	return false
}
