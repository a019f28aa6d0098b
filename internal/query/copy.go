package query

import (
	"bytes"
	"context"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/ddl"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/query/syntax"
	"tabletrail/internal/query/write"
)

// A copying is an INSERT ... SELECT that fills a table from another, as a rebuild does. Only while it runs can one see
// which column and which row of the copy is which of the source, so it records that: the copy gets the source's column
// identities and hidden keys, and a row whose key changes on the way is a move. ddl.Succeed does the rest.
type copying struct {
	from *table.Layout
	// to is the copy, with the identities that its columns inherit.
	to *table.Layout
	// query is the statement's own, with each row's key in from as a last column. It is nil if that can't be had.
	query     *sqlite3.Stmt
	keyColumn int
	// keepsKeys says that the copy's rows get the source's hidden keys.
	keepsKeys bool
	// joins says that one row of the source may give several.
	joins bool
	moves []table.KeyChange
}

// planCopy returns the copying that an INSERT is, or nil. sources says which of the query's columns each column gets.
func (m *modification) planCopy(query *sqlite3.Stmt, sources []int) (*copying, error) {
	core := m.onlySelect()
	if core == nil {
		return nil, nil
	}
	c := &copying{from: m.engine.catalog.Table(core.Sources[0].Name), to: m.table.Layout}
	if c.from == nil || c.from == c.to {
		return nil, nil
	}
	committed, err := m.engine.state.committed()
	if err != nil {
		return nil, err
	}
	count, err := m.table.Count()
	if err != nil {
		return nil, err
	}
	filledFrom := origins(query, c.from, sources)
	switch {
	case count == 0 && !committed.Has(c.to.ID):
		if c.to, err = ddl.InheritColumns(c.to, c.from, filledFrom); err != nil {
			return nil, err
		}
	case !c.to.CopyOf(c.from) || committed.Has(c.to.ID) && committed.Has(c.from.ID):
		return nil, nil // rows that are added to a shared table are new rows
	}
	return c, m.traceKeys(c, core, query.ColumnCount(), filledFrom)
}

// traceKeys gives a copying a query that also returns each source row's key, after so many columns, if it needs one.
func (m *modification) traceKeys(c *copying, core *syntax.Core, columns int, filledFrom []int) (err error) {
	if traced := m.withSourceKey(core); traced != "" && c.to.KeyedLike(c.from) && !c.copiesKey(filledFrom) {
		c.joins = len(core.Sources) > 1
		c.keepsKeys = c.to.Keyless() && len(m.Source.OrderBy) == 0 // hidden keys keep a table's order
		c.keyColumn = columns
		c.query, err = m.engine.prepare(traced, m.params)
	}
	return err
}

// copiesKey reports whether the copy has a key whose columns it gets as they are, so that no row can move.
func (c *copying) copiesKey(filledFrom []int) bool {
	return !c.to.Keyless() && slices.EqualFunc(c.to.KeyColumns, c.from.KeyColumns, func(to, from int) bool {
		return filledFrom[to] == from && c.to.Columns[to].Type == c.from.Columns[from].Type
	})
}

// onlySelect returns the statement's SELECT, if it has just one that yields rows of a named table one by one.
func (m *modification) onlySelect() *syntax.Core {
	if m.Source == nil || len(m.Source.Cores) != 1 {
		return nil
	}
	core := m.Source.Cores[0]
	if len(core.Sources) == 0 || core.Sources[0].Name == "" || core.Sources[0].Function || len(core.GroupBy) > 0 {
		return nil
	}
	return core
}

// withSourceKey returns the statement's query with the first table's key as a last column, or nothing if a row of
// the result need not come from one row of that table.
func (m *modification) withSourceKey(core *syntax.Core) string {
	query := m.SourceQuery()
	if core.Distinct || !sqltext.First(query).Is("SELECT") {
		return ""
	}
	results := query[:core.From.From-m.Source.From]
	for t := range sqltext.Scan(results) {
		if t.Is("count", "sum", "total", "avg", "group_concat", "string_agg") {
			return ""
		}
	}
	return results + "\n, " + sqltext.Quote(core.Sources[0].Alias) + "." + scan.KeyColumn + " " + query[len(results):]
}

// origins returns, for each column that is filled, the column of from that it gets as it is, or else -1.
func origins(query *sqlite3.Stmt, from *table.Layout, sources []int) []int {
	found := slices.Repeat([]int{-1}, len(sources))
	for i, n := range sources {
		if n >= 0 && table.Fold(query.ColumnTableName(n)) == table.Fold(from.Name) {
			found[i] = from.Position(query.ColumnOriginName(n))
		}
	}
	return found
}

// traces reports whether the rows of the query end in the source's key.
func (c *copying) traces() bool { return c != nil && c.query != nil }

// insert calls insert for a row of the source, and notes which row of the copy that became.
func (c *copying) insert(t *write.Table, source []value.Value, insert func() (write.Row, error)) (write.Row, error) {
	if !c.traces() {
		return insert()
	}
	key := source[c.keyColumn].Bytes()
	if c.keepsKeys {
		t.HiddenKey = key
	}
	row, err := insert()
	if len(key) > 0 && row.Key != nil && !bytes.Equal(key, row.Key) && !c.keepsKeys {
		c.moves = append(c.moves, table.KeyChange{From: bytes.Clone(key), To: bytes.Clone(row.Key)})
	}
	return row, err
}

// finishCopy records a copying in the transaction's state, once its statement has ended.
func (s *Session) finishCopy(ctx context.Context, c *copying) error {
	if c == nil {
		return nil
	}
	before, err := s.txn.state.Editor.Snapshot(ctx)
	if err != nil {
		return err
	}
	filled, err := before.Table(c.to.Name)
	if err != nil {
		return err
	}
	data, err := before.With(table.Table{Layout: c.to, Rows: filled.Rows})
	if err != nil {
		return err
	}
	if data, err = data.WithMoves(ctx, c.to.Name, c.firstMoves()); err != nil {
		return err
	}
	committed, err := s.txn.state.committed()
	if err != nil {
		return err
	}
	outcome, err := ddl.Succeed(ctx, committed, data, ddl.Outcome{Data: data})
	if err != nil {
		return err
	}
	return s.complete(ctx, outcome)
}

// firstMoves returns the moves, with one for each row of the source: any further row that it gave is a new one.
func (c *copying) firstMoves() []table.KeyChange {
	if !c.joins {
		return c.moves
	}
	seen := map[string]bool{}
	return slices.DeleteFunc(c.moves, func(move table.KeyChange) bool {
		again := seen[string(move.From)]
		seen[string(move.From)] = true
		return again
	})
}

// committed returns the catalog of the branch's head.
func (s *State) committed() (*table.Catalog, error) { return s.Work.Repo.Graph.Catalog(s.Work.Head) }
