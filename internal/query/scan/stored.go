package scan

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/storage/tree"
)

// Register shows a table of the registry's editor to conn.
func (r *Registry) Register(conn *sqlite3.Conn, l *table.Layout) error {
	return register(conn, l.Name, l.Columns, nil, 0, &stored{Layout: l, registry: r})
}

// stored is the virtual table for one of the database's own.
type stored struct {
	*table.Layout
	registry *Registry
	plans    plans
	// summary is nil for the table as it is.
	summary *Summary
}

// entries returns the entries of the table's path number n.
func (t *stored) entries(n int) (*tree.Editor, error) {
	rows, err := t.registry.table(t.Name)
	if err != nil {
		return nil, err
	}
	if n > 0 {
		t.registry.OnIndex(t.Layout, t.Paths[n])
	}
	return rows.Entries(t.registry.ctx, t.Paths[n])
}

// Size estimates the number of a table's rows.
func (r *Registry) Size(l *table.Layout) (int64, error) {
	if r.Lazy != nil {
		return r.Lazy.Size(r.ctx, l)
	}
	rows, err := (&stored{Layout: l, registry: r}).entries(0)
	if err != nil {
		return 0, err
	}
	flushed, waiting := rows.Stored()
	count, err := flushed.Count()
	return count + int64(waiting), err
}

// Count returns the number of rows in a table, and reads none.
func (r *Registry) Count(name string) (int64, error) {
	rows, err := r.table(name)
	if err != nil {
		return 0, r.fail(err)
	}
	count, err := rows.Count()
	return count, r.fail(err)
}

func (t *stored) Open() (sqlite3.VTabCursor, error) { return &cursor{table: t}, nil }

// A cursor walks a range, or hands over to a hash table or to reading ahead where those are faster.
type cursor struct {
	noRowID
	table      *stored
	plan       *plan
	predicates []predicate
	kept       []byte // the operands' bytes
	lists      lists
	toVisit    entryRange

	walked  *table.Path // the path that walk and reader are for
	walk    *tree.Cursor
	reader  *reader
	visited int

	matches matches
	ahead   readAhead
	done    bool
}

func (c *cursor) Filter(number int, _ string, args ...sqlite3.Value) error {
	c.stopAhead()
	if p := c.table.plans.list[number]; p != c.plan {
		c.plan = p
		c.walked = nil
	}
	c.predicates, c.kept = bindAll(c.predicates[:0], c.kept[:0], c.plan.terms, args)
	var err error
	if c.lists, err = bindLists(c.predicates, args); err == nil {
		err = c.start()
	}
	return c.goOn(err)
}

// goOn tries the next combinations of the IN lists' values, until one has a row or none is left.
func (c *cursor) goOn(err error) error {
	for err == nil && c.done && c.lists != nil {
		c.stopAhead()
		if !c.lists.advance() {
			break
		}
		err = c.start()
	}
	return c.table.registry.fail(err)
}

// bindAll gives terms their operands, which it copies to kept.
func bindAll(predicates []predicate, kept []byte, terms []term, args []sqlite3.Value) ([]predicate, []byte) {
	for i, term := range terms {
		t := predicate{term: term}
		if !term.many {
			t = term.bind(args[i])
		}
		t.operand, kept = t.operand.KeptIn(kept)
		predicates = append(predicates, t)
	}
	return predicates, kept
}

func (c *cursor) start() error {
	c.toVisit.narrow(c.table.Layout, c.plan, c.predicates)
	c.done = c.toVisit.empty
	c.visited = 0
	c.matches.join = nil
	if c.done {
		return nil
	}
	if err := c.openRange(); err != nil {
		return err
	}
	c.walk.Within(c.toVisit.prefix).Between(c.toVisit.from, c.toVisit.to)
	if c.plan.ordered && slices.ContainsFunc(c.predicates[:c.plan.fixed], func(t predicate) bool { return t.unsure }) {
		return c.startSorted()
	}
	if c.toVisit.whole() && !c.plan.ordered && c.lists == nil {
		join, err := c.table.registry.joinFor(joinID{plan: c.plan}, c.plan.terms, c.hashRows)
		if err != nil {
			return err
		}
		if join != nil {
			c.matches.find(join, c.predicates)
			return c.nextMatch()
		}
	}
	if c.toVisit.single {
		if cells, ok := c.table.registry.fetched(c.table.Layout, c.toVisit.prefix); ok {
			c.reader.built = append(c.reader.built[:0], cells...)
			ok, err := c.reader.turn(c.toVisit.prefix, c.reader.built, c.toVisit.predicates)
			c.done = !ok
			return err
		}
	}
	if c.plan.reverse {
		return c.settle(c.walk.SeekBefore(c.toVisit.end()))
	}
	return c.settle(c.walk.Seek(c.toVisit.from))
}

