package scan

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
)

// A Source is a table, or a table-valued function, whose rows a Go function yields.
type Source struct {
	// Columns of the zero Type hold values of any class.
	Columns []table.Column
	// Arguments and Searchable are the columns whose wanted values Rows is given. The others' are NULL.
	Arguments, Searchable []int
	Rows                  func(ctx context.Context, given []value.Value) iter.Seq2[Row, error]
}

// A Row is a row of a Source.
type Row struct {
	// Key tells the row from all others. If it is nil, the values do, and the row's place among those that are equal.
	Key []byte
	// Values may be short of NULLs at the end.
	Values []value.Value
}

func (r *Row) column(i int) value.Value {
	if i < len(r.Values) {
		return r.Values[i]
	}
	return value.Value{}
}

// RegisterSource shows a Source to conn.
func (r *Registry) RegisterSource(conn *sqlite3.Conn, name string, s Source) error {
	return register(conn, name, s.Columns, s.Arguments, 0, &generated{Source: s, registry: r})
}

// generated is the virtual table for a Source. The fixed terms of its plans are those that Rows is given.
type generated struct {
	Source
	registry *Registry
	plans    plans
}

func (t *generated) BestIndex(info *sqlite3.IndexInfo) error {
	const guess = 10_000
	c := candidate{rows: guess, cost: guess}
	var filters []offer
	for _, o := range offers(info, t.Columns) {
		argument := slices.Contains(t.Arguments, o.column)
		searchable := slices.Contains(t.Searchable, o.column) && (o.collation == lite.Binary || o.collation == lite.CollationOf(t.Columns[o.column]) && o.collation.OfType())
		switch {
		case o.op == opEq && (argument || searchable) && !slices.ContainsFunc(c.taken, func(u offer) bool { return u.column == o.column }):
			if argument {
				o.certain = true
				o.list = false // SQLite's own loop gives each value of an IN
			} else {
				c.rows = max(c.rows/10, 1)
				c.cost = max(c.cost/10, 1)
			}
			c.taken = append(c.taken, o)
		case !argument:
			filters = append(filters, o)
		}
	}
	for _, offered := range info.Constraint {
		if offered.Op == opEq && slices.Contains(t.Arguments, offered.Column) &&
			!slices.ContainsFunc(c.taken, func(o offer) bool { return o.column == offered.Column }) {
			return sqlite3.CONSTRAINT // an argument comes from a table that must be read first
		}
	}
	given := len(c.taken)
	c.filterBy(filters)
	c.fixed = given
	t.plans.propose(info, c.plan, c.taken)
	info.EstimatedRows = int64(c.rows)
	info.EstimatedCost = c.cost
	return nil
}

func (t *generated) Open() (sqlite3.VTabCursor, error) { return &sourceCursor{table: t}, nil }

type sourceCursor struct {
	noRowID
	table      *generated
	predicates []predicate
	kept       []byte
	lists      lists
	plan       *plan
	given      []value.Value

	pull    func() (Row, error, bool)
	stop    func()
	matches matches
	row     Row
	decoded []value.Value
	scratch []byte
	done    bool
	keys    madeKeys
}

func (c *sourceCursor) Filter(number int, _ string, args ...sqlite3.Value) error {
	c.plan = c.table.plans.list[number]
	c.keys = madeKeys{}
	c.predicates, c.kept = bindAll(c.predicates[:0], c.kept[:0], c.plan.terms, args)
	var err error
	if c.lists, err = bindLists(c.predicates, args); err == nil {
		err = c.start()
	}
	if err != nil {
		return c.table.registry.fail(err)
	}
	return c.Next()
}

