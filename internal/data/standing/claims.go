package standing

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A claim gives a standing to some rows of a backlog. They are read only if a commit of it is asked about.
type claim struct {
	standing Standing
	// isSole says that the backlog is one commit, which therefore wrote them.
	isSole bool
	load   func(context.Context) (places, error)
	loaded places
	// The rows go by the names and keys that they have in by. The backlog's work may have had others for them.
	by      *history.Commit
	work    []*history.Commit
	catalog *table.Catalog
	ties    *moves.Ties
	// intake is nil unless a review has decided about the rows.
	intake *intake
}

// places are rows, and whole tables or views, by their record.RowPlace. Each has the names of the cells that are meant,
// or the empty name for all. A record.TablePlace is a definition alone, with the names of the columns that are meant.
type places map[string][]string

func (p places) add(place []byte, column string) {
	p[string(place)] = append(p[string(place)], table.Fold(column))
}

// has reports whether a row is among them: any of some cells or, if none is named, any at all.
func (p places) has(name string, key []byte, columns []string) bool {
	meant := slices.Concat(p[string(record.RowPlace(name, nil))], p[string(record.RowPlace(name, key))])
	isMeant := func(column string) bool { return slices.Contains(meant, table.Fold(column)) }
	return len(meant) > 0 && (len(columns) == 0 || isMeant("") || slices.ContainsFunc(columns, isMeant))
}

// definitions returns what is meant of the definition of a table or view.
func (p places) definitions(name string) []string { return p[string(record.TablePlace(name))] }

func (c *claim) read(ctx context.Context, g *history.Graph) (err error) {
	if c.loaded != nil {
		return nil
	}
	if c.catalog, err = g.Catalog(c.by); err != nil {
		return err
	}
	c.ties = moves.TiesOf(g, c.work)
	if c.loaded, err = c.load(ctx); c.loaded == nil && err == nil {
		c.loaded = places{}
	}
	return err
}

// A claimed is a claim's places in one table, to be asked about in the terms of another version of that.
type claimed struct {
	places places
	// name and columns are what the claim calls the table, and each of that version's columns.
	name    string
	columns []string
	// chain returns all the keys that the row of one has had in the claim's work.
	chain func(key []byte) ([][]byte, error)
	// missed is intake.missedOf for the commit that is asked about. It may be nil.
	missed func(key []byte) ([]int, bool, error)
}

// in is for a claim that has been read, and a table as one of its commits has it.
func (c *claim) in(ctx context.Context, made *history.Commit, l *table.Layout) (t claimed) {
	own := cmp.Or(history.RefTo(l).In(c.catalog), l)
	t = claimed{places: c.loaded, name: own.Name}
	for i, at := range table.MatchColumns(own, l) {
		column := l.Columns[i]
		if at >= 0 {
			column = own.Columns[at]
		}
		t.columns = append(t.columns, column.Name)
	}
	t.chain = func(key []byte) ([][]byte, error) { return c.ties.Chain(ctx, l, key) }
	if c.intake != nil {
		t.missed = func(key []byte) ([]int, bool, error) { return c.intake.missedOf(ctx, made, l, key) }
	}
	return t
}

// has is lists, without what the review brought into the tables all the same.
func (t claimed) has(key []byte, columns []int) (bool, error) {
	if listed, err := t.lists(key, columns); !listed || t.missed == nil || err != nil {
		return listed, err
	}
	missed, known, err := t.missed(key)
	if !known || err != nil {
		return err == nil, err
	}
	missed = slices.DeleteFunc(slices.Clone(missed), func(i int) bool { return len(columns) > 0 && !slices.Contains(columns, i) })
	if len(missed) == 0 {
		return false, nil
	}
	return t.lists(key, missed)
}

// lists reports whether a row is claimed under any of its keys: in any of some cells or, if none is given, at all.
func (t claimed) lists(key []byte, columns []int) (bool, error) {
	names := rowops.Pick(t.columns, columns)
	if t.places.has(t.name, key, names) {
		return true, nil
	}
	chain, err := t.chain(key)
	return slices.ContainsFunc(chain, func(key []byte) bool { return t.places.has(t.name, key, names) }), err
}

