package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
	"tabletrail/internal/storage/wire"
)

// A Member is one of the rows that a conflict is about, under the key that each side has for it.
type Member struct {
	Table *table.Layout
	Sides [3]rowops.Row
	// TheirKey is the key that theirs has for a row of a tangle, which Sides may have changed to follow a parent.
	TheirKey []byte
	// Rehomed says which sides gave it another parent. That one may have the values that the old one had.
	Rehomed [3]bool
}

// ForTrackedRow returns the delete conflict over a row whose sides are known by its ID, so that nothing was guessed.
func ForTrackedRow(row Member, key []byte) *Conflict {
	return &Conflict{Kind: Delete, Table: row.Table, Key: key, Column: -1, Sides: row.Sides, Subject: "r"}
}

// OverTrackedRow reports whether ForTrackedRow made a conflict.
func (c *Conflict) OverTrackedRow() bool {
	return c.Kind == Delete && strings.HasPrefix(c.Subject, "r")
}

// UnderKeptParent is the subject of such a conflict whose row refers to its parents as an answer has put them, and not as the
// merged tables have them.
const UnderKeptParent = "returned"

// UnlikeRows is the subject of a delete conflict with a side that has only the start of its key in common with the base's row.
const UnlikeRows = "unlike"

// ForTangle returns the one conflict over several rows. It is listed under a key of a table, and its sides are JSON.
func ForTangle(l *table.Layout, key []byte, members []Member) (c *Conflict, err error) {
	c = &Conflict{Kind: Tangle, Table: l, Key: key, Column: -1, Members: members}
	for side := range c.Sides {
		if c.Sides[side].Data, err = membersAsJSON(members, Side(side)); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// mostShown is how many rows of a tangle its conflict row shows for one side.
const mostShown = 1000

// SplitShown parts a side's rows of a tangle into those that its conflict row shows, and the rest. Those that both sides
// changed have the first claim, and then those that this side did.
func SplitShown(members []Member, side Side) (shown, unshown []Member) {
	rankOf := func(m Member) int {
		switch {
		case !m.Changed(side) && side != Base:
			return 2
		case m.Changed(Ours) && m.Changed(Theirs):
			return 0
		default:
			return 1
		}
	}
	members = slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Sides[side].Data == nil })
	room := [3]int{mostShown, mostShown, mostShown}
	for _, m := range members {
		for later := rankOf(m) + 1; later < len(room); later++ {
			room[later]--
		}
	}
	for _, m := range members {
		if room[rankOf(m)]--; room[rankOf(m)] >= 0 {
			shown = append(shown, m)
		} else {
			unshown = append(unshown, m)
		}
	}
	return shown, unshown
}

// membersAsJSON returns a side's rows as a JSON object that has an array for each table. Long values are cut short.
func membersAsJSON(members []Member, side Side) ([]byte, error) {
	var fields, rows [][]byte
	shown, unshown := SplitShown(members, side)
	for n, m := range shown {
		row, err := rowops.Decode(m.Table, m.Sides[side].Key, m.Sides[side].Data)
		if err != nil {
			return nil, err
		}
		for i, v := range row {
			row[i] = Brief(rowops.NullIfUnknown(v))
		}
		rows = append(rows, rowops.RowAsJSON(m.Table, row))
		if n+1 == len(shown) || shown[n+1].Table != m.Table {
			fields = append(fields, fmt.Appendf(value.Text(m.Table.Name).AppendJSON(nil), ":[%s]", bytes.Join(rows, []byte(","))))
			rows = nil
		}
	}
	if len(unshown) > 0 {
		fields = append(fields, fmt.Appendf(nil, `"...":%d`, len(unshown)))
	}
	return fmt.Appendf(nil, "{%s}", bytes.Join(fields, []byte(","))), nil
}

// Rows returns the rows that a tangle or a delete conflict is about, and nothing for any other.
func (c *Conflict) Rows() []Member {
	if c.Kind == Delete {
		return []Member{{Table: c.Table, Sides: c.Sides}}
	}
	return c.Members
}

