package split

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A Row is a row or a definition that waits for review.
type Row struct {
	// Name is that of the table or view.
	Name string
	// Table and Key name a row, and Values are what waits, or nil if that is its deletion. For a definition all are nil.
	Table  *table.Layout
	Key    []byte
	Values []value.Value
	// Held and Shared are what waits and what the shared branch has: a row as a JSON object, a definition as SQL, or nothing.
	Held, Shared   string
	Author, Reason string
	// Coauthors wrote others of the cells that wait, before Author wrote to the row.
	Coauthors []string
}

// Authors returns everyone whose work waits in the row.
func (r Row) Authors() []string { return append([]string{r.Author}, r.Coauthors...) }

// Count returns how many rows and definitions wait on a review branch. untried and below are as for [Rows].
func Count(ctx context.Context, g *history.Graph, shared, review *history.Commit, untried bool, below ...*history.Commit) (int, error) {
	if review.WaitsForReview() {
		return review.Holding().Rows, nil
	}
	start := startOnce(ctx, g, shared)
	input, err := inputFor(ctx, g, start, shared, review, below...)
	if err != nil {
		return 0, err
	}
	change, err := input.Changes(ctx, g)
	if err != nil {
		return 0, err
	}
	rows, err := countChanges(ctx, change)
	if untried || err != nil {
		return rows, err
	}
	level, err := countLevelRows(ctx, g, start, input, change)
	return rows + level, err
}

// Changes returns what a review branch changes, as a review of it sees that. A decision that waits is a change, though
// it may leave a value as it was: its old row has cells that are rowops.Unknown. below is as for [Rows].
func Changes(ctx context.Context, g *history.Graph, shared, review *history.Commit, below ...*history.Commit) (table.Delta, error) {
	input, err := inputFor(ctx, g, startOnce(ctx, g, shared), shared, review, below...)
	if err != nil {
		return table.Delta{}, err
	}
	return input.Changes(ctx, g)
}

// A starter returns a merger that starts from the shared head. All that it returns share what they read of history.
type starter func() (*merge.Merger, error)

func startOnce(ctx context.Context, g *history.Graph, shared *history.Commit) starter {
	first := sync.OnceValues(func() (*merge.Merger, error) { return merge.Start(ctx, g, shared) })
	return func() (*merge.Merger, error) {
		m, err := first()
		if err != nil {
			return nil, err
		}
		return m.Fork(), nil
	}
}

// inputFor returns what a review takes in for a branch, after those below it. It seldom has to build the shared head's tables.
func inputFor(ctx context.Context, g *history.Graph, start starter, shared, review *history.Commit, below ...*history.Commit) (input merge.Input, err error) {
	landed := g.Ancestry(append(slices.Clip(below), shared)...)
	input.Theirs.Commit = review
	if input.Bases, err = landed.Bases(review); err != nil {
		return input, err
	}
	if input.Brought, err = landed.Missing(review); err != nil {
		return input, err
	}
	onlyHeld := len(input.Brought) == 1 && review.WaitsForReview() && review.Holding().Unknown.IsZero()
	if len(input.Bases) == 1 && (onlyHeld || !dispute.Possible(input.Brought)) {
		input.Base.Commit = input.Bases[0]
		return input, nil
	}
	m, err := start()
	if err != nil {
		return input, err
	}
	m.Guard()
	for _, head := range below {
		m.Pass(head, "")
	}
	return m.InputFor(ctx, review)
}

// A listing reads one review branch.
type listing struct {
	graph        *history.Graph
	main, review *history.Commit
	below        []*history.Commit
	shared       table.Snapshot
	change       table.Delta
	// virtualBase says that the change is from no commit's tables, so that parts of its base may be unknown.
	virtualBase bool
	// sharedChange leads from its base to the shared head. It is read only to find a row that has left its key there.
	sharedChange func() (table.Delta, error)
	// reasons are by record.RowPlace, and otherwise is for what they lack.
	reasons   tree.Tree
	otherwise string
	// work are the commits that people made.
	work []*history.Commit
	// decided has what each merge among those has decided about, once that has been read.
	decided map[chunk.Hash][]bases.Doubt
}

// UntriedReason says of a branch why it waits, if that is for Outcome.Untried.
const UntriedReason = "was set aside unmerged, since merging it failed, took too long, crashed a laptop or took all its memory"

