package part

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Cut returns a snapshot that holds just the part, whose rows are byte for byte those of data. It is in memory, and is
// only to be read. It costs one scan of the uppermost tables that have a condition, and a search for each row of the part.
func (s Spec) Cut(ctx context.Context, data table.Snapshot) (table.Snapshot, error) {
	if s.IsWhole() {
		return data, nil
	}
	p, err := s.resolve(data.Env, data.Catalog)
	if err != nil {
		return table.Snapshot{}, err
	}
	c := &cutter{plan: p, data: data, editor: data.Edit(), chosen: map[*table.Layout]map[string]bool{}, sieves: map[*table.Layout]*condition{}}
	if len(p.only) > 0 {
		if err := c.choose(ctx); err != nil {
			return table.Snapshot{}, err
		}
	}
	return c.snapshot(ctx)
}

// Strangers has a sentence for each table in which a part of some data has rows that fail the table's condition.
func (s Spec) Strangers(ctx context.Context, data, part table.Snapshot) (notes []string, err error) {
	p, err := s.resolve(data.Env, data.Catalog)
	if err != nil {
		return nil, err
	}
	for _, t := range part.Tables() {
		only := p.only[data.Catalog.Table(t.Name)]
		if only == nil {
			continue
		}
		c := &cutter{data: part, chosen: map[*table.Layout]map[string]bool{t.Layout: {}}}
		err := c.scan(ctx, t.Layout, func(row *table.Row) (bool, error) {
			holds, err := only.holds(row)
			return !holds, err
		})
		if err != nil {
			return nil, err
		}
		if n := len(c.chosen[t.Layout]); n > 0 {
			notes = append(notes, fmt.Sprintf("it has whole rows of %s that fail the condition (%d), since its other rows refer to them", t.Name, n))
		}
	}
	return notes, nil
}

// A cutter is one Cut.
type cutter struct {
	plan
	data   table.Snapshot
	editor *table.Editor
	// chosen has the keys of each table's rows in the part.
	chosen map[*table.Layout]map[string]bool
	// sieves are the conditions that descendants must meet.
	sieves map[*table.Layout]*condition
}

// keys are some of each table's.
type keys map[*table.Layout][]string

func (c *cutter) choose(ctx context.Context) error {
	for _, l := range c.data.Catalog.Tables {
		c.chosen[l] = map[string]bool{}
	}
	for l, only := range c.only {
		if c.narrows(c.data.Catalog, l) {
			c.sieves[l] = only
		} else if err := c.scan(ctx, l, only.holds); err != nil {
			return err
		}
	}
	if err := c.spread(ctx, c.addChildren); err != nil {
		return err
	}
	for _, l := range c.with {
		if err := c.scan(ctx, l, func(*table.Row) (bool, error) { return true, nil }); err != nil {
			return err
		}
	}
	for _, l := range c.without {
		clear(c.chosen[l])
	}
	return c.spread(ctx, c.addParents)
}

func (c *cutter) rows(l *table.Layout) tree.Tree {
	return c.data.At(c.data.Catalog.Position(l.Name)).Rows
}

func (c *cutter) scan(ctx context.Context, l *table.Layout, wants func(*table.Row) (bool, error)) error {
	row := l.NewRow()
	cursor := c.rows(l).Sweeper()
	for cursor.Next() {
		if err := cmp.Or(row.Reset(cursor.Key(), cursor.Value()), ctx.Err()); err != nil {
			return err
		}
		if ok, err := wants(row); err != nil {
			return err
		} else if ok {
			c.chosen[l][string(cursor.Key())] = true
		}
	}
	return cursor.Err()
}

// reader returns a function that finds a row which is known to be there. That is valid until the next call.
func (c *cutter) reader(l *table.Layout) func(key []byte) (*table.Row, error) {
	finder := c.rows(l).Edit().Finder()
	row := l.NewRow()
	return func(key []byte) (*table.Row, error) {
		cells, _, err := finder.Get(key)
		return row, cmp.Or(err, row.Reset(key, cells))
	}
}

// A step follows one link from the rows in last, and puts those that it chooses in next.
type step func(ctx context.Context, link *table.Link, last, next keys) error

// spread takes steps from all the rows that are chosen, until they reach no more.
func (c *cutter) spread(ctx context.Context, take step) error {
	last := keys{}
	for l, chosen := range c.chosen {
		last[l] = slices.Collect(maps.Keys(chosen))
	}
	for len(last) > 0 {
		next := keys{}
		for _, list := range last {
			slices.Sort(list)
		}
		for _, link := range c.data.Catalog.Links() {
			if link.Broken != nil {
				continue
			}
			if err := take(ctx, link, last, next); err != nil {
				return err
			}
		}
		last = next
	}
	return nil
}