// HasTwoRows reports whether both sides can be kept. That is so if a delete conflict is over rows under different
// keys, one of which is not the base's, and if no row of a tangle was changed by both.
func (c *Conflict) HasTwoRows() bool {
	if c.Kind == Tangle {
		return !slices.ContainsFunc(c.Members, func(m Member) bool { return m.Changed(Ours) && m.Changed(Theirs) })
	}
	isNew := func(side Side) bool { return c.Sides[side].Key != nil && !bytes.Equal(c.Sides[side].Key, c.Key) }
	return c.Kind == Delete && !tree.SameValue(c.Sides[Ours].Key, c.Sides[Theirs].Key) && (isNew(Ours) || isNew(Theirs))
}

// Changed reports whether a side has the row otherwise than the base.
func (m Member) Changed(side Side) bool {
	own, base := m.Sides[side], m.Sides[Base]
	return m.Rehomed[side] || !tree.SameValue(own.Key, base.Key) || !rowops.Unchanged(own.Data, base.Data)
}

// underAnotherTable is In for a tangle whose table is gone. It stands as long as it has rows in any other.
func (c *Conflict) underAnotherTable(catalog *rowops.Converters) (*Conflict, bool) {
	members, err := membersIn(catalog, c.Members)
	if err != nil || len(members) == 0 {
		return c, false
	}
	rest := *c
	rest.Members = members
	rest.Table = members[0].Table
	for _, row := range members[0].Sides {
		if row.Key != nil {
			rest.Key = row.Key
		}
	}
	return &rest, true
}

// membersIn returns members in the terms of another catalog, without those whose tables are gone.
func membersIn(catalog *rowops.Converters, members []Member) (converted []Member, err error) {
	for _, m := range members {
		to := catalog.From(m.Table)
		if to == nil {
			continue
		}
		for side := 0; side < len(m.Sides) && to.To != m.Table; side++ {
			if m.Sides[side], err = rowops.ConvertRow(to, m.Sides[side]); err != nil {
				return nil, err
			}
		}
		m.Table = to.To
		converted = append(converted, m)
	}
	return converted, nil
}

// A tangle may have any number of members, so each is an entry of its own in the ledger, after all the conflicts.
//
//	key    memberMark | digest of the tangle's ID | position (4)
//	value  layout | unused key | their key | each side's key, cells and whether it is rehomed | unused keys
//
// Only formats 3 and 4 have keys in the unused places.
const memberMark = 0xff

func memberPrefix(id []byte) []byte {
	sum := chunk.Sum(id)
	return append([]byte{memberMark}, sum[:]...)
}

// putMembers stores the members of a tangle, in place of any that it had.
func (l *Ledger) putMembers(id []byte, members []Member) error {
	prefix := memberPrefix(id)
	old := l.rows.Cursor()
	for ok := old.Seek(prefix); ok && bytes.HasPrefix(old.Key(), prefix); ok = old.Next() {
		if err := l.rows.Delete(old.Key()); err != nil {
			return err
		}
	}
	for n, m := range members {
		var w wire.Writer
		w.Count(l.positionOf(m.Table))
		WriteOptional(&w, nil)
		WriteOptional(&w, m.TheirKey)
		for side, row := range m.Sides {
			WriteOptional(&w, row.Key)
			WriteOptional(&w, row.Data)
			w.Bool(m.Rehomed[side])
		}
		if err := l.rows.Put(binary.BigEndian.AppendUint32(slices.Clip(prefix), uint32(n)), w); err != nil {
			return err
		}
	}
	return old.Err()
}

func (l *Ledger) members(id []byte) (members []Member, err error) {
	prefix := memberPrefix(id)
	cursor := l.rows.Cursor()
	for ok := cursor.Seek(prefix); ok && bytes.HasPrefix(cursor.Key(), prefix); ok = cursor.Next() {
		r := wire.NewReader(bytes.Clone(cursor.Value()))
		m := Member{Table: l.layouts[r.Below(len(l.layouts))]}
		ReadOptional(r)
		m.TheirKey = ReadOptional(r)
		for side := range m.Sides {
			m.Sides[side] = rowops.Row{Key: ReadOptional(r), Data: ReadOptional(r)}
			m.Rehomed[side] = r.Bool()
		}
		for r.More() {
			ReadOptional(r)
		}
		if err := r.End("a row of a tangle"); err != nil {
			return nil, err
		}
		members = append(members, m)
	}
	return members, cursor.Err()
}

// EitherDefault is the subject of a tangle over a new row that may be meant to have a column's first default, or its present one.
const EitherDefault = "default"

// CopiedRow is the subject of a tangle over a row and what may be its copies in other tables.
const CopiedRow = "copied"
