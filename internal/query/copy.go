package query

import (
	"bytes"
	"context"
	"errors"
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
//
// Rows are traced if they keep their keys, or come by a plain SELECT of one committed table. Any other copy is marked as
// untraced, so that no merge believes its keys.
type copying struct {
	// from is nil unless the rows come from one table.
	from *table.Layout
	// to is the copy, with the identities that its columns inherit.
	to *table.Layout
	// query is the statement's own, with each row's key in from as a last column. It is nil if that can't be had.
	query     *sqlite3.Stmt
	keyColumn int
	// keepsKeys says that the copy's rows get the source's hidden keys.
	keepsKeys bool
	// isLater says that the copy has rows already.
	isLater bool
	// untraced says that nothing tells which row of the copy is which.
	untraced bool
	// renumbered says that it is no INSERT, but a later statement that gave rows of the copy other keys.
	renumbered bool
	// derived are the copy's new columns that the statement leaves to their default of uuid().
	derived []int
	moves   []table.KeyChange
}

// planCopy returns the copying that an INSERT is, or nil. sources says which of the query's columns each column gets.
func (m *modification) planCopy(query *sqlite3.Stmt, sources []int) (*copying, error) {
	if !m.selectsRows() {
		return nil, nil
	}
	committed, err := m.engine.state.committed()
	if err != nil {
		return nil, err
	}
	if !ddl.IsNewlyMade(committed, m.table.Layout) {
		return nil, nil
	}
	count, err := m.table.Count()
	if err != nil {
		return nil, err
	}
	c := &copying{from: m.copiedTable(query, sources), to: m.table.Layout}
	isFirst := count == 0 && !committed.Has(c.to.ID)
	switch {
	case !isFirst && !m.readsOriginal(committed):
		return nil, nil
	case c.from == nil:
		c.untraced = true
		return c, nil
	}
	filledFrom := origins(query, c.from, sources)
	if isFirst {
		if c.to, err = ddl.InheritColumns(c.to, c.from, filledFrom); err != nil {
			return nil, err
		}
		c.derived = c.newUUIDColumns(sources)
	}
	c.isLater = count > 0
	err = m.traceKeys(c, query.ColumnCount(), filledFrom)
	c.untraced = c.untraced || ddl.IsSecondHand(committed, c.from, c.to)
	return c, err
}

// selectsRows reports whether an INSERT takes its rows from anywhere but its own text.
func (m *modification) selectsRows() bool {
	return m.Source != nil && slices.ContainsFunc(m.Source.Cores, func(core *syntax.Core) bool { return len(core.Sources) > 0 })
}

// copiedTable returns the table whose rows the statement's one SELECT copies, or nil. Of several that are joined, that is
// the one from which the copy gets its key, or else its first column.
func (m *modification) copiedTable(query *sqlite3.Stmt, sources []int) *table.Layout {
	if len(m.Source.Cores) != 1 {
		return nil
	}
	joined := m.Source.Cores[0].Sources
	name := joined[0].Name
	if len(joined) > 1 {
		first := sources[slices.Concat(m.table.KeyColumns, []int{0})[0]]
		if first < 0 {
			return nil
		}
		name = query.ColumnTableName(first)
	}
	isNamed := func(s *syntax.Source) bool { return !s.Function && syntax.SameName(s.Name, name) }
	if l := m.engine.catalog.Table(name); l != m.table.Layout && slices.ContainsFunc(joined, isNamed) {
		return l
	}
	return nil
}

// readsOriginal reports whether the statement may read the table of which its own is a copy, or is to take the place.
func (m *modification) readsOriginal(committed *table.Catalog) bool {
	return !slices.ContainsFunc(committed.Tables, m.table.CopyOf) || len(m.relativesRead()) > 0
}

// relativesRead returns the other tables that the statement may read, and whose columns its own table shares.
func (m *modification) relativesRead() []*table.Layout {
	read := m.namesRead()
	return slices.DeleteFunc(slices.Clone(m.engine.catalog.Tables), func(l *table.Layout) bool {
		return l.ID == m.table.ID || !read[table.Fold(l.Name)] || !m.table.CopyOf(l)
	})
}

// namesRead returns the folded names of the tables that the statement may read.
func (m *modification) namesRead() map[string]bool {
	return namedIn(m.engine.catalog, m.SourceQuery(), map[string]bool{})
}

// traceKeys gives a copying a query that also returns each source row's key, after so many columns, if it needs one.
// If no query would tell which row is which, the copying is untraced.
func (m *modification) traceKeys(c *copying, columns int, filledFrom []int) (err error) {
	if c.copiesKey(filledFrom) && m.readsOnce(c.from) {
		return nil
	}
	traced := m.withSourceKey()
	if c.untraced = traced == "" || !c.to.KeyedLike(c.from); c.untraced {
		return nil
	}
	// Hidden keys keep a table's order.
	c.keepsKeys = c.to.Keyless() && len(m.Source.OrderBy) == 0 && !c.isLater
	c.keyColumn = columns
	c.query, err = m.engine.prepare(traced, m.params)
	return err
}

// copiesKey reports whether every row keeps the values by which a merge will find it. They are the columns of the source's
// key, and those of the copy's that the source has.
func (c *copying) copiesKey(filledFrom []int) bool {
	sources := table.MatchColumns(c.from, c.to)
	for i, source := range sources {
		isKey := c.to.InKey(i) || source >= 0 && c.from.InKey(source)
		if isKey && filledFrom[i] != source {
			return false
		}
	}
	return !c.to.Keyless() || !c.from.Keyless()
}

// readsOnce reports whether the statement's query names a table just once, and no view, which might read it again.
func (m *modification) readsOnce(l *table.Layout) bool {
	tokens := append(sqltext.Tokens(m.SourceQuery()), sqltext.Token{})
	times := 0
	for i, t := range tokens[:len(tokens)-1] {
		if m.engine.catalog.View(t.Unquoted()).Name != "" {
			return false
		}
		if syntax.SameName(t.Unquoted(), l.Name) && !tokens[i+1].Is(".") {
			times++
		}
	}
	return times == 1
}

// withSourceKey returns the statement's query with its table's key as a last column, or nothing unless each row of the
// result comes from one row of one table.
func (m *modification) withSourceKey() string {
	query := m.SourceQuery()
	core := m.Source.Cores[0]
	if len(core.Sources) > 1 || core.Distinct || len(core.GroupBy) > 0 || !sqltext.First(query).Is("SELECT") {
		return ""
	}
	aggregates := false
	findAggregates := syntax.Visitor{Expr: func(e *syntax.Expr, scope *syntax.Scope) {
		isCall := e.Kind == syntax.Function && scope == nil && (e.Call == nil || !e.Call.Over)
		aggregates = aggregates || isCall && isOneOf(e.Name(), "count", "sum", "total", "avg", "group_concat", "string_agg")
	}}
	for _, result := range core.Results {
		if result.Expr != nil {
			findAggregates.WalkExpr(result.Expr, nil)
		}
	}
	if aggregates {
		return ""
	}
	results := query[:core.From.From-m.Source.From]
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
	untraced, err := c.losesTrack(before, filled)
	switch {
	case err != nil:
	case untraced:
		c.moves = nil
		c.to, err = ddl.WithRekeyed(c.to, table.UntracedID())
	case c.renumbered, len(c.moves) > 0 && !c.to.Keyless(): // its moves are lost unless it takes the source's place before the commit
		c.to, err = ddl.WithRekeyed(c.to, table.NewID())
	}
	if err != nil {
		return err
	}
	data, err := before.With(table.Table{Layout: c.to, Rows: filled.Rows})
	if err != nil {
		return err
	}
	if data, err = data.WithMoves(ctx, c.to.Name, c.moves); err != nil {
		return err
	}
	outcome, err := s.succeed(ctx, data, ddl.Outcome{Data: data})
	if err != nil {
		return err
	}
	return s.complete(ctx, outcome)
}

// noteRenumberedCopy gives a new Rekeyed to an uncommitted copy in which a statement has moved rows. Those moves are lost
// unless the copy takes its source's place before the commit.
func (s *Session) noteRenumberedCopy(ctx context.Context, name string) error {
	l := s.txn.state.Editor.Catalog().Table(name)
	if l == nil || l.Rekeyed != "" || l.Keyless() || !ddl.WasFilled(l) {
		return nil
	}
	committed, err := s.txn.state.committed()
	if err != nil || committed.Has(l.ID) {
		return err
	}
	root, err := s.txn.state.Editor.Moves(ctx)
	if err != nil {
		return err
	}
	moved, err := s.txn.state.Editor.Env().MovedSpaces(root)
	if !slices.Contains(moved, l.KeySpace()) || err != nil {
		return err
	}
	return s.finishCopy(ctx, &copying{to: l, renumbered: true})
}

// losesTrack reports whether nothing says for certain which row of the copy is which. The moves of several statements
// all start from the source's keys, so they can't be recorded one after another, unless they lead to new hidden keys.
func (c *copying) losesTrack(data table.Snapshot, filled table.Table) (bool, error) {
	switch {
	case c.untraced, c.renumbered:
		return c.untraced, nil
	case c.isLater && c.to.Keyless():
		return c.repeatsRows(data, filled)
	}
	moved, err := data.Env.MovedSpaces(data.Moves)
	return c.isLater && len(c.moves) > 0 || slices.Contains(moved, c.to.KeySpace()), err
}

// repeatsRows is for a copy without a key. It reports whether an earlier statement has copied any of this one's rows too.
func (c *copying) repeatsRows(data table.Snapshot, filled table.Table) (bool, error) {
	earlier := data.Env.OpenMoves(data.Moves, c.to.KeySpace())
	for _, change := range c.moves {
		_, kept, errKept := filled.Rows.Get(change.From)
		_, moved, errMoved := earlier.Get(change.From)
		if err := errors.Join(errKept, errMoved); kept || moved || err != nil {
			return true, err
		}
	}
	return false, nil
}

// succeed completes the outcome of a statement that found the tables as in before, and may have replaced one by its copy.
func (s *Session) succeed(ctx context.Context, before table.Snapshot, outcome ddl.Outcome) (ddl.Outcome, error) {
	committed, err := s.txn.state.committed()
	if err != nil {
		return outcome, err
	}
	if outcome, err = ddl.Succeed(ctx, committed, before, outcome); err != nil {
		return outcome, err
	}
	if outcome.Data, err = ddl.MarkStrangers(committed, before.Catalog, outcome.Data); err != nil {
		return outcome, err
	}
	if outcome, err = ddl.AdoptNamesakes(ctx, committed, outcome); err != nil {
		return outcome, err
	}
	state := s.txn.state
	if state.originals, err = state.originals.With(committed, before); err != nil {
		return outcome, err
	}
	work := state.Work
	outcome.Data, err = ddl.Retrace(committed, state.originals, outcome.Data, func() (table.Snapshot, error) { return work.Repo.Graph.Snapshot(ctx, work.Head) })
	return outcome, err
}

// committed returns the catalog of the branch's head.
func (s *State) committed() (*table.Catalog, error) { return s.Work.Repo.Graph.Catalog(s.Work.Head) }