var errEnough = errors.New("no more rows are wanted")

// Rows yields what waits on a review branch, in order of table and key. If a name is given, it yields only what is in
// that table. The branch may hold a whole backlog, which is merged on trial unless it is untried. main is
// as for [rules.Rules.WithNamesAt]. below are the heads of other branches that it contains, whose rows are left to those.
func Rows(ctx context.Context, g *history.Graph, main, shared, review *history.Commit, untried bool, name string, below ...*history.Commit) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		l := &listing{graph: g, main: main, review: review, below: below, decided: map[chunk.Hash][]bases.Doubt{}}
		err := l.open(ctx, shared, untried)
		if err == nil {
			err = l.each(ctx, name, func(row Row) error {
				if !yield(row, nil) {
					return errEnough
				}
				return ctx.Err()
			})
		}
		if err != nil && !errors.Is(err, errEnough) {
			yield(Row{}, err)
		}
	}
}

func (l *listing) open(ctx context.Context, shared *history.Commit, untried bool) (err error) {
	if l.shared, err = l.graph.Snapshot(ctx, shared); err != nil {
		return err
	}
	start := startOnce(ctx, l.graph, shared)
	input, err := inputFor(ctx, l.graph, start, shared, l.review, l.below...)
	if err != nil {
		return err
	}
	if l.change, err = input.Changes(ctx, l.graph); err != nil {
		return err
	}
	l.virtualBase = input.Base.Data != nil
	if l.work, err = l.graph.WorkIn(input.Brought); err != nil {
		return err
	}
	base := append(input.Bases, shared)[0]
	l.sharedChange = sync.OnceValues(func() (table.Delta, error) { return l.graph.Delta(ctx, base, shared) })
	switch {
	case l.review.WaitsForReview():
		l.reasons = l.graph.Env.Trees.Open(l.review.Holding().Reasons)
		l.otherwise = "it goes with other changes that wait"
	case untried:
		l.reasons = rowops.EmptyTree(l.graph.Env)
		l.otherwise = "its sync " + UntriedReason
	default:
		l.reasons, err = l.reasonsOfWhole(ctx, start)
		l.otherwise = "it waits with the rest of its sync"
	}
	if err != nil {
		return err
	}
	return l.addLevelRows(ctx)
}

// reasonsOfWhole is for a branch that holds a whole backlog, and so doesn't say why. That is worked out as for a split.
func (l *listing) reasonsOfWhole(ctx context.Context, start starter) (none tree.Tree, err error) {
	m, err := start()
	if err != nil {
		return none, err
	}
	s := &Splitter{Graph: l.graph}
	if s.Rules, err = rules.Of(l.shared); err != nil {
		return none, err
	}
	if s.Rules, err = s.Rules.WithNamesAt(ctx, l.graph, l.main); err != nil {
		return none, err
	}
	if err := s.Await(l.review); err != nil {
		return none, err
	}
	b, err := s.open(ctx, m, l.review)
	if err != nil {
		return none, err
	}
	if err := cmp.Or(s.applyRules(ctx, b), b.held.holdConflicts(ctx, b.clashes)); err != nil {
		return none, err
	}
	return b.held.saveReasons(ctx, l.graph.Env)
}

func (l *listing) each(ctx context.Context, only string, emit func(Row) error) error {
	wanted := func(name string) bool { return only == "" || table.Fold(name) == table.Fold(only) }
	for _, t := range l.change.Tables {
		shared := history.RefTo(t.Layout()).In(l.shared.Catalog)
		if !wanted(t.Layout().Name) && (shared == nil || !wanted(shared.Name)) {
			continue
		}
		if err := l.eachIn(ctx, t, shared, emit); err != nil {
			return err
		}
	}
	for _, name := range l.change.ChangedViews() {
		if !wanted(name) {
			continue
		}
		authors, err := l.authorsIn(ctx, name, nil)
		if err != nil {
			return err
		}
		row := Row{Name: name, Held: l.change.To.View(name).SQL, Shared: l.shared.Catalog.View(name).SQL, Author: authors.of(nil)}
		if err := l.emitWithReason(row, emit); err != nil {
			return err
		}
	}
	return nil
}

