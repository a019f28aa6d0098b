package repo

import (
	"encoding/binary"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// recentDepartures is how many departures are known by their keys.
const recentDepartures = 32

// Departures are the times that a row of the working set may have left its key. Nothing else tells an uncommitted row,
// once it is edited, from another that was added under that key after it had gone.
type Departures struct {
	Count int64 `json:"count"`
	// Recent is a ring of the digests of the last keys.
	Recent [recentDepartures]uint32 `json:"recent,omitzero"`
}

// Since reports whether a row may have left any of some keys since there were so many departures.
func (d Departures) Since(count int64, space table.KeySpace, keys ...[]byte) bool {
	if count < 0 || count > d.Count || d.Count-count > recentDepartures {
		return true
	}
	for _, key := range keys {
		for n := count; n < d.Count; n++ {
			if d.Recent[n%recentDepartures] == departureDigest(space, key) {
				return true
			}
		}
	}
	return false
}

func departureDigest(space table.KeySpace, key []byte) uint32 {
	return binary.BigEndian.Uint32(space[:]) ^ history.KeyDigest(key)
}

// Add records that a row has left a key.
func (d *Departures) Add(space table.KeySpace, key []byte) {
	d.Recent[d.Count%recentDepartures] = departureDigest(space, key)
	d.Count++
}

// AddAll records that any row may have left its key.
func (d *Departures) AddAll() { *d = Departures{Count: d.Count + recentDepartures + 1} }

// noteDepartures adds the keys that saving may take an uncommitted row from. Those are all, if the saved rows can't be read.
func (w *Work) noteDepartures() {
	s, err := w.Repo.state()
	if err == nil && s.Working == s.Committed {
		return
	}
	if err != nil || s.Committed != w.Head.Snapshot {
		w.Departures.AddAll()
		return
	}
	before, err := w.Repo.Env.Load(s.Working)
	if err != nil || !w.listDepartures(before, func(c tree.Change) bool { return c.New == nil }) {
		w.Departures.AddAll()
	}
}

// NoteOverwritten adds a departure for each row that an import has changed since the working set had some tables. A file
// doesn't say whether that is an edit, or another row under the same key.
func (w *Work) NoteOverwritten(before table.Snapshot) {
	if !w.listDepartures(before, func(c tree.Change) bool { return c.Old != nil && c.New != nil }) {
		w.Departures.AddAll()
	}
}

// listDepartures adds the keys of the picked changes since some tables, and reports whether it could list them all.
func (w *Work) listDepartures(before table.Snapshot, picked func(tree.Change) bool) bool {
	start := w.Departures.Count
	rows := map[table.KeySpace]tree.Tree{}
	for _, t := range w.Data.Tables() {
		rows[t.KeySpace()] = t.Rows
	}
	for _, t := range before.Tables() {
		now, ok := rows[t.KeySpace()]
		if !ok {
			return false
		}
		for change, err := range tree.Diff(t.Rows, now) {
			if err != nil || w.Departures.Count-start > recentDepartures {
				return false
			}
			if picked(change) {
				w.Departures.Add(t.KeySpace(), change.Key)
			}
		}
	}
	return true
}
