package repo

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A table without a key has no place at which to compare a new row. So once a query has filled it, each row that it made
// is looked for among the committed rows that are gone. Of several that are equal, any is as good as another.
// They must all be found: if any has been changed, one may have come to equal another.

// A homecoming is a new row that equals a committed one.
type homecoming struct {
	from, to, cells []byte
	id              table.RowID
}

// FindReturned returns the tables with such rows of the named one as the committed rows again. They get their hidden
// keys back too, if that leaves all rows in their order. Another order among them may mean that rows have traded values, unless they were copied unedited.
func (w *Work) FindReturned(ctx context.Context, data table.Snapshot, name string) (table.Snapshot, error) {
	head, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return data, err
	}
	now := data.At(data.Catalog.Position(name))
	at := head.Catalog.PositionOf(now.ID)
	if at < 0 || !now.Keyless() {
		return data, nil
	}
	returned, err := w.pairReturned(ctx, head.At(at), now)
	if len(returned) == 0 && err == nil {
		returned, err = w.pairWithOriginals(ctx, now)
	}
	if len(returned) == 0 || err != nil {
		return data, err
	}
	inOrder := slices.IsSortedFunc(returned, func(a, b homecoming) int { return bytes.Compare(a.to, b.to) })
	if !inOrder && !w.wasCopiedUnedited(now.ID) {
		return data, nil
	}
	staysInPlace, err := wouldPassOthers(now.Rows, returned)
	if err != nil {
		return data, err
	}
	editor := data.Edit()
	rows, err := editor.Table(name)
	for i := 0; i < len(returned) && err == nil; i++ {
		h := returned[i]
		if staysInPlace {
			h.to = h.from
		}
		err = errors.Join(rows.Carry(h.from, nil), rows.Carry(h.to, table.WithID(h.to, h.cells, h.id)))
	}
	if err != nil {
		return data, err
	}
	return editor.Snapshot(ctx)
}

// pairWithOriginals is pairReturned for a table that was edited before it was copied.
func (w *Work) pairWithOriginals(ctx context.Context, now table.Table) ([]homecoming, error) {
	originals, err := w.originalsOf(now.Layout)
	if originals.Layout == nil || err != nil {
		return nil, err
	}
	return w.pairReturned(ctx, originals, now)
}

// wouldPassOthers reports whether the returned rows' former keys would change the order of a table's rows.
func wouldPassOthers(rows tree.Tree, returned []homecoming) (bool, error) {
	var last []byte
	cursor := rows.Cursor()
	for len(returned) > 0 && cursor.Next() {
		key := cursor.Key()
		if bytes.Equal(key, returned[0].from) {
			key = returned[0].to
			returned = returned[1:]
		}
		if bytes.Compare(key, last) < 0 {
			return true, nil
		}
		last = append(last[:0], key...)
	}
	return false, cursor.Err()
}

// pairReturned lists them in their present order.
func (w *Work) pairReturned(ctx context.Context, was, now table.Table) (returned []homecoming, err error) {
	kept := keptColumns(was.Layout, now.Layout)
	if kept == nil {
		return nil, nil
	}
	committed, err := w.Repo.Env.Carry(ctx, was, now.Layout)
	if err != nil {
		return nil, err
	}
	gone := map[xxh3.Uint128][]homecoming{}
	var came []xxh3.Uint128
	var newcomers []homecoming
	row := now.NewRow()
	for c, err := range table.DiffByID(tree.Diff(committed, now.Rows)) {
		var digest xxh3.Uint128
		switch {
		case err != nil:
		case c.New == nil:
			digest, err = digestOf(row, c.OldKey, c.Old, kept)
			gone[digest] = append(gone[digest], homecoming{to: bytes.Clone(c.OldKey), id: c.ID()})
		case c.Old == nil && w.isNewByQuery(c.New):
			digest, err = digestOf(row, c.NewKey, c.New, kept)
			came = append(came, digest)
			newcomers = append(newcomers, homecoming{from: bytes.Clone(c.NewKey), cells: bytes.Clone(c.New)})
		}
		if err != nil {
			return nil, err
		}
	}
	for i, digest := range came {
		if equal := gone[digest]; len(equal) > 0 {
			returned = append(returned, homecoming{newcomers[i].from, equal[0].to, newcomers[i].cells, equal[0].id})
			gone[digest] = equal[1:]
		}
	}
	for _, left := range gone {
		if len(left) > 0 {
			return nil, nil
		}
	}
	return returned, nil
}

func (w *Work) isNewByQuery(cells []byte) bool {
	birth := table.BirthOf(cells)
	return birth.ByQuery() && slices.Contains(w.Facts.Stems(), birth.Stem())
}

func digestOf(row *table.Row, key, cells []byte, columns []int) (xxh3.Uint128, error) {
	if err := row.Reset(key, cells); err != nil {
		return xxh3.Uint128{}, err
	}
	picked := make([]byte, 0, len(cells))
	for _, i := range columns {
		picked = append(picked, row.Raw(i)...)
	}
	return xxh3.Hash128(picked), nil
}
