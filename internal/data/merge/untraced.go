package merge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// Moves are recorded in terms of a table's key. So they can't say which row is which once that key has come and gone.

// isUntraced reports whether the rows that a side changed in a table may be any of the base's. If the side has lost track
// of the rows altogether, and the other worked on them, the step gives up on the table instead.
func (s *step) isUntraced(ctx context.Context, p *tablePlan, side Side) (bool, error) {
	lost, err := s.lostTrack(p, side)
	switch {
	case err != nil:
		return false, err
	case !lost:
		return s.changesFormerKey(ctx, p, side)
	case p.Only != Base:
		return true, nil
	}
	worker, isConverted := s.keepers[p.Sides[Base].ID]
	if !isConverted {
		worker = side.Other()
	}
	changes, err := s.mergedChanges(ctx, p, worker)
	if err != nil {
		return false, err
	}
	for _, err := range changes {
		return true, cmp.Or(err, s.giveUpOn(p))
	}
	return true, nil
}

// lostTrack reports whether nothing leads from the base's rows to a side's. That is so if the table lost its key, if both
// sides changed that, or if the side's own history hides its rows.
func (s *step) lostTrack(p *tablePlan, side Side) (bool, error) {
	if p.Rekeyed && p.Layout.Keyless() || p.dropsKey(side) || !hasKeyOf(p.Sides[Base], p.Sides[side]) {
		return true, nil
	}
	return s.passedOtherKeys(p, side)
}

// passedOtherKeys reports whether a side changed a table's key twice, dropped the table and made it again, or moved rows
// under a key that the merge doesn't use.
func (s *step) passedOtherKeys(p *tablePlan, side Side) (bool, error) {
	commits, err := s.reshapersOf(side)
	if err != nil {
		return false, err
	}
	breaks := 0
	for _, c := range commits {
		was, now, err := s.layoutsAround(c, p.Sides[Base])
		if err != nil {
			return false, err
		}
		if len(c.Parents) == 1 && was != now && !hasKeyOf(was, now) {
			breaks++
		}
		if now != nil && !hasKeyOf(now, p.Layout) && !hasKeyOf(now, cmp.Or(s.rekeyed[p.Sides[Base].ID], p.Sides[Base])) {
			return true, nil // a third key, which a merge may have replaced
		}
		spaces, err := s.graph.Env.MovedSpaces(c.Fields.Moves())
		isLost := func(l *table.Layout) bool {
			return l != nil && slices.Contains(spaces, l.KeySpace()) && !hasKeyOf(l, p.Layout)
		}
		if isLost(was) || isLost(now) || err != nil {
			return err == nil, err
		}
	}
	return breaks > 1, nil
}

// checkNewRows is for a table that was converted to a new key. It gives up on that if both sides added a row with one old
// key and another new one, since those may be one row.
func (s *step) checkNewRows(ctx context.Context, p *tablePlan) error {
	if !p.Rekeyed || p.Only != Base || s.rekeyed[p.Sides[Base].ID].Keyless() {
		return nil
	}
	former := s.toFormerKey(p)
	added := map[string]string{}
	keeper := s.keepers[p.Sides[Base].ID]
	for _, side := range [...]Side{keeper, keeper.Other()} {
		changes, err := s.mergedChanges(ctx, p, side)
		if err != nil || side != keeper && len(added) == 0 {
			return err
		}
		for c, err := range changes {
			row, _ := rowops.ConvertRow(former, rowops.Row{Key: c.Key, Data: c.New}) // a row without an old key is like no row
			switch key, found := added[string(row.Key)]; {
			case err != nil:
				return err
			case c.Old != nil || row.Key == nil:
			case side == keeper:
				added[string(row.Key)] = string(c.Key)
			case found && key != string(c.Key):
				return s.giveUpOn(p)
			}
		}
	}
	return nil
}

// toFormerKey returns a converter from a table's new key to the base's.
func (s *step) toFormerKey(p *tablePlan) *table.Converter {
	former := table.NewConverter(p.Layout, s.rekeyed[p.Sides[Base].ID])
	former.Lenient = true
	return former
}

