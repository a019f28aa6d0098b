package rules

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A lock is a name, and a commit that renames its table writes the new one in the rule. But a merge may bring a rename
// that had not seen the lock, and another table may then take the name. So a lock also holds for the table that had the
// name when a curator last set the rule.

// Locks finds those tables for one branch, and remembers them. Its zero value is ready.
type Locks struct {
	rule string
	ids  []table.ID
}

// Follow returns the rules that a branch has at some heads, with those tables locked.
func (locks *Locks) Follow(ctx context.Context, g *history.Graph, r Rules, heads func() ([]*history.Commit, error)) (Rules, error) {
	if len(r.Locked) == 0 {
		return r, nil
	}
	if locks.rule != r.Text(Locked) {
		shared, err := heads()
		if err != nil {
			return r, err
		}
		ids, err := lockedTables(ctx, g, r.Locked, shared)
		if err != nil {
			return r, err
		}
		*locks = Locks{rule: r.Text(Locked), ids: ids}
	}
	r.lockedIDs = slices.Concat(r.lockedIDs, locks.ids)
	return r, nil
}

// lockedTables looks for the last commit that gave the rule its present names, and goes on past one that only followed renames.
func lockedTables(ctx context.Context, g *history.Graph, names []string, heads []*history.Commit) (ids []table.ID, err error) {
	l, err := Layout()
	if err != nil {
		return nil, err
	}
	for c, err := range g.LogOf(history.Editing(history.RefTo(l)), heads...) {
		if err != nil {
			return nil, err
		}
		was, now, err := lockingBy(ctx, g, c, l)
		if err != nil {
			return nil, err
		}
		if !slices.Equal(now, names) {
			continue
		}
		from, to, err := catalogsAround(g, c)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if locked := to.Table(name); locked != nil {
				ids = append(ids, locked.ID)
			}
		}
		if !slices.Equal(renamed(was, was, from, to), now) {
			break
		}
		names = was
	}
	return ids, nil
}

// lockingBy returns the locked names before and after a commit, if it writes that rule.
func lockingBy(ctx context.Context, g *history.Graph, c *history.Commit, l *table.Layout) (was, now []string, err error) {
	if len(c.Parents) > 1 && !c.Resolutions.IsZero() {
		return lockingByMerge(ctx, g, c)
	}
	if len(c.Parents) != 1 || c.Holding() != nil {
		return nil, nil, nil
	}
	changes, ok, err := g.StoredEdits(c, l)
	if !ok && err == nil {
		changes, err = wholeRules(g, c)
	}
	if err != nil {
		return nil, nil, err
	}
	reader := rowops.NewChangeReader(l)
	for change, err := range changes {
		before, after, err := reader.Read(change, err)
		if err != nil {
			return nil, nil, err
		}
		if after != nil && string(after.Column(0).Bytes()) == Locked {
			if before != nil {
				was = items(string(before.Column(1).Bytes()))
			}
			return was, items(string(after.Column(1).Bytes())), nil
		}
	}
	return nil, nil, nil
}

// lockingByMerge is lockingBy for a merge. It writes the rule if it has other names than each of its parents.
func lockingByMerge(ctx context.Context, g *history.Graph, c *history.Commit) (was, now []string, err error) {
	parents, err := g.LoadAll(c.Parents)
	if err != nil {
		return nil, nil, err
	}
	merged, err := At(ctx, g, c, c)
	if err != nil {
		return nil, nil, err
	}
	for _, parent := range slices.Backward(parents) {
		had, err := At(ctx, g, parent, parent)
		if err != nil || slices.Equal(had.Locked, merged.Locked) {
			return nil, nil, err
		}
		was = had.Locked
	}
	return was, merged.Locked, nil
}

// wholeRules returns, as new rows, the rules that a commit holds whole.
func wholeRules(g *history.Graph, c *history.Commit) (tree.Changes, error) {
	catalog, err := g.Catalog(c)
	if err != nil {
		return nil, err
	}
	rows := c.ChangeAt(catalog.Position(table.RulesTable)).Root
	return tree.Diff(g.Env.Trees.Open(chunk.Hash{}), g.Env.Trees.Open(rows)), nil
}

func catalogsAround(g *history.Graph, c *history.Commit) (from, to *table.Catalog, err error) {
	parent, err := g.Load(c.Parents[0])
	if err == nil {
		from, err = g.Catalog(parent)
	}
	if err == nil {
		to, err = g.Catalog(c)
	}
	return from, to, err
}
