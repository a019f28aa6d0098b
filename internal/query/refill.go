package query

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/vacated"
	"tabletrail/internal/query/ddl"
	"tabletrail/internal/query/syntax"
	"tabletrail/internal/query/write"
)

// A refilling is an INSERT ... SELECT that is no copying. Nothing tells where its keys come from, so a row that it puts
// under a committed row's key is that row only if it is equal. Any other is a new row, in the place of one that is gone.
// The same goes for rows that are typed in beside it, before the commit.
type refilling struct {
	// of is the committed table.
	of table.ID
	// committed has its rows at the last commit, and edited those with the edits made before a backup was, or else the same.
	// They are nil if no key finds a new row among those.
	committed, edited *vacated.Original
	replaced          []table.KeyChange
	// mayReturn says that a new row may be any that the table has lost or will lose, and returned that there is such a row.
	mayReturn, returned bool
	// copiesItself says that its rows come from the table as it now is, and from nowhere else.
	copiesItself bool
}

// planRefill returns the refilling that an INSERT is, or nil. sources is as for planCopy.
func (m *modification) planRefill(query *sqlite3.Stmt, sources []int) (*refilling, error) {
	if !m.selectsRows() && !vacated.Comparing(m.next.Work.Facts, m.table.ID) || m.copying != nil {
		return nil, nil
	}
	if m.rewritesOwnRows(query, sources) {
		return nil, nil
	}
	was, err := m.committedTable()
	if was.Layout == nil || was.ID != m.table.ID && (was.Keyless() || m.table.Keyless()) {
		return nil, err
	}
	count, errCount := m.table.Count()
	had, errHad := was.Rows.Count()
	if err := errors.Join(errCount, errHad); err != nil {
		return nil, err
	}
	r := &refilling{of: was.ID, mayReturn: m.copiesRowsOf(was.ID, count, query, sources) || was.ID == m.table.ID && m.readsFormerCopy(had == 0)}
	m.findOriginals(r, was, count < had)
	r.copiesItself = r.committed != nil && m.readsOnlyItself() && len(m.relativesRead()) == 0 && !m.readsFormerCopy(had == 0)
	return r, nil
}

// findOriginals gives a refilling the rows to compare with. shrunk says that the table has fewer rows than it was committed with.
func (m *modification) findOriginals(r *refilling, was table.Table, shrunk bool) {
	if r.committed = vacated.NewOriginal(was, m.table.Layout); r.committed == nil {
		r.mayReturn = r.mayReturn || was.ID == m.table.ID && (!m.table.Keyless() || shrunk)
		return
	}
	r.edited = cmp.Or(vacated.NewOriginal(m.next.originals[was.ID], m.table.Layout), r.committed)
}

// rewritesOwnRows reports whether an INSERT reads only its own table, and writes each row under the key that it has. It
// then edits those rows, as an UPDATE would.
func (m *modification) rewritesOwnRows(query *sqlite3.Stmt, sources []int) bool {
	if m.table.Keyless() || !m.readsOnlyItself() {
		return false
	}
	filledFrom := origins(query, m.table.Layout, sources)
	return !slices.ContainsFunc(m.table.KeyColumns, func(i int) bool { return filledFrom[i] != i })
}

// readsOnlyItself reports whether an INSERT is one plain SELECT of its own table.
func (m *modification) readsOnlyItself() bool {
	if !m.selectsRows() || len(m.Source.Cores) != 1 || !m.readsOnce(m.table.Layout) {
		return false
	}
	read := m.Source.Cores[0].Sources
	return len(read) == 1 && syntax.SameName(read[0].Name, m.table.Name)
}

// planRetyping returns a function for each row that an INSERT adds. It lists the committed keys under which rows are typed in.
func (m *modification) planRetyping(refill *refilling) (func(write.Row) error, error) {
	ignore := func(write.Row) error { return nil }
	if refill != nil || m.selectsRows() || m.table.Keyless() {
		return ignore, nil
	}
	was, err := m.committedTable()
	committed := vacated.NewOriginal(was, m.table.Layout)
	if committed == nil || was.ID != m.table.ID {
		return ignore, err
	}
	return func(row write.Row) error {
		found, _, err := committed.Find(row.Key, row.Cells)
		if !found {
			return err
		}
		m.next.Work.Facts = m.next.Work.Facts.WithMark(history.TagRetyped, m.table.ID)
		return m.next.vacated.Note(m.next.Editor.Env(), m.next.Work.Facts, committed, row.Key)
	}, nil
}