// start asks for the rows that match the predicates' present operands.
func (c *sourceCursor) start() error {
	_ = c.Close()
	t, p := c.table, c.plan
	given := make([]value.Value, len(t.Columns))
	same := true
	for n := range c.predicates[:p.fixed] {
		predicate := &c.predicates[n]
		switch column := t.Columns[predicate.column]; {
		case slices.Contains(t.Arguments, predicate.column) && predicate.operand.IsNull():
			// A function of NULL has no rows. In given, NULL stands for an argument that was left out.
			c.matches.join = nil
			c.pull, c.stop = iter.Pull2(func(func(Row, error) bool) {})
			return nil
		case slices.Contains(t.Arguments, predicate.column):
			given[predicate.column] = predicate.operand.Clone()
			predicate.unsure = true
		case predicate.unsure:
		case column.Type.Kind != 0:
			given[predicate.column], _ = column.Type.Coerce(predicate.operand.Clone()) // for a misfit, NULL: the predicate rejects every row
		default:
			given[predicate.column] = predicate.operand.Clone()
		}
		same = same && (c.given == nil || given[predicate.column].Equal(c.given[predicate.column]))
	}
	c.given = given
	c.matches.join = nil
	if same {
		join, err := c.join(p)
		if err != nil {
			return err
		}
		if join != nil {
			c.matches.find(join, c.predicates[p.fixed:])
			return nil
		}
	}
	c.pull, c.stop = iter.Pull2(t.Rows(t.registry.ctx, given))
	return nil
}

// join returns the hash table for the plan, if there is one for what the cursor was given.
func (c *sourceCursor) join(p *plan) (*hashJoin, error) {
	return c.table.registry.joinFor(joinID{p, string(value.AppendCells(nil, c.given))}, p.terms[p.fixed:], func(join *hashJoin) error {
		for row, err := range c.table.Rows(c.table.registry.ctx, c.given) {
			c.scratch = value.AppendCells(c.scratch[:0], row.Values)
			if err == nil {
				err = join.add(c.table.registry.ctx, row.column, row.Key, c.scratch)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *sourceCursor) Next() error {
	for {
		err := c.advance()
		if err == nil && c.done && c.lists.advance() {
			if err = c.start(); err == nil {
				continue
			}
		}
		if err != nil || c.done {
			return c.table.registry.fail(err)
		}
		if !slices.ContainsFunc(c.predicates, func(t predicate) bool { return !t.passes(c.row.column(t.column)) }) {
			return nil
		}
	}
}

func (c *sourceCursor) advance() error {
	c.keys.current = nil
	if c.matches.join == nil {
		row, err, ok := c.pull()
		c.row = row
		c.done = !ok
		return err
	}
	key, cells, err := c.matches.next()
	c.scratch = c.scratch[:0]
	c.done = key == nil
	c.decoded, _ = value.DecodeCells(c.decoded[:0], cells, len(c.table.Columns), &c.scratch)
	c.row = Row{key, c.decoded}
	return err
}

func (c *sourceCursor) EOF() bool { return c.done }

func (c *sourceCursor) Column(ctx sqlite3.Context, i int) error {
	if i < len(c.table.Columns) {
		lite.Return(ctx, c.cell(i))
	} else {
		ctx.ResultBlob(c.key())
	}
	return nil
}

func (c *sourceCursor) cell(i int) value.Value {
	if slices.Contains(c.table.Arguments, i) {
		return c.given[i]
	}
	return c.row.column(i)
}

// madeKeys are those that one scan has made for rows that have none.
type madeKeys struct {
	current []byte
	// equals counts the rows so far that had some values.
	equals map[[sha256.Size]byte]uint64
}

// key returns that by which SQLite knows the present row again in another scan, for an OR or a RIGHT JOIN.
// No condition tells equal rows apart, so each scan finds all of them or none, and numbers them alike.
func (c *sourceCursor) key() []byte {
	if len(c.row.Key) > 0 {
		return c.row.Key
	}
	if c.keys.current != nil {
		return c.keys.current
	}
	var cells []byte
	for i := range c.table.Columns {
		cells = value.AppendCell(cells, c.cell(i))
	}
	digest := sha256.Sum256(cells)
	if c.keys.equals == nil {
		c.keys.equals = map[[sha256.Size]byte]uint64{}
	}
	c.keys.equals[digest]++
	c.keys.current = binary.AppendUvarint(digest[:], c.keys.equals[digest])
	return c.keys.current
}

func (c *sourceCursor) Close() error {
	if c.stop != nil {
		c.stop()
	}
	return nil
}
