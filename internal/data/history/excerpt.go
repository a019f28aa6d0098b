package history

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// An excerpt is the rows of one table whose keys start alike. It is built forwards from the table's beginning, or from a
// snapshot on the way, by just those commits that the index finds for these rows.

const (
	// A step is a commit, or a tree of edits to look into. Asking the index counts for leastSteps.
	leastSteps = 16
	// stepsPerCommit is about how many take as long as it does to apply one commit to a whole table.
	stepsPerCommit = 4
	// mostExcerpted bounds the rows and edits that go into one.
	mostExcerpted = 50_000
)

var errNoExcerpt = errors.New("the whole table is needed")

// Rows returns a tree that has the right rows under a prefix, which is one or more whole columns of the table's key.
// It may lack any others.
func (v *Version) Rows(ctx context.Context, position int, prefix []byte) (tree.Tree, error) {
	if v.mayExcerpt(position) {
		e := &excerpt{Version: v, prefix: prefix}
		rows, err := e.build(ctx, position)
		v.spend(position, leastSteps+e.steps)
		if !errors.Is(err, errNoExcerpt) {
			return rows, err
		}
	}
	return v.Table(ctx, position)
}

// mayExcerpt reports whether a table's excerpts have so far cost less than all of it would.
func (v *Version) mayExcerpt(position int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, built := v.tables[position]
	return !built && v.graph.index.Load() != nil && uint64(v.spent[position]+leastSteps) < stepsPerCommit*v.graph.distanceToBuilt(v.commit)
}

func (v *Version) spend(position, steps int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.spent[position] += steps
}

// distanceToBuilt guesses, by heights, how many commits lie between one and the nearest anchor or the start of history.
func (g *Graph) distanceToBuilt(c *Commit) uint64 {
	distance := c.Height
	for _, racer := range g.racersTo(c) {
		distance = min(distance, max(c.Height, racer.anchor.Height)-min(c.Height, racer.anchor.Height))
	}
	return distance
}

type excerpt struct {
	*Version
	prefix []byte
	// eras are newest first, and start is the table that the oldest begins with. Its Layout is nil if there was none.
	eras  []era
	start table.Table

	taken, steps int
}

// An era is some commits, newest first, that have one catalog. The table is at a position in it.
type era struct {
	catalog  *table.Catalog
	position int
	commits  []*Commit
}

func (e era) layout() *table.Layout { return e.catalog.Tables[e.position] }

func (e *excerpt) build(ctx context.Context, position int) (_ tree.Tree, err error) {
	e.start.Rows = e.graph.Env.Trees.Open(chunk.Hash{})
	e.eras = []era{{catalog: e.Catalog, position: position}}
	l := e.Catalog.Tables[position]
	shortcuts := e.graph.Shortcuts(EditingRows(markedPart(l, e.prefix)))
	for c := e.commit; c != nil; {
		if !e.graph.Built(c) {
			c = shortcuts.From(c)
		}
		if c, err = e.descend(ctx, c); err != nil {
			return tree.Tree{}, err
		}
	}
	t := e.start
	t.Rows, err = e.clip(ctx, t.Rows)
	for i := len(e.eras) - 1; i >= 0 && err == nil; i-- {
		t, err = e.pass(ctx, t, e.eras[i])
	}
	return t.Rows, err
}

// markedPart returns the longest start of a prefix that edits are marked with: a whole key, or its first column.
func markedPart(l *table.Layout, prefix []byte) []byte {
	first, end := 0, 0
	for i, column := range l.KeyColumns {
		if end == len(prefix) {
			return prefix[:first]
		}
		end += value.KeySize(prefix[end:], l.Columns[column].Type.Class())
		if i == 0 {
			first = end
		}
	}
	return prefix
}

// descend notes a commit, and returns its parent, or nil if the table starts here.
func (e *excerpt) descend(ctx context.Context, c *Commit) (*Commit, error) {
	g, now := e.graph, &e.eras[len(e.eras)-1]
	if g.Built(c) {
		s, err := g.Snapshot(ctx, c)
		if err == nil {
			e.start = s.At(now.position)
		}
		return nil, err
	}
	if own := c.ChangeAt(now.position); own.Whole {
		e.start = table.Table{Layout: now.layout(), Rows: g.Env.Trees.Open(own.Root)}
		return nil, nil
	}
	now.commits = append(now.commits, c)
	parent, err := g.parent(c)
	if parent == nil || parent.Catalog == c.Catalog {
		return parent, errors.Join(err, ctx.Err())
	}
	catalog, err := g.Catalog(parent)
	if err != nil {
		return nil, err
	}
	before := era{catalog: catalog, position: table.MatchTables(catalog, now.catalog)[now.position]}
	if before.position < 0 {
		return nil, nil
	}
	if !table.NewConverter(before.layout(), now.layout()).SameKeys() {
		return nil, errNoExcerpt
	}
	e.eras = append(e.eras, before)
	return parent, nil
}

// pass takes the excerpt from just before an era to its end.
func (e *excerpt) pass(ctx context.Context, t table.Table, next era) (_ table.Table, err error) {
	env := e.graph.Env
	if t.Layout != nil {
		if t.Rows, err = env.Carry(ctx, t, next.layout()); err != nil {
			return t, err
		}
	}
	t.Layout = next.layout()
	slices.Reverse(next.commits)
	list, err := e.graph.sourcesAlong(route{redo: next.commits}, next.catalog)
	if err != nil {
		return t, err
	}
	e.steps += len(next.commits) + len(list.tables[next.position])
	for i, s := range list.tables[next.position] {
		edits, err := e.clip(ctx, env.Trees.Open(s.root))
		if err != nil {
			return t, err
		}
		list.tables[next.position][i].root = edits.Root()
	}
	t.Rows, err = e.patch(ctx, t.Rows, list.changes(next.position))
	return t, err
}

// clip returns the part of a tree that is under the prefix.
func (e *excerpt) clip(ctx context.Context, t tree.Tree) (tree.Tree, error) {
	return t.Store().Open(chunk.Hash{}).Apply(ctx, func(yield func(tree.Edit, error) bool) {
		cursor := t.Cursor()
		for on := cursor.Seek(e.prefix); on && bytes.HasPrefix(cursor.Key(), e.prefix); on = cursor.Next() {
			if e.taken++; e.taken > mostExcerpted {
				yield(tree.Edit{}, errNoExcerpt)
				return
			}
			if !yield(tree.Edit{Key: cursor.Key(), Value: cursor.Value()}, nil) {
				return
			}
		}
		if cursor.Err() != nil {
			yield(tree.Edit{}, cursor.Err())
		}
	})
}