// open makes the cursors for the range's path.
func (c *cursor) open() error {
	rows, err := c.table.entries(0)
	if err != nil {
		return err
	}
	if c.plan.path > 0 && c.walk == nil && !c.plan.ordered && c.lists == nil {
		if err := c.avoidWideIndex(rows); err != nil {
			return err
		}
	}
	entries, err := c.table.entries(slices.Index(c.table.Paths, c.toVisit.path))
	if err != nil {
		return err
	}
	c.walked = c.toVisit.path
	c.walk = entries.Cursor()
	c.reader = c.table.newReader()
	if !c.toVisit.path.Primary() && c.table.needsRows(c.plan) {
		c.reader.rows = rows.Cursor()
	}
	return nil
}

// avoidWideIndex turns to the table itself if the range of an index would have every leaf read many times over.
func (c *cursor) avoidWideIndex(rows *tree.Editor) error {
	const leastRows, leastShare = 10_000, 20
	table, _ := rows.Stored()
	count, err := table.Count()
	// With all of an index's columns fixed, its entries are in the table's order.
	if err != nil || count < leastRows || c.plan.fixed == len(c.toVisit.path.Columns) || !c.table.needsRows(c.plan) {
		return err
	}
	entries, err := c.table.entries(c.plan.path)
	if err != nil {
		return err
	}
	index, _ := entries.Stored()
	from, to, err := c.toVisit.ranks(index)
	if err == nil && to-from > count/leastShare {
		c.toVisit.narrow(c.table.Layout, &plan{}, c.predicates)
	}
	return err
}

// settle moves on from where the walk stands to the first row that passes.
func (c *cursor) settle(on bool) error {
	for ; on && c.toVisit.holds(c.walk.Key()); on = c.step() {
		if err := c.table.registry.visit(); err != nil {
			return err
		}
		c.visited++
		if c.visited == aheadAfter {
			return c.startAhead()
		}
		if ok, err := c.reader.load(&c.toVisit, c.walk); ok || err != nil {
			return err
		}
	}
	c.done = true
	return c.walk.Err()
}

func (c *cursor) step() bool {
	switch {
	case c.toVisit.single:
		return false
	case c.plan.reverse:
		return c.walk.Prev()
	default:
		return c.walk.Next()
	}
}

func (c *cursor) Next() (err error) {
	switch {
	case c.ahead != nil:
		c.done, err = c.ahead.next()
	case c.matches.join != nil:
		err = c.nextMatch()
	default:
		err = c.settle(c.step())
	}
	return c.goOn(err)
}

// hashRows adds every row to a hash table.
func (c *cursor) hashRows(join *hashJoin) error {
	rows, err := c.table.entries(0)
	if err != nil {
		return err
	}
	walk := rows.Cursor()
	row := c.table.NewRow()
	for err == nil && walk.Next() {
		if err = row.Reset(walk.Key(), walk.Value()); err == nil {
			err = join.add(c.table.registry.ctx, row.Column, walk.Key(), walk.Value())
		}
	}
	if err != nil {
		return err
	}
	return walk.Err()
}

func (c *cursor) nextMatch() error {
	for {
		key, cells, err := c.matches.next()
		if c.done = key == nil; c.done {
			return err
		}
		if ok, err := c.reader.turn(key, cells, c.predicates); ok || err != nil {
			return err
		}
	}
}

func (c *cursor) EOF() bool { return c.done }

func (c *cursor) Column(ctx sqlite3.Context, i int) error {
	if c.ahead != nil {
		lite.Return(ctx, c.ahead.column(i))
	} else {
		lite.Return(ctx, c.reader.column(i))
	}
	return nil
}

func (c *cursor) Close() error {
	c.stopAhead()
	return nil
}
