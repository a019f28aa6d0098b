package query

import (
	"bytes"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/write"
	"tabletrail/internal/storage/tree"
)

// A refilling is an INSERT ... SELECT that is no copying. Nothing tells where its keys come from, so a row that it puts
// under a committed row's key is that row only if it is equal. Any other is a new row, in the place of one that is gone.
type refilling struct {
	// committed is the table at the last commit. edited is that with the edits made before a backup was, or else the same.
	committed, edited *original
	replaced          []table.KeyChange
	// returns says that the table was emptied and reads a relative, from which its rows may come back under any keys.
	returns bool
}

// An original is a version of a table that a refilling's rows are compared with.
type original struct {
	rows *tree.Finder
	to   *table.Converter
}

func newOriginal(was table.Table, now *table.Layout) *original {
	return &original{rows: was.Rows.Edit().Finder(), to: table.NewLenientConverter(now, was.Layout)}
}

// find reports whether there is a row under the key of one that is given, and whether the two are equal.
func (o *original) find(row write.Row) (found, equal bool, err error) {
	key, cells, err := o.to.Row(row.Key, row.Cells)
	if errors.Is(err, table.ErrRekey) { // none of its rows can have such a key
		return false, false, nil
	}
	if err != nil {
		return false, false, err
	}
	was, found, err := o.rows.Get(key)
	return found, found && bytes.Equal(was, cells), err
}

// planRefill returns the refilling that an INSERT is, or nil.
func (m *modification) planRefill() (*refilling, error) {
	if !m.selectsRows() || m.copying != nil || m.table.Keyless() {
		return nil, nil
	}
	was, err := m.committedTable()
	if was.Layout == nil || was.Keyless() {
		return nil, err
	}
	edited, ok := m.next.originals[was.ID]
	if !ok {
		edited = was
	}
	count, err := m.table.Count()
	return &refilling{
		committed: newOriginal(was, m.table.Layout),
		edited:    newOriginal(edited, m.table.Layout),
		returns:   count == 0 && len(m.relativesRead()) > 0,
	}, err
}

// committedTable returns the committed table that the statement's table is, or may take the place of. It is zero if there
// is none.
func (m *modification) committedTable() (table.Table, error) {
	work := m.next.Work
	head, err := work.Repo.Graph.Snapshot(m.engine.ctx, work.Head)
	if err != nil {
		return table.Table{}, err
	}
	catalog := m.next.Editor.Catalog()
	at := table.MatchTables(head.Catalog, catalog)[catalog.Position(m.table.Name)]
	if at < 0 {
		at = slices.IndexFunc(head.Catalog.Tables, m.table.KeyedLike)
	}
	if at < 0 {
		return table.Table{}, nil
	}
	return head.At(at), nil
}

// inserted notes a row that the statement has inserted.
func (r *refilling) inserted(row write.Row) error {
	if r == nil {
		return nil
	}
	found, equal, err := r.committed.find(row)
	if !found || equal || err != nil {
		return err
	}
	if _, equal, err = r.edited.find(row); !equal {
		r.replaced = append(r.replaced, table.Replacement(bytes.Clone(row.Key)))
	}
	return err
}

// finishRefill records the rows that a refilling has replaced, and that those may live on under other keys. A copy that
// has yet to take its original's place can't keep such a record, so it is untraced instead.
func (m *modification) finishRefill(r *refilling) error {
	if r == nil || len(r.replaced) == 0 && !r.returns {
		return nil
	}
	if r.committed.to.To.ID != m.table.ID {
		m.copying = &copying{to: m.table.Layout, untraced: true}
		return nil
	}
	isNoted := func(f history.Field) bool { return f.Tag == history.TagRefilled && f.Table == m.table.ID }
	m.next.Work.Facts = m.next.Work.Facts.Without(isNoted).With(history.Field{Tag: history.TagRefilled, Table: m.table.ID})
	return m.next.Editor.RecordMoves(m.table.Layout, r.replaced...)
}
