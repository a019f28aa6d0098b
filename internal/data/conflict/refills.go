package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// This file finds the commits that a refusal names, so that a tangle's rows are as the base has them once those are reverted.

// refillsBehind returns, oldest first, the commits of one side that have refilled a table of a tangle.
func (o *Open) refillsBehind(ctx context.Context, c *record.Conflict, side Side) ([]*history.Commit, error) {
	past, err := o.pastsAgainst(c.Source)
	if err != nil {
		return nil, err
	}
	refills, filter := refillsIn(c, side), history.Tagged(history.TagHolding, history.TagTurnsDown)
	for _, r := range refills {
		filter = filter.Or(history.Editing(r.table))
	}
	commits, err := o.graph.Ancestry(past.heads[side.Other()]...).MissingOf(filter, past.heads[side]...)
	if err == nil {
		commits, err = o.graph.Standing(commits, past.heads[side]...)
	}
	var found []*history.Commit
	for i := 0; i < len(refills) && err == nil; i++ {
		var own []*history.Commit
		own, err = refills[i].commitsAmong(ctx, o.graph, commits)
		found = history.Union(found, own)
	}
	return found, err
}

// A refill is a table of a tangle in which a side has ended rows of the base.
type refill struct {
	table history.TableRef
	// followed has those rows, and the ones that its commits have made. added has the tangle's new rows of that side.
	followed, added idSet
}

// An idSet has IDs by their first keys.
type idSet map[string][]table.RowID

func (s idSet) add(id table.RowID)      { s[id.First] = append(s[id.First], id) }
func (s idSet) has(id table.RowID) bool { return slices.ContainsFunc(s[id.First], id.Is) }

func refillsIn(c *record.Conflict, side Side) (all []refill) {
	for _, m := range c.Members {
		at := slices.IndexFunc(all, func(r refill) bool { return r.table.ID == m.Table.ID })
		if at < 0 {
			at = len(all)
			all = append(all, refill{history.RefTo(m.Table), idSet{}, idSet{}})
		}
		switch was, now := m.Sides[Base], m.Sides[side]; {
		case was.Data != nil && now.Data == nil:
			all[at].followed.add(was.ID())
		case was.Data == nil && now.Data != nil:
			all[at].added.add(now.ID())
		}
	}
	return slices.DeleteFunc(all, func(r refill) bool { return len(r.followed) == 0 || len(r.added) == 0 })
}

// commitsAmong returns those of a side's commits that are part of the refill.
func (r refill) commitsAmong(ctx context.Context, g *history.Graph, commits []*history.Commit) (found []*history.Commit, _ error) {
	held, errHeld := r.heldAmong(g, commits)
	work, err := g.WorkIn(commits)
	if err := errors.Join(errHeld, err); err != nil {
		return nil, err
	}
	for _, c := range work {
		if len(c.Parents) != 1 || c.Holding() != nil || slices.ContainsFunc(held, func(other *history.Commit) bool { return other.Hash == c.Hash }) {
			continue
		}
		if isPart, err := r.follow(ctx, g, c); err != nil {
			return nil, err
		} else if isPart {
			found = append(found, c)
		}
	}
	return found, nil
}

// heldAmong returns the work of the syncs whose changes to the table wait, or were turned down.
func (r refill) heldAmong(g *history.Graph, commits []*history.Commit) (held []*history.Commit, _ error) {
	for _, first := range history.OpenSplits(commits) {
		holdings, errHoldings := dispute.HoldingsOf(g, first)
		work, err := g.WorkBehind(first)
		if err := errors.Join(errHoldings, err); err != nil {
			return nil, err
		}
		if has, err := holdings.HasTable(r.table.Name); err != nil {
			return nil, err
		} else if has {
			held = append(held, work...)
		}
	}
	return held, nil
}

// follow reports whether a commit ends or moves a row that is followed, or makes one of the added rows other than by typing.
// If so, all the rows that it makes are followed too.
func (r refill) follow(ctx context.Context, g *history.Graph, c *history.Commit) (isPart bool, _ error) {
	delta, err := g.OwnDelta(ctx, c)
	var made []table.RowID
	for _, t := range delta.Tables {
		if !r.table.Is(history.RefTo(t.Layout())) {
			continue
		}
		for change, err := range table.DiffByID(t.Rows) {
			switch {
			case err != nil:
				return false, err
			case change.Old == nil:
				made = append(made, change.ID())
				isPart = isPart || r.added.has(change.ID()) && !isTypedIn(c, change.ID())
			case change.New == nil || change.Moved():
				isPart = isPart || r.followed.has(change.ID())
			}
		}
	}
	for i := 0; i < len(made) && isPart; i++ {
		r.followed.add(made[i])
	}
	return isPart, err
}
