package repo

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
)

// An undo joins commits with each other and with the uncommitted changes. If one step gave a child a parent and a later
// one deleted that parent, the joined commit needs the mark that WatchCascades would have made.

// A joining follows such steps, oldest first.
type joining struct {
	work *Work
	// reassigned has the keys of the children to which the steps so far gave a parent, by table.
	reassigned map[table.ID]map[string]bool
}

// undoCascades makes those marks, given the commits that are taken back, newest first.
func (w *Work) undoCascades(ctx context.Context, undone []*history.Commit) error {
	g := w.Repo.Graph
	j := &joining{work: w, reassigned: map[table.ID]map[string]bool{}}
	before, err := g.Snapshot(ctx, w.Head)
	if err != nil {
		return err
	}
	for _, c := range slices.Backward(undone) {
		after, err := g.Snapshot(ctx, c)
		if err != nil {
			return err
		}
		delta, err := table.Diff(ctx, before, after)
		if err == nil {
			err = j.mark(delta)
		}
		if err == nil {
			err = j.noteReassigned(before, c, delta)
		}
		if err != nil {
			return err
		}
		before = after
	}
	delta, err := table.Diff(ctx, before, w.Data)
	if err != nil {
		return err
	}
	return j.mark(delta)
}

// mark marks the tables in which a cascade of one step may have reached a child that was reassigned.
func (j *joining) mark(step table.Delta) error {
	for _, l := range step.To.Tables {
		if len(j.reassigned[l.ID]) == 0 || !split.ChangesParentOf(step, l) {
			continue
		}
		reached, err := j.mayHaveReached(step, l)
		if err != nil {
			return err
		}
		if reached {
			j.work.Facts = j.work.Facts.WithMark(history.TagReassigned, l.ID)
		}
	}
	return nil
}

// mayHaveReached reports whether a step changed such a child, or a table below it: the child may have been entered again.
func (j *joining) mayHaveReached(step table.Delta, l *table.Layout) (bool, error) {
	for _, t := range step.Tables {
		switch {
		case t.To == nil:
		case t.To.ID != l.ID && split.IsBelow(step.To.Links(), t.To, l):
			return true, nil
		case t.To.ID == l.ID:
			if found, err := changesAnyOf(t, j.reassigned[l.ID]); found || err != nil {
				return found, err
			}
		}
	}
	return false, nil
}

// changesAnyOf reports whether some changes touch any of some keys. Keys of another form may be any.
func changesAnyOf(t table.TableDelta, keys map[string]bool) (bool, error) {
	for change, err := range t.Rows {
		if err != nil || keys[string(change.Key)] || !table.SameSchema(t.From, t.To) {
			return err == nil, err
		}
	}
	return false, nil
}

func (j *joining) noteReassigned(before table.Snapshot, c *history.Commit, step table.Delta) error {
	for _, link := range step.To.Links() {
		at := slices.IndexFunc(step.Tables, func(t table.TableDelta) bool { return t.To != nil && t.To.ID == link.Child.ID })
		if at < 0 || link.Broken != nil || !split.ChangesChildren(link.OnDelete) {
			continue
		}
		if err := j.noteReassignedBy(before, c, link, step.Tables[at]); err != nil {
			return err
		}
	}
	return nil
}

func (j *joining) noteReassignedBy(before table.Snapshot, c *history.Commit, link *table.Link, t table.TableDelta) error {
	keys := j.reassigned[link.Child.ID]
	if keys == nil {
		keys = map[string]bool{}
		j.reassigned[link.Child.ID] = keys
	}
	moves := j.work.Repo.Env.OpenMoves(c.Fields.Moves(), link.Child.KeySpace())
	for change, err := range t.Rows {
		if err != nil {
			return err
		}
		if change.New == nil {
			continue
		}
		move, _, err := moves.Get(change.Key)
		shown := false
		if err == nil && !keys[string(move.Came)] {
			shown, err = showsCause(before, c.Fields, link, move, change.New)
		}
		if err != nil {
			return err
		}
		if !shown {
			keys[string(change.Key)] = true
		}
	}
	return nil
}
