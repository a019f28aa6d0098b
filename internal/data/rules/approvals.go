package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules/fence"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// An approval is a curator's change that makes a row meet a condition of Frozen. It vouches for the rows as she saw them, so
// it waits if others have changed those meanwhile.

// unseenApprovals returns the breaches that hold such approvals.
func (r Rules) unseenApprovals(ctx context.Context, g *history.Graph, commits []*history.Commit, delta func() (table.Delta, error), try Trial) ([]Breach, error) {
	looks, err := r.looksOfCurators(g, commits)
	if len(looks) == 0 {
		return nil, err
	}
	change, err := delta()
	if err != nil {
		return nil, err
	}
	breaches, err := r.approvalsIn(g.Env, change)
	if len(breaches) == 0 || err != nil {
		return nil, err
	}
	var tables []string
	waits := map[fence.Place]bool{}
	for _, look := range looks {
		changed, sound, err := r.changedUnder(ctx, g, partedAt(commits, look), look, try)
		if err != nil {
			return nil, err
		}
		if len(changed) == 0 {
			continue
		}
		if err := r.addGivenAgain(ctx, g, commits[slices.Index(commits, look)+1:], sound); err != nil {
			return nil, err
		}
		tables = append(tables, changed...)
		markUnsound(waits, breaches, sound)
	}
	slices.Sort(tables)
	reason := fmt.Sprintf("freezes rows of %s that others had changed meanwhile", strings.Join(slices.Compact(tables), " and "))
	for i, b := range breaches {
		breaches[i].Keys = slices.DeleteFunc(b.Keys, func(key string) bool { return !waits[fence.Place{Table: b.To.ID, Key: key}] })
		breaches[i].Reason = reason
	}
	return slices.DeleteFunc(breaches, func(b Breach) bool { return len(b.Keys) == 0 }), nil
}

// addGivenAgain calls sound the approvals that a curator gave in some later commits, since a later look judges those.
func (r Rules) addGivenAgain(ctx context.Context, g *history.Graph, later []*history.Commit, sound map[fence.Place]bool) error {
	for _, c := range later {
		if len(c.Parents) != 1 || c.Holding() != nil || r.isSuspect(c) {
			continue
		}
		parent, err := g.Load(c.Parents[0])
		if err != nil {
			return err
		}
		change, err := g.Delta(ctx, parent, c)
		if err != nil {
			return err
		}
		approvals, err := r.approvalsIn(g.Env, change)
		if err := cmp.Or(err, followNewKeys(sound, change)); err != nil {
			return err
		}
		for _, b := range approvals {
			for _, key := range b.Keys {
				sound[fence.Place{Table: b.To.ID, Key: key}] = true
			}
		}
	}
	return nil
}

// followNewKeys moves what is known of some rows to the keys that a change gives them.
func followNewKeys(sound map[fence.Place]bool, change table.Delta) error {
	moved := map[fence.Place]bool{}
	for _, t := range change.Tables {
		if t.From == nil || t.To == nil {
			continue
		}
		for row, err := range table.DiffByID(t.Rows) {
			if err != nil {
				return err
			}
			if row.Moved() {
				moved[fence.Place{Table: t.To.ID, Key: string(row.NewKey)}] = sound[fence.Place{Table: t.From.ID, Key: string(row.OldKey)}]
			}
		}
	}
	maps.Copy(sound, moved)
	return nil
}

// markUnsound marks the approvals that a look doesn't vouch for.
func markUnsound(waits map[fence.Place]bool, approvals []Breach, sound map[fence.Place]bool) {
	for _, b := range approvals {
		for _, key := range b.Keys {
			place := fence.Place{Table: b.To.ID, Key: key}
			if !sound[place] {
				waits[place] = true
			}
		}
	}
}

// changedUnder names the tables in which others have changed rows that a curator's work, since it parted from theirs, would freeze.
// It also returns those of her approvals that are above no such row.
func (r Rules) changedUnder(ctx context.Context, g *history.Graph, since chunk.Hash, work *history.Commit, try Trial) (tables []string, sound map[fence.Place]bool, err error) {
	effect, err := try(work)
	if err != nil {
		return nil, nil, err
	}
	landing, err := table.Diff(ctx, effect.Before, effect.After)
	if err != nil {
		return nil, nil, err
	}
	if approvals, err := r.approvalsIn(g.Env, landing); len(approvals) == 0 { // they are held, or have landed before
		return nil, nil, err
	}
	parted, err := g.Load(since)
	if err != nil {
		return nil, nil, err
	}
	base, errBase := g.Snapshot(ctx, parted)
	seen, errSeen := g.Snapshot(ctx, work)
	if err := cmp.Or(errBase, errSeen); err != nil {
		return nil, nil, err
	}
	if tables, err = r.FrozenUnseen(ctx, base, seen, effect.After); len(tables) == 0 || err != nil {
		return nil, nil, err
	}
	sound, err = r.untouchedApprovals(ctx, base, fence.Effect{Before: seen, After: effect.After})
	return tables, sound, err
}

// untouchedApprovals returns the rows that were approved between a base and an effect, and in or under which that changes nothing.
func (r Rules) untouchedApprovals(ctx context.Context, base table.Snapshot, unseen fence.Effect) (map[fence.Place]bool, error) {
	work, err := table.Diff(ctx, base, unseen.Before)
	if err != nil {
		return nil, err
	}
	approvals, errApprovals := r.approvalsIn(base.Env, work)
	touched, errTouched := r.Fence(base.Env, unseen.Before.Catalog).Touched(ctx, unseen)
	untouched := map[fence.Place]bool{}
	for _, b := range approvals {
		for _, key := range b.Keys {
			place := fence.Place{Table: b.To.ID, Key: key}
			untouched[place] = !touched[place]
		}
	}
	return untouched, cmp.Or(errApprovals, errTouched)
}

// looksOfCurators returns, newest first, a curator's last plain commit before each of a backlog's merges, and before its end.
// Each has the rows as she saw them while she made the approvals since the merge before. A commit that a review has brought
// in doesn't count, since it has had its second look.
func (r Rules) looksOfCurators(g *history.Graph, commits []*history.Commit) (looks []*history.Commit, _ error) {
	if len(r.Frozen) == 0 || !r.Guarded() {
		return nil, nil
	}
	reviewed := map[chunk.Hash]bool{}
	continued := map[chunk.Hash]bool{}
	for _, c := range slices.Backward(commits) {
		switch {
		case reviewed[c.Hash] || r.isSuspect(c):
		case isDecision(c):
			brought, err := g.BroughtBy(c)
			if err != nil {
				return nil, err
			}
			for _, other := range brought {
				reviewed[other.Hash] = true
			}
		case len(c.Parents) == 1 && c.Holding() == nil:
			if !continued[c.Hash] {
				looks = append(looks, c)
			}
			continued[c.Parents[0]] = true
		}
	}
	return looks, nil
}

// approvalsIn returns a breach, without its reason, for the approvals in each table.
func (r Rules) approvalsIn(env *table.Env, change table.Delta) (breaches []Breach, err error) {
	around := r.Fence(env, change.To)
	for _, t := range change.Tables {
		keys, err := around.Approved(t)
		if err != nil {
			return nil, err
		}
		if len(keys) > 0 {
			breaches = append(breaches, Breach{Rule: Frozen, From: t.From, To: t.To, Name: t.To.Name, Keys: keys, Tried: true})
		}
	}
	return breaches, nil
}
