// Package lineage follows one table back through history, to say what happened to a row and who wrote each cell.
package lineage

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// A Lineage is one table followed back through a commit's ancestors, across renames and merges. It answers questions
// about rows from the commits' own edit trees, and reads few commits but those that edit the rows. It is not safe for
// concurrent use.
type Lineage struct {
	// Layout is the table as the newest commit has it.
	Layout *table.Layout

	graph *history.Graph
	head  *history.Commit
	eras  map[chunk.Hash]*era // by catalog
}

// A past is the stages that bear on one question. Where the graph has a shortcut, the stage at its end stands for all the
// commits that it passes over: the wanted rows are the same in those.
type past struct {
	*Lineage
	shortcuts *history.Shortcuts
	// stages are in order, each after its parents, and byHash has the one that stands for each commit that was met.
	stages []*stage
	byHash map[chunk.Hash]*stage
}

// A stage is the table in one commit.
type stage struct {
	*history.Commit
	*era
	own     history.TableChange
	parents []*stage
	// place is its position in the past.
	place int
}

// base returns the stage that this one's edits start from, or nil.
func (s *stage) base() *stage {
	if len(s.parents) == 0 {
		return nil
	}
	return s.parents[slices.Index(s.Parents, s.Against())]
}

// An era is the table in all the commits that have one catalog.
type era struct {
	catalog *table.Catalog
	// layout is nil if the table is not in the catalog.
	layout   *table.Layout
	position int
	// sources holds, for each column of the newest layout, its position in this one or -1.
	sources []int
	// sameKeys says that keys are encoded as in the newest layout.
	sameKeys bool
}

// Of follows the table that has this name in head. The error wraps table.ErrNoTable.
func Of(g *history.Graph, head *history.Commit, name string) (*Lineage, error) {
	catalog, err := g.Catalog(head)
	if err != nil {
		return nil, err
	}
	l := &Lineage{Layout: catalog.Table(name), graph: g, head: head}
	if l.Layout == nil {
		return nil, fmt.Errorf("%w in commit %s: %s", table.ErrNoTable, head.Hash.Short(), name)
	}
	l.eras = map[chunk.Hash]*era{head.Catalog: l.newEra(catalog, catalog.Position(name))}
	return l, nil
}

// pastOf returns the past of the rows with some encoded keys.
func (l *Lineage) pastOf(ctx context.Context, keys [][]byte) (*past, error) {
	filterForAll := func() history.Filter {
		return l.filterFor(decodeKey(l.Layout, keys[0]), keys)
	}
	for {
		filter := filterForAll()
		if p, err := l.walk(ctx, filter); err != nil || slices.Equal(filter, filterForAll()) {
			return p, err
		}
	}
}

// editing returns, each after its parents, at least the stages that edit the rows whose keys start with some values, or
// are among some encoded ones. Only those that reshape the table, or hold it whole, are sure to know their parents.
func (l *Lineage) editing(ctx context.Context, key []value.Value, encoded [][]byte) ([]*stage, error) {
	eras, err := l.walk(ctx, history.Reshaping())
	if err != nil {
		return nil, err
	}
	var stages []*stage
	for c, err := range l.graph.LogOf(l.filterFor(key, encoded), l.head) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		s := eras.byHash[c.Hash]
		if s == nil || s.Hash != c.Hash {
			s = l.newStage(c)
		}
		if !s.own.IsZero() || l.rewrites(s) || s.drops() || s.makes() {
			stages = append(stages, s)
		}
	}
	slices.Reverse(stages)
	return stages, nil
}

func (l *Lineage) newStage(c *history.Commit) *stage {
	e := l.eras[c.Catalog]
	return &stage{Commit: c, era: e, own: c.ChangeAt(e.position)}
}

// filterFor returns the filter that passes each commit which edits those rows, in any of the eras that are known.
func (l *Lineage) filterFor(key []value.Value, encoded [][]byte) history.Filter {
	if len(key) < len(l.Layout.KeyColumns) {
		key = key[:min(1, len(key))]
	}
	var tables []history.TableRef
	keys := slices.Clone(encoded)
	byKey := true
	for _, e := range l.eras {
		if e.layout != nil {
			tables = append(tables, history.RefTo(e.layout))
			keys = append(keys, l.encodeKey(e, key))
			byKey = byKey && e.sameKeys
		}
	}
	if byKey && (len(key) > 0 || encoded != nil) {
		return history.EditingRows(keys...).Joined()
	}
	return history.Editing(tables...).Joined()
}