// giveUpOn has the step start afresh, and leave a table's rows unmatched.
func (s *step) giveUpOn(p *tablePlan) error {
	s.unmatched = append(s.unmatched, p.Sides[Base].ID)
	return errUnmatched
}

// errUnmatched means that the step has noted a table whose rows can't be matched. A new step must take its place, since this
// one may have converted that table.
var errUnmatched = errors.New("the rows of a table can't be matched")

// isAtStake reports whether it can matter which of a table's rows is which: both sides changed one, it has
// children, or its key is new or hidden.
func (s *step) isAtStake(p *tablePlan) bool {
	return p.contested || p.Rekeyed || p.Layout.Keyless() || slices.ContainsFunc(s.merged.Catalog().Links(), func(link *table.Link) bool { return link.Target == p.Layout })
}

// dropsKey reports whether a side dropped the table's key, even one that it had only just given it.
func (p *tablePlan) dropsKey(side Side) bool {
	return p.Layout.Keyless() && slices.ContainsFunc(p.Columns, func(c *definitions.Column) bool {
		return c.IsRemadeBy(side) && c.Sides[side].WasUnkeyed()
	})
}

// hasKeyOf reports whether two layouts are both there, and their keys have the same columns.
func hasKeyOf(a, b *table.Layout) bool {
	return a != nil && b != nil && table.NewConverter(a, b).SameKeyColumns()
}

// layoutsAround returns a table as a commit found it and left it, or nil where it isn't.
func (s *step) layoutsAround(c *history.Commit, l *table.Layout) (was, now *table.Layout, err error) {
	after, err := s.graph.Catalog(c)
	if err != nil || len(c.Parents) == 0 {
		return nil, nil, err
	}
	parent, err := s.graph.Load(c.Parents[0])
	if err != nil {
		return nil, nil, err
	}
	before, err := s.graph.Catalog(parent)
	if err != nil {
		return nil, nil, err
	}
	return history.RefTo(l).In(before), history.RefTo(l).In(after), nil
}

// reshapersOf returns the commits of a side that may have changed a definition or moved a row. For a commit that writes
// held rows again, it returns the work behind that.
func (s *step) reshapersOf(side Side) ([]*history.Commit, error) {
	commits, err := s.commitsOf(side, history.Reshaping().Or(history.Moving()))
	if err != nil {
		return nil, err
	}
	return s.graph.WorkIn(commits)
}

// changesFormerKey is for a table that was converted to a new key. It reports whether the two keys disagree on which of a
// side's rows is which: one old key has left a new key and come to another, or a new key has another old one.
func (s *step) changesFormerKey(ctx context.Context, p *tablePlan, side Side) (bool, error) {
	if !p.Rekeyed {
		return false, nil
	}
	former := s.toFormerKey(p)
	changes, err := s.mergedChanges(ctx, p, side)
	if err != nil {
		return false, err
	}
	seen := map[string]bool{}
	for c, err := range changes {
		was, _ := rowops.ConvertRow(former, rowops.Row{Key: c.Key, Data: c.Old}) // a row without an old key is like no row
		now, _ := rowops.ConvertRow(former, rowops.Row{Key: c.Key, Data: c.New})
		switch key := string(was.Key) + string(now.Key); {
		case err != nil:
			return false, err
		case former.To.Keyless() && c.New == nil: // the row may have another value in what is now the key
			return true, nil
		case former.To.Keyless() || bytes.Equal(was.Key, now.Key):
		case was.Key != nil && now.Key != nil || seen[key]:
			return true, nil
		default:
			seen[key] = true
		}
	}
	return false, nil
}

// movesOf returns the net changes of key that a side made in a table, and the keys that it used again.
func (s *step) movesOf(ctx context.Context, p *definitions.Table, side Side) ([]table.KeyChange, error) {
	commits, err := s.commitsOf(side, nil)
	if err != nil {
		return nil, err
	}
	return s.routes[side].Changes(ctx, s.graph, commits, table.TableDelta{From: p.Sides[Base], To: cmp.Or(p.Layout, p.Sides[side])})
}
