package dispute

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
)

// Both sides may have taken one edit from a linked file. A side that has also taken it back, by a later save or by hand, is
// as the base again, so the other's edit would win unasked.

// An intake is one that a commit records.
type intake struct {
	history.Intake
	commit *history.Commit
}

// MarkIntakes marks all that a commit wrote in a table, if the other side may have taken some of the same edits into that.
func (m Merge) MarkIntakes(ctx context.Context) error {
	theirs, err := m.intakesOf(record.Theirs)
	if len(theirs) == 0 || err != nil {
		return err
	}
	ours, err := m.intakesOf(record.Ours)
	if err != nil {
		return err
	}
	return cmp.Or(m.markShared(ctx, ours, theirs), m.markShared(ctx, theirs, ours))
}

func (m Merge) intakesOf(side record.Side) (all []intake, err error) {
	commits, err := m.Own(side, history.Tagged(history.TagLinked))
	for _, c := range commits {
		own, err := c.Fields.Intakes()
		if err != nil {
			return nil, err
		}
		for _, i := range own {
			all = append(all, intake{i, c})
		}
	}
	return all, err
}

func (m Merge) markShared(ctx context.Context, own, others []intake) error {
	byLog := map[history.FileLog][]history.Intake{}
	for _, other := range others {
		byLog[other.Log] = append(byLog[other.Log], other.Intake)
	}
	for _, i := range own {
		if !slices.ContainsFunc(byLog[i.Log], i.MayShareEdits) {
			continue
		}
		err := m.eachWrite(ctx, i.commit, func(ctx context.Context, w write) error {
			if w.Keys == nil || w.Table.ID != i.Into {
				return nil
			}
			return m.markAlways(ctx, w)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