// eachIn lists one table, which the shared branch has in another layout, or not at all.
func (l *listing) eachIn(ctx context.Context, t table.TableDelta, shared *table.Layout, emit func(Row) error) error {
	layout := t.Layout()
	authors, err := l.authorsOfChanges(ctx, t)
	if err != nil {
		return err
	}
	if !table.SameSchema(t.From, t.To) {
		row := Row{Name: layout.Name, Held: definitionOf(t.To), Shared: definitionOf(shared), Author: authors.of(nil)}
		if err := l.emitWithReason(row, emit); err != nil {
			return err
		}
	}
	sharedRow := l.sharedRows(layout, shared)
	for change, err := range t.Rows {
		if err != nil {
			return err
		}
		row := Row{Name: layout.Name, Table: layout, Key: change.Key, Author: authors.of(change.Key)}
		if row.Values, err = rowops.Decode(layout, change.Key, change.New); err != nil {
			return err
		}
		if row.Coauthors, err = authors.beside(row, change); err != nil {
			return err
		}
		row.Held = string(rowops.RowAsJSON(layout, row.Values))
		if row.Shared, err = sharedRow(change); err != nil {
			return err
		}
		// A hidden key would tell nobody which row was deleted, and finds no row in a table that has a key by now.
		if row.Held == "" && layout.Keyless() && (row.Shared == "" || !shared.Keyless()) {
			old, _ := rowops.Decode(layout, change.Key, change.Old) // a damaged row shows as nothing
			row.Shared = string(rowops.RowAsJSON(layout, old))
		}
		if err := l.emitWithReason(row, emit); err != nil {
			return err
		}
	}
	return nil
}

func definitionOf(l *table.Layout) string {
	if l == nil {
		return ""
	}
	return "CREATE TABLE " + schemaops.DescribeTable(l)
}

// sharedRows returns a function that gives the shared branch's version of a changed row, as JSON. It may have moved there.
func (l *listing) sharedRows(own, shared *table.Layout) func(tree.Change) (string, error) {
	if shared == nil {
		return func(tree.Change) (string, error) { return "", nil }
	}
	to := table.NewLenientConverter(own, shared)
	rows := l.shared.At(l.shared.Catalog.Position(shared.Name)).Rows.Edit().Finder()
	moved := sync.OnceValues(func() (map[string][]byte, error) { return l.movedOnShared(shared) })
	return func(change tree.Change) (string, error) {
		key := keyIn(to, change.Key, change.Old, change.New)
		cells, found, err := rows.Get(key)
		if change.Old != nil && (!found || !table.SameID(change.Old, cells)) && err == nil {
			went, errMoved := moved()
			if other := went[string(key)]; other != nil {
				key = other
			}
			cells, found, err = rows.Get(key)
			err = cmp.Or(errMoved, err)
		}
		if !found || err != nil {
			return "", err
		}
		values, err := rowops.Decode(shared, key, append([]byte{}, cells...))
		return string(rowops.RowAsJSON(shared, values)), err
	}
}

// movedOnShared returns the keys that the shared branch has given to rows of one of its tables, by those that they had.
func (l *listing) movedOnShared(shared *table.Layout) (map[string][]byte, error) {
	change, err := l.sharedChange()
	at := slices.IndexFunc(change.Tables, func(t table.TableDelta) bool { return table.SameSchema(t.To, shared) })
	if at < 0 || err != nil {
		return nil, err
	}
	moves, err := table.KeyChangesIn(change.Tables[at].Rows)
	return destinations(moves), err
}

// destinations returns the keys to which rows have moved, by those that they had.
func destinations(moves []table.KeyChange) map[string][]byte {
	went := map[string][]byte{}
	for _, move := range moves {
		if !move.Replaced {
			went[string(move.From)] = move.To
		}
	}
	return went
}

func (l *listing) emitWithReason(row Row, emit func(Row) error) error {
	own, _, err := l.reasons.Get(record.RowPlace(row.Name, row.Key))
	if err != nil {
		return err
	}
	whole, _, err := l.reasons.Get(record.RowPlace(row.Name, nil))
	if err != nil {
		return err
	}
	row.Reason = cmp.Or(string(own), string(whole), l.otherwise)
	return emit(row)
}