// noteTypedRows compares the rows that have been typed in under committed keys, as if the refilling had inserted them.
func (m *modification) noteTypedRows(r *refilling) error {
	typed, err := m.next.vacated.TakeReplaced(m.next.Editor.Env(), m.next.Work.Facts, r.committed, m.table.Rows)
	if len(typed) > 0 {
		noted := table.KeysOf(r.replaced)
		r.replaced = append(r.replaced, slices.DeleteFunc(typed, func(c table.KeyChange) bool { return noted[string(c.To)] })...)
	}
	m.next.Work.Facts = vacated.WithComparing(m.next.Work.Facts, m.table.ID)
	return err
}

// copiesRowsOf reports whether an INSERT may copy the rows of a committed table, from a relative or from its own table. That
// has count rows.
func (m *modification) copiesRowsOf(committed table.ID, count int64, query *sqlite3.Stmt, sources []int) bool {
	inPlace := committed == m.table.ID
	if !m.selectsRows() || !inPlace && count > 0 {
		return false
	}
	return len(m.relativesRead()) > 0 || inPlace && m.copiesWholeRows(origins(query, m.table.Layout, sources))
}

// readsFormerCopy reports whether an INSERT may read a copy of a table that had the name of its own, and was dropped. The two
// share no identities, so any copy will do that has the same columns, or from which a table that was committed empty is filled.
func (m *modification) readsFormerCopy(wasEmpty bool) bool {
	if !m.selectsRows() || m.table.Keyless() {
		return false
	}
	read := m.namesRead()
	return slices.ContainsFunc(m.engine.catalog.Tables, func(l *table.Layout) bool {
		isCopy := l.ID != m.table.ID && read[table.Fold(l.Name)] && ddl.WasFilled(l)
		return isCopy && (wasEmpty || len(l.Columns) == len(m.table.Columns) && !slices.Contains(table.MatchColumns(l, m.table.Layout), -1))
	})
}

// copiesWholeRows reports whether an INSERT copies rows of its own table with all their cells outside the key. Otherwise
// they are only the pattern for new rows, as when a season starts with last year's sites and counts of 0.
func (m *modification) copiesWholeRows(filledFrom []int) bool {
	for i, origin := range filledFrom {
		if origin != i && !slices.Contains(m.table.KeyColumns, i) {
			return false
		}
	}
	return slices.ContainsFunc(filledFrom, func(origin int) bool { return origin >= 0 })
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
	if r.committed == nil {
		r.returned = r.mayReturn
		return nil
	}
	found, equal, err := r.committed.Find(row.Key, row.Cells)
	r.returned = r.returned || r.mayReturn && !equal
	if !found || equal || err != nil {
		return err
	}
	if _, equal, err = r.edited.Find(row.Key, row.Cells); !equal {
		r.replaced = append(r.replaced, table.Replacement(bytes.Clone(row.Key)))
	}
	return err
}

// finishRefill records the rows that a refilling has replaced, and that those may live on under other keys. A copy that
// has yet to take its original's place can't keep such a record, so it is untraced instead.
func (m *modification) finishRefill(r *refilling) error {
	if r == nil || m.changed == 0 {
		return nil
	}
	if r.committed != nil && (r.mayReturn || len(r.replaced) > 0) {
		if err := m.noteTypedRows(r); err != nil {
			return err
		}
	}
	if len(r.replaced) == 0 && !r.returned {
		m.noteDerivedRows(r)
		return nil
	}
	if r.of != m.table.ID {
		m.copying = &copying{to: m.table.Layout, untraced: true}
		return nil
	}
	if r.copiesItself && len(r.replaced) == 0 {
		m.next.Work.Facts = m.next.Work.Facts.WithOwnCopy(m.table.ID)
		return nil
	}
	m.next.Work.Facts = m.next.Work.Facts.WithMark(history.TagRefilled, m.table.ID)
	return m.next.Editor.RecordMoves(m.table.Layout, r.replaced...)
}

// noteDerivedRows records that a statement which is no refill has made rows from the table's own. They are new ones, unless
// they are later renumbered onto the keys of those.
func (m *modification) noteDerivedRows(r *refilling) {
	if r.committed != nil && r.of == m.table.ID && m.selectsRows() && m.namesRead()[table.Fold(m.table.Name)] {
		m.next.Work.Facts = m.next.Work.Facts.WithMark(history.TagDerived, m.table.ID)
	}
}
