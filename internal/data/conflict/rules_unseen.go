package conflict

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/split"
)

// No merge takes in a region's change to a row that its author could not see: see [split.Overwrite].

// refuseUnseenOverwrites is for a turn that has been merged, whether or not in a review.
func (t *turn) refuseUnseenOverwrites(ctx context.Context) error {
	found, err := split.UnseenOverwrites(ctx, t.series.graph, t.Input)
	if len(found) == 0 {
		return err
	}
	return refuseOverwrite(found[0])
}

// refuseTiedToOverwrites refuses to accept any of a branch's holds if nothing on it can stand without its overwrites.
// Those could then be given no answer at all.
func (t *turn) refuseTiedToOverwrites(ctx context.Context, branch split.Branch, holds []split.Hold) error {
	isAccepted := func(c *record.Conflict) bool {
		a, _ := t.answerToRule(c)
		return a.takes(Theirs)
	}
	if !slices.ContainsFunc(t.ruled, isAccepted) {
		return nil
	}
	found, err := branch.UnseenOverwrites(ctx)
	out := slices.DeleteFunc(slices.Clone(holds), func(h split.Hold) bool {
		return !slices.ContainsFunc(found, func(o split.Overwrite) bool { return o.Table == h.Name })
	})
	if len(out) == 0 || err != nil {
		return err
	}
	if _, whole, err := branch.Without(ctx, t.series.ours, out); !whole {
		return err
	}
	return refuseOverwrite(found[0])
}

func refuseOverwrite(o split.Overwrite) error {
	return refuse("that would overwrite %s, which is outside its author's region: "+
		"turn the work down, or accept it on a copy of that region and give its rows free keys before you sync", o.Row)
}
