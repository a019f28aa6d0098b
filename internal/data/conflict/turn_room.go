package conflict

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/wire"
)

// To keep two rows that want one key, people first give ours another with SQL, or delete it. But a turn's answers come before the edits
// by hand. So the answer TakeBoth keeps those changes of key, and they are made in its turn too.

// roomFor returns the changes of key by hand that an answer to a conflict may need: those of its rows, and of any that
// have made way for these. A row that was deleted has no new key.
func (o *Open) roomFor(ctx context.Context, stored *record.Conflict, answer Answer) (room []table.KeyChange, err error) {
	c, ok := stored.In(o.toCurrent)
	if !o.Edited || !ok || table.Fold(answer.Take) != TakeBoth || c.Table.KeySpace() != stored.Table.KeySpace() {
		return nil, nil
	}
	merged, err := o.mergedReader(ctx)
	if err != nil {
		return nil, err
	}
	keys := c.Keys()
	for n := 0; n < len(keys); n++ {
		was, errWas := merged.row(c.Table, keys[n])
		now, errNow := o.rowNow(ctx, merged, c.Table, was)
		if err := errors.Join(errWas, errNow); err != nil {
			return nil, err
		}
		if was.Data != nil && now.Data == nil {
			room = append(room, table.KeyChange{From: was.Key})
		}
		if was.Data == nil || now.Data == nil || bytes.Equal(was.Key, now.Key) {
			continue
		}
		room = append(room, table.KeyChange{From: was.Key, To: now.Key})
		if !slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, now.Key) }) {
			keys = append(keys, now.Key)
		}
	}
	return room, nil
}

// makeRoomFor makes those changes in a turn's merge, as edits by hand. Children follow.
func (o *Open) makeRoomFor(ctx context.Context, f fit) error {
	l := o.currentTable(f.conflict.Table)
	if len(f.room) == 0 || l == nil {
		return nil
	}
	merged, err := o.mergedReader(ctx)
	if err != nil {
		return err
	}
	var placements []*placement
	for _, change := range f.room {
		was, err := o.keyNow(ctx, merged, l, change.From) // another answer may have needed the same room
		if err != nil {
			return err
		}
		p := &placement{table: l, Change: rowops.Change{Was: was}}
		if was.Data == nil || !bytes.Equal(was.Key, change.From) {
			continue
		}
		if change.To != nil {
			p.Now = was.Under(change.To)
		}
		placements = append(placements, p)
	}
	if _, err := o.place(ctx, placements, o.typesOf(ctx, Ours)); err != nil {
		return err
	}
	data, err := o.editor.Snapshot(ctx)
	if err != nil {
		return err
	}
	broken := o.conflicts.BrokenConstraints()
	if err := o.Refresh(ctx, data); err != nil || o.conflicts.BrokenConstraints() <= broken {
		return err
	}
	return fmt.Errorf("in %s, the new key that was given by hand breaks a constraint by itself: %w", l.Name, errInTheWay)
}

func writeRoom(w *wire.Writer, room []table.KeyChange) {
	w.Count(len(room))
	for _, change := range room {
		record.WriteOptional(w, change.From)
		record.WriteOptional(w, change.To)
	}
}

func readRoom(in *wire.Reader) (room []table.KeyChange) {
	for n := in.Uint(); n > 0 && in.More(); n-- {
		room = append(room, table.KeyChange{From: record.ReadOptional(in), To: record.ReadOptional(in)})
	}
	return room
}