// walk returns a past that has each commit which passes a filter. That must pass those that are Reshaping, and so every
// era is known afterwards.
func (l *Lineage) walk(ctx context.Context, filter history.Filter) (*past, error) {
	p := &past{Lineage: l, shortcuts: l.graph.Shortcuts(filter), byHash: map[chunk.Hash]*stage{}}
	_, err := p.stageFor(p.head.Hash, nil)
	for i := 0; i < len(p.stages) && err == nil; i++ {
		err = cmp.Or(ctx.Err(), p.link(p.stages[i]))
	}
	slices.SortFunc(p.stages, func(a, b *stage) int { return history.OldestFirst(a.Commit, b.Commit) })
	for i, s := range p.stages {
		s.place = i
	}
	return p, err
}

// link finds the stages of a stage's parents, and of the other ancestors that its commit names.
func (p *past) link(s *stage) error {
	named := slices.Clone(s.Parents)
	for _, r := range s.Borrowed {
		named = append(named, r.Tip)
	}
	if h := s.Holding(); h != nil {
		named = append(append(named, h.Tip), h.Bases...)
	}
	for i, h := range named {
		earlier, err := p.stageFor(h, s.era)
		if err != nil {
			return err
		}
		if earlier.Height >= s.Height {
			return fmt.Errorf("%w: commit %s is no higher than its ancestor", chunk.ErrCorrupt, s.Hash.Short())
		}
		if i < len(s.Parents) {
			s.parents = append(s.parents, earlier)
		}
	}
	return nil
}

// stageFor returns the stage that stands for a commit, given where a later one has the table.
func (p *past) stageFor(h chunk.Hash, later *era) (*stage, error) {
	if s := p.byHash[h]; s != nil {
		return s, nil
	}
	c, err := p.graph.Load(h)
	if err == nil && p.eras[c.Catalog] == nil {
		err = p.addEra(c, later)
	}
	if err != nil {
		return nil, err
	}
	c = p.shortcuts.From(c)
	s := p.byHash[c.Hash]
	if s == nil {
		s = p.newStage(c)
		p.stages = append(p.stages, s)
		p.byHash[c.Hash] = s
	}
	p.byHash[h] = s
	return s, nil
}

// addEra finds the table in c, given where a child has it. If the child lacks it, only its identity counts.
func (l *Lineage) addEra(c *history.Commit, child *era) error {
	catalog, err := l.graph.Catalog(c)
	if err != nil {
		return err
	}
	position := slices.IndexFunc(catalog.Tables, func(t *table.Layout) bool { return t.ID == l.Layout.ID })
	if child.layout != nil {
		position = table.MatchTables(catalog, child.catalog)[child.position]
	}
	l.eras[c.Catalog] = l.newEra(catalog, position)
	return nil
}

func (l *Lineage) newEra(catalog *table.Catalog, position int) *era {
	e := &era{catalog: catalog, position: position}
	if position >= 0 {
		e.layout = catalog.Tables[position]
		c := table.NewConverter(e.layout, l.Layout)
		e.sources = c.Sources
		e.sameKeys = c.SameKeys()
	}
	return e
}

// encodeKey returns the start of the keys, in era e, of rows whose first key columns hold these values. It returns
// nil if the era has other key columns, or types that can't hold the values.
func (l *Lineage) encodeKey(e *era, values []value.Value) (key []byte) {
	if e.layout == nil || len(e.layout.KeyColumns) != len(l.Layout.KeyColumns) {
		return nil
	}
	for n, v := range values {
		i := e.layout.KeyColumns[n]
		v, err := e.layout.Columns[i].Type.Coerce(v)
		if err != nil || v.IsNull() || e.sources[l.Layout.KeyColumns[n]] != i {
			return nil
		}
		key = value.AppendKey(key, v)
	}
	return key
}

// present returns a row of era e with a value for each of the newest layout's columns, in that column's type if it
// fits. A column that the era lacks is NULL. No cells give no row.
func (l *Lineage) present(e *era, key, cells []byte) ([]value.Value, error) {
	if cells == nil {
		return nil, nil
	}
	row := e.layout.NewRow()
	if err := row.Reset(key, cells); err != nil {
		return nil, err
	}
	values := make([]value.Value, len(e.sources))
	for i, source := range e.sources {
		if source < 0 {
			continue
		}
		values[i] = Retyped(row.Column(source).Clone(), e.layout.Columns[source].Type, l.Layout.Columns[i].Type)
	}
	return values, nil
}

// Retyped returns an older value as the history shows it: in its column's later type, if it fits.
func Retyped(v value.Value, from, to value.Type) value.Value {
	if from == to {
		return v
	}
	if fitted, err := to.Coerce(v); err == nil {
		return fitted
	}
	return v
}
