package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// A cascade is in a commit that also changes the parent's table. A child that only other commits changed was changed
// by hand, and need not wait with an edit of its parent.

// findEditsByHand fills in byHand for the tables that a cascade may have reached.
func (b *backlog) findEditsByHand(ctx context.Context) error {
	children := slices.DeleteFunc(slices.Clone(b.held.parts), func(p *part) bool {
		keptKeys := !p.redefined() && len(p.moves)+len(p.steps) == 0
		return !keptKeys || !slices.ContainsFunc(b.held.tiesOf(p), b.held.mayCascade)
	})
	work, err := b.graph.WorkIn(b.input.Brought)
	work = slices.DeleteFunc(work, func(c *history.Commit) bool { return len(c.Parents) != 1 })
	if len(children) == 0 || len(work) < 2 || err != nil {
		return err
	}
	for _, p := range children {
		p.byHand = map[string]bool{}
	}
	for _, c := range work {
		own, err := b.graph.OwnDelta(ctx, c)
		for i := 0; i < len(children) && err == nil; i++ {
			err = children[i].noteEdits(own)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayCascade reports whether a tie acts on the deletion of a parent, and the backlog changed the parent's table.
func (s *selection) mayCascade(t tie) bool {
	return slices.Contains([]string{"CASCADE", "SET NULL", "SET DEFAULT"}, t.onDelete) && len(s.partsOf(t.index.Target)) > 0
}

// noteEdits is given what one commit changed.
func (p *part) noteEdits(own table.Delta) error {
	placeOf := func(l *table.Layout) int {
		return slices.IndexFunc(own.Tables, func(t table.TableDelta) bool { return t.Layout().ID == l.ID })
	}
	at := placeOf(p.To)
	if at < 0 {
		return nil
	}
	changesParent := slices.ContainsFunc(slices.Concat(own.From.Links(), own.To.Links()), func(link *table.Link) bool {
		return link.Broken == nil && link.Child.ID == p.To.ID && placeOf(link.Target) >= 0
	})
	for change, err := range own.Tables[at].Rows {
		if err != nil {
			return err
		}
		if _, seen := p.byHand[string(change.Key)]; !seen || changesParent {
			p.byHand[string(change.Key)] = !changesParent
		}
	}
	return nil
}