// hasChange reports whether any cell that a change writes is claimed. One that adds or deletes the row writes them all.
func (t claimed) hasChange(l *table.Layout, change tree.Change) (bool, error) {
	if some, err := t.lists(change.Key, nil); !some {
		return false, err
	}
	was, now, err := rowops.NewChangeReader(l).Read(change, nil)
	if err != nil {
		return false, err
	}
	if was == nil || now == nil {
		return t.has(change.Key, nil)
	}
	var written []int
	for i := range l.Columns {
		if rowops.Wrote(was, now, i) {
			written = append(written, i)
		}
	}
	return t.has(change.Key, written)
}

// changesOf returns what people see a commit change from its first parent.
func changesOf(ctx context.Context, g *history.Graph, c *history.Commit) (delta table.Delta, err error) {
	var parent *history.Commit
	if len(c.Parents) > 0 {
		if parent, err = g.Load(c.Parents[0]); err != nil {
			return delta, err
		}
	}
	if delta, err = g.Delta(ctx, parent, c); err != nil {
		return delta, err
	}
	tablesOf := func(c *history.Commit) func() (table.Snapshot, error) {
		return func() (table.Snapshot, error) { return g.Snapshot(ctx, c) }
	}
	delta.Tables, err = delta.AsSeen(ctx, tablesOf(parent), tablesOf(c))
	return delta, err
}

// bearsOn reports whether a commit changed any of the claim's rows, in a cell that is meant.
func (c *claim) bearsOn(ctx context.Context, g *history.Graph, made *history.Commit) (bool, error) {
	if c.isSole || len(made.Parents) != 1 {
		return c.isSole, nil
	}
	if err := c.read(ctx, g); len(c.loaded) == 0 || err != nil {
		return false, err
	}
	diff, err := changesOf(ctx, g, made)
	if err != nil {
		return false, err
	}
	for _, t := range diff.Tables {
		if has, err := c.hasAnyOf(ctx, made, t); has || err != nil {
			return has, err
		}
	}
	isMeant := func(view string) bool { return c.loaded.has(view, nil, nil) || c.loaded.definitions(view) != nil }
	return slices.ContainsFunc(diff.ChangedViews(), isMeant), nil
}

func (c *claim) hasAnyOf(ctx context.Context, made *history.Commit, t table.TableDelta) (bool, error) {
	rows := c.in(ctx, made, t.Layout())
	isRedefined := func(column string) bool { return redefines(t, column) }
	if c.loaded.has(rows.name, nil, nil) || slices.ContainsFunc(c.loaded.definitions(rows.name), isRedefined) {
		return true, nil
	}
	for change, err := range t.Rows {
		has := false
		if err == nil {
			has, err = rows.hasChange(t.Layout(), change)
		}
		if has || err != nil {
			return has, err
		}
	}
	return false, nil
}

// redefines reports whether a change adds, drops or alters a column or, for the empty name, makes or drops the table.
// For a trait, it reports whether the change makes that.
func redefines(t table.TableDelta, column string) bool {
	if strings.HasPrefix(column, traitMark) {
		return slices.Contains(newTraits(t.From, t.To), column)
	}
	if comesOrGoes := t.From == nil || t.To == nil; comesOrGoes || column == "" {
		return comesOrGoes && column == ""
	}
	was, now := t.From.Position(column), t.To.Position(column)
	if was < 0 || now < 0 {
		return was >= 0 || now >= 0
	}
	a, b := t.From.Columns[was], t.To.Columns[now]
	return a.Type != b.Type || a.NotNull != b.NotNull || a.Default != b.Default
}

// mostPlaces is how many of one table's held rows are told apart. If there are more, the whole table counts.
const mostPlaces = 100_000

// heldBy returns what the first commit of a split puts back.
func heldBy(ctx context.Context, g *history.Graph, first *history.Commit) (places, error) {
	diff, err := changesOf(ctx, g, first)
	if err != nil {
		return nil, err
	}
	held := places{}
	for _, view := range diff.ChangedViews() {
		held.add(record.RowPlace(view, nil), "")
	}
	for _, t := range diff.Tables {
		if err := held.addTable(t); err != nil {
			return nil, err
		}
	}
	return held, nil
}

func (p places) addTable(t table.TableDelta) error {
	name := t.Layout().Name
	if !table.SameSchema(t.From, t.To) {
		p.add(record.RowPlace(name, nil), "")
		return nil
	}
	rows := 0
	for change, err := range t.Rows {
		if rows++; rows > mostPlaces || err != nil {
			p.add(record.RowPlace(name, nil), "")
			return err
		}
		p.add(record.RowPlace(name, change.Key), "")
	}
	return nil
}
