package bases

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A doubt names a row by the key that some work gave it, and the base may have that row under another. A stand-in would then be
// its second version there, and a merge would keep or lose each of the two by itself.

// A standIn is the unknown row that a base has got under a key.
type standIn struct {
	id table.RowID
	// shared says that another doubt is about whichever row has the key.
	shared bool
}

// standIns are those with an ID, by table and key.
type standIns map[table.ID]map[string]*standIn

// enter is for a doubt that has made a stand-in, and knows its row.
func (all standIns) enter(d Doubt) {
	if all[d.Table.ID] == nil {
		all[d.Table.ID] = map[string]*standIn{}
	}
	all[d.Table.ID][string(d.Keys[0])] = &standIn{id: table.IDOf(d.Keys[0], d.Cells)}
}

// share is for a doubt that has found a row under a key, and would otherwise have made a stand-in.
func (all standIns) share(d Doubt, key []byte) {
	if s := all[d.Table.ID][string(key)]; s != nil && !s.id.Is(table.IDOf(key, d.Cells)) {
		s.shared = true
	}
}

// FollowMoves moves the doubt of each stand-in to the base's own version of that row, if it has one. It follows the last Mark.
func (m *Marker) FollowMoves(ctx context.Context, ours *table.Editor, theirs Version) error {
	if len(m.standIns) == 0 {
		return nil
	}
	data, err := ours.Snapshot(ctx)
	if err != nil {
		return err
	}
	for _, side := range [...]Version{theirs, {Data: &data}} {
		delta, err := m.base.storedChangesTo(ctx, m.graph, side)
		for _, t := range delta.Tables {
			if t.From != nil && t.To != nil && len(m.standIns[t.From.ID]) > 0 && err == nil {
				err = m.followMovesIn(ctx, t)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// followMovesIn looks among the base's rows that a side has changed. Where both sides have left a row, it has no other key.
func (m *Marker) followMovesIn(ctx context.Context, t table.TableDelta) error {
	own := m.standIns[t.From.ID]
	byFirstKey := map[string][]string{}
	for key, s := range own {
		byFirstKey[s.id.First] = append(byFirstKey[s.id.First], key)
	}
	for c, err := range t.Rows {
		if err != nil {
			return err
		}
		if c.Old == nil {
			continue
		}
		id := table.IDOf(c.Key, c.Old)
		for _, key := range byFirstKey[id.First] {
			if own[key] == nil || !own[key].id.Is(id) {
				continue
			}
			row := Doubt{Name: t.To.Name, Table: t.To, Keys: [][]byte{bytes.Clone(c.Key)}, Cells: slices.Clone(c.Old), Column: -1}
			if err := errors.Join(m.withdraw(t.From, []byte(key)), m.Mark(ctx, row)); err != nil {
				return err
			}
		}
	}
	return nil
}

// withdraw takes a stand-in out, or only its ID if it is shared.
func (m *Marker) withdraw(l *table.Layout, key []byte) error {
	var cells []byte
	if m.standIns[l.ID][string(key)].shared {
		cells = rowops.UnknownRow(l)
	}
	delete(m.standIns[l.ID], string(key))
	rows, err := m.editor.Table(l.Name)
	if err != nil {
		return err
	}
	return rows.Carry(key, cells)
}
