package history

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Building an old commit's tables undoes all that has been done since. One row of them takes only the edits of that row:
// those on a short way are looked into, and the index finds those on a long one.

// An interval looks up what a route's edits make of single rows. It is not safe for concurrent use.
type interval struct {
	route route
	list  *sourceList
	// told has what tells has found, by position.
	told map[int]bool
	// steps counts the trees that have been looked into.
	steps int
}

func (g *Graph) intervalAlong(r route, to *Commit) (*interval, error) {
	catalog, err := g.Catalog(to)
	if err != nil {
		return nil, err
	}
	list, err := g.sourcesAlong(r, catalog)
	return &interval{route: r, list: list, told: map[int]bool{}}, err
}

// tells reports whether the table with a name changes on the way by edits alone.
func (i *interval) tells(name string) bool {
	position := i.list.catalog.Position(name)
	does, known := i.told[position]
	if !known {
		does = position >= 0 && i.list.onlyEdits(i.route, position)
		i.told[position] = does
	}
	return does
}

// edit returns a row's cells at both ends, unless nothing edits it on the way. They may be equal. tells must be true. roots,
// unless it is nil, has those of the only trees that can have the row.
func (i *interval) edit(name string, key []byte, roots map[chunk.Hash]bool) (_ tree.Change, edited bool, err error) {
	position := i.list.catalog.Position(name)
	sources := i.list.tables[position]
	var row []step
	for n, s := range sources {
		if roots != nil && !roots[s.root] {
			continue
		}
		i.steps++
		edit, found, err := i.list.graph.Env.Trees.Open(s.root).Get(key)
		if found && err == nil {
			row, err = appendStep(row, sources, n, key, bytes.Clone(edit))
		}
		if err != nil {
			return tree.Change{}, false, err
		}
	}
	if len(row) == 0 {
		return tree.Change{}, false, nil
	}
	c, err := chainedNet(row, i.list.undone[position])
	return c, err == nil, err
}

// A Lookup reads single rows of a commit's tables, and builds those only once that would have cost less. It is not safe
// for concurrent use.
type Lookup struct {
	graph  *Graph
	commit *Commit

	// built are the commit's own tables if rise is nil, and otherwise those of the last of undone, or else of rise's fork.
	built *table.Editor
	// undone lead from the fork to those, and rise from the fork to the commit.
	undone []*Commit
	rise   *interval
	// allowed is how many steps may be taken before the tables are built, and spent how many have been beside those of rise.
	allowed, spent int

	finder    Finder
	fork, all *Ancestry
	// listed has the intervals of single commits of undone.
	listed map[int]*interval
}

// stepsPerQuestion is about how many trees are looked into in the time that a question to the index takes.
const stepsPerQuestion = 100

// Lookup returns one for a commit, and reads nothing yet.
func (g *Graph) Lookup(c *Commit) *Lookup { return &Lookup{graph: g, commit: c} }

// Cells returns a copy of a row's, or nil if the commit has no such row or table.
func (l *Lookup) Cells(ctx context.Context, name string, key []byte) (cells []byte, err error) {
	if l.built == nil {
		if err := l.start(ctx); err != nil {
			return nil, err
		}
	}
	if l.rise != nil {
		if l.rise.list.catalog.Table(name) == nil {
			return nil, nil
		}
		cells, way, err := l.edited(name, key)
		if way == asEdited || err != nil {
			return cells, err
		}
		if way == byBuilding {
			if err := l.build(ctx, l.commit); err != nil {
				return nil, err
			}
			l.rise = nil
		}
	}
	if l.built.Catalog().Table(name) == nil {
		return nil, nil
	}
	rows, err := l.built.Table(name)
	if err == nil {
		cells, err = rows.Get(key)
	}
	return bytes.Clone(cells), err
}

func (l *Lookup) build(ctx context.Context, c *Commit) error {
	data, err := l.graph.Snapshot(ctx, c)
	if err == nil {
		l.built = data.Edit()
	}
	return err
}

func (l *Lookup) start(ctx context.Context) error {
	g := l.graph
	from, r, err := g.nearestBuilt(l.commit)
	if err != nil {
		return err
	}
	if from == nil || from.Hash == l.commit.Hash {
		return l.build(ctx, l.commit)
	}
	if l.rise, err = g.intervalAlong(route{redo: r.redo, fork: r.fork}, l.commit); err != nil {
		return err
	}
	l.undone, l.listed = r.undo, map[int]*interval{}
	l.fork, l.all = g.Ancestry(r.fork), g.Ancestry(from)
	for _, c := range slices.Concat(r.undo, r.redo) { // to build one edit takes about a step
		l.allowed += int(c.Weight) + stepsPerQuestion*len(c.Borrowed)
	}
	return l.build(ctx, from)
}

// A finding says where a row is.
type finding int

const (
	asEdited finding = iota
	asBuilt
	byBuilding
)

func (l *Lookup) edited(name string, key []byte) (cells []byte, _ finding, err error) {
	if l.spent+l.rise.steps > l.allowed || !l.rise.tells(name) {
		return nil, byBuilding, nil
	}
	if c, edited, err := l.rise.edit(name, key, nil); edited || err != nil {
		return c.New, asEdited, err
	}
	if len(l.undone) == 0 {
		return nil, asBuilt, nil
	}
	if !l.rise.list.onlyEdits(route{undo: l.undone, fork: l.rise.route.fork}, l.rise.list.catalog.Position(name)) {
		return nil, byBuilding, nil
	}
	return l.beforeUndone(l.rise.list.catalog.Table(name), key)
}

// beforeUndone returns what the first of the undone commits that edits a row has found there.
func (l *Lookup) beforeUndone(t *table.Layout, key []byte) (cells []byte, _ finding, err error) {
	g := l.graph
	l.spent += stepsPerQuestion
	editors, err := l.finder.Between(EditingRows(key), l.fork, l.all)
	roots := map[chunk.Hash]bool{}
	var positions []int
	for i := 0; i < len(editors) && err == nil; i++ {
		var own TableChange
		if own, err = g.changeOf(editors[i], t); own.IsZero() {
			continue
		}
		roots[own.Root] = true
		positions = append(positions, sort.Search(len(l.undone)-1, func(n int) bool {
			has, failure := g.IsAncestor(editors[i], l.undone[n])
			err = cmp.Or(err, failure)
			return has
		}))
	}
	for _, n := range slices.Compact(slices.Sorted(slices.Values(positions))) {
		if l.listed[n] == nil && err == nil {
			l.listed[n], err = g.intervalAlong(route{redo: l.undone[n : n+1]}, l.commit)
		}
		if err != nil {
			break
		}
		if c, edited, err := l.listed[n].edit(t.Name, key, roots); edited || err != nil {
			return c.Old, asEdited, err
		}
	}
	return nil, asBuilt, err
}