func (c *cutter) addChildren(ctx context.Context, link *table.Link, last, next keys) error {
	return c.eachReference(ctx, link.Target, last[link.Target], link.TargetColumns, func(values []value.Value) error {
		return c.add(link.Child, c.sift(link.Child, c.editor.Children(ctx, link, values)), next)
	})
}

func (c *cutter) sift(l *table.Layout, found iter.Seq2[[]byte, error]) iter.Seq2[[]byte, error] {
	if c.sieves[l] == nil {
		return found
	}
	read := c.reader(l)
	passes := func(key []byte) (bool, error) {
		row, err := read(key)
		if err != nil {
			return false, err
		}
		return c.sieves[l].holds(row)
	}
	return func(yield func([]byte, error) bool) {
		for key, err := range found {
			ok := false
			if err == nil {
				ok, err = passes(key)
			}
			if (ok || err != nil) && !yield(key, err) {
				return
			}
		}
	}
}

func (c *cutter) addParents(ctx context.Context, link *table.Link, last, next keys) error {
	parents, err := c.editor.Table(link.Target.Name)
	if err != nil || slices.Contains(c.without, link.Target) {
		return err
	}
	seen := map[string]bool{}
	return c.eachReference(ctx, link.Child, last[link.Child], link.ChildColumns, func(values []value.Value) error {
		parent := link.AsParent(values)
		if seen[parent] {
			return nil
		}
		seen[parent] = true
		return c.add(link.Target, parents.Find(ctx, link.TargetColumns, values), next)
	})
}

func (c *cutter) add(l *table.Layout, found iter.Seq2[[]byte, error], next keys) error {
	for key, err := range found {
		if err != nil {
			return err
		}
		if key := string(key); !c.chosen[l][key] {
			c.chosen[l][key] = true
			next[l] = append(next[l], key)
		}
	}
	return nil
}

// eachReference visits what each of some rows has in some columns, unless one of those is NULL.
func (c *cutter) eachReference(ctx context.Context, l *table.Layout, keys []string, columns []int, visit func([]value.Value) error) error {
	read := c.reader(l)
	for _, key := range keys {
		row, err := read([]byte(key))
		if err != nil {
			return err
		}
		if values := reference(row, columns); values != nil {
			err = visit(values)
		}
		if err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	return nil
}

// reference returns a row's values in some columns, or nil if one is NULL.
func reference(row *table.Row, columns []int) []value.Value {
	values := make([]value.Value, len(columns))
	for n, i := range columns {
		if values[n] = row.Column(i); values[n].IsNull() {
			return nil
		}
	}
	return values
}

func (c *cutter) snapshot(ctx context.Context) (_ table.Snapshot, err error) {
	env := table.NewEnv(&chunk.Memory{Under: c.data.Env.Trees.Chunks()}, c.data.Env.TempDir, nil)
	var tables []table.Table
	for _, t := range c.data.Tables() {
		if t.IsReserved() || slices.Contains(c.without, t.Layout) {
			continue
		}
		if len(c.only) > 0 {
			if t.Rows, err = env.Trees.Open(chunk.Hash{}).Apply(ctx, c.rowsOf(t)); err != nil {
				return table.Snapshot{}, err
			}
		}
		tables = append(tables, t)
	}
	return env.Assemble(tables, c.views())
}

func (c *cutter) rowsOf(t table.Table) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		finder := t.Rows.Edit().Finder()
		for _, key := range slices.Sorted(maps.Keys(c.chosen[t.Layout])) {
			cells, _, err := finder.Get([]byte(key))
			if !yield(tree.Edit{Key: []byte(key), Value: cells}, err) {
				return
			}
		}
	}
}

// views returns those that read nothing which is left out.
func (c *cutter) views() []table.View {
	views := slices.Clone(c.data.Catalog.Views)
	var gone []string
	for _, l := range c.without {
		gone = append(gone, l.Name)
	}
	for i := 0; i < len(gone); i++ {
		views = slices.DeleteFunc(views, func(v table.View) bool {
			reads := sqltext.Mentions(v.SQL, gone[i])
			if reads {
				gone = append(gone, v.Name)
			}
			return reads
		})
	}
	return views
}
