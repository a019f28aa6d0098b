package conflict

import (
	"cmp"
	"context"

	"tabletrail/internal/data/merge/record"
)

// A drop that waits for review may have removed work that never landed. To turn it down keeps the table or the column as ours
// has it, and so without that work. Its conflict row says so, and takes no answer in passing. Ours is not refused outright,
// since only the drop would be left as an answer.

// withoutHeldWork ends our side of such a conflict row.
const withoutHeldWork = " -- without the work that went with their drop"

// dropsHeldWork returns the history of a review's source, if a conflict is over such a drop of its.
func (o *Open) dropsHeldWork(ctx context.Context, c *record.Conflict) (*dropLine, error) {
	if o.Mode != Review || c.Key != nil || c.Aspects&record.OfExistence == 0 || keeperOf(c.Sides) != Ours {
		return nil, nil
	}
	line, err := o.dropLineOf(c.Source, Theirs)
	if err != nil {
		return nil, err
	}
	if wrote, err := line.lostWorkIn(ctx, dropped{c.Table, c.Column}, false); !wrote {
		return nil, err
	}
	return &line, nil
}

// requireNamedIfWorkGoes refuses to turn such a drop down by an answer that names neither its conflict row nor its table.
func (o *Open) requireNamedIfWorkGoes(ctx context.Context, c *record.Conflict, a Answer) error {
	if !a.Unnamed {
		return nil
	}
	line, err := o.dropsHeldWork(ctx, c)
	if line == nil {
		return err
	}
	way := WayOn{Why: "its drop also removed work that has not landed", Take: Ours.String(), On: o.Sources[c.Source].Name}
	way.On = cmp.Or(record.ReviewBranchIn(way.On), way.On)
	if way.Reverts, err = line.revertsOf(ctx, []dropped{{c.Table, c.Column}}); err != nil {
		return err
	}
	return &finalError{place: c.String(), WayOn: way, named: c.Table.Name}
}
