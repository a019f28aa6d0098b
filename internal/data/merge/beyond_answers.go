package merge

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// An answer puts rows that its conflict row doesn't show: it mends a constraint, or brings back what went with a parent.
// It finds those by their IDs, and so can't tell that a query's copy stands for a row that has ended. Nor can it give a child
// back to its parent, once the column refers to another table. Where an answer may reach such rows, the tables clash whole.

// checkReach gives up on a table, if an answer to one of this source's conflicts may reach rows that it can't put right.
func (s *step) checkReach(ctx context.Context) error {
	if s.trying || s.found.Count() == s.conflicts.Count() {
		return nil
	}
	asked := map[table.ID]bool{}
	tangled := map[table.ID][]rowops.Row{}
	for c, err := range s.found.All(nil) {
		if err != nil {
			return err
		}
		if c.Source != len(s.sources) || c.Key == nil || c.InCell() {
			continue
		}
		asked[c.Table.ID] = true
		for _, m := range c.Members {
			asked[m.Table.ID] = true
			tangled[m.Table.ID] = append(tangled[m.Table.ID], m.Sides[:]...)
		}
		if err := s.checkBrokenByCopy(ctx, c); err != nil {
			return err
		}
	}
	if len(asked) == 0 {
		return nil
	}
	if err := s.checkOriginals(ctx, tangled); err != nil {
		return err
	}
	if err := s.checkCascades(ctx, Ours, asked); err != nil {
		return err
	}
	return s.checkCascades(ctx, Theirs, asked)
}

// checkBrokenByCopy gives up on a table in which a copy breaks a constraint. The side that lacks it would delete it.
func (s *step) checkBrokenByCopy(ctx context.Context, c *record.Conflict) error {
	if !c.Kind.IsConstraint() {
		return nil
	}
	p := s.planOf(c.Table)
	for _, side := range [...]Side{Ours, Theirs} {
		copies, err := p.copies(ctx, side)
		if err != nil {
			return err
		}
		isCopy := func(key []byte) bool {
			_, found := slices.BinarySearchFunc(copies, key, bytes.Compare)
			return found
		}
		mayBeItsRival := c.Kind == record.Unique && len(copies) > 0 // such a conflict names only one of its two rows
		if mayBeItsRival || slices.ContainsFunc(c.Keys(), isCopy) {
			return s.giveUpOn(p)
		}
		if err := s.checkCopiesBelow(ctx, p, side); err != nil {
			return err
		}
	}
	return nil
}

// checkOriginals gives up on a tangled table, if an answer may put originals in the place of a side's copies, and those may
// then break a constraint. That side lacks them, so the next answer could delete them too.
func (s *step) checkOriginals(ctx context.Context, tangled map[table.ID][]rowops.Row) error {
	for _, p := range s.plans {
		rows := tangled[p.Layout.ID]
		if len(rows) == 0 {
			continue
		}
		for _, side := range [...]Side{Ours, Theirs} {
			if may, err := s.originalsMayMisfit(ctx, p, side, rows); err != nil {
				return err
			} else if may {
				return s.giveUpOn(p)
			}
		}
	}
	return nil
}

// originalsMayMisfit reports whether a side with copies requires a value that a tangled row lacks, has other rules, or has
// written other rows under a UNIQUE one.
func (s *step) originalsMayMisfit(ctx context.Context, p *tablePlan, side Side, tangled []rowops.Row) (bool, error) {
	copies, err := p.copies(ctx, side)
	if len(copies) == 0 {
		return false, err
	}
	lacksValue := func(row rowops.Row) bool { return breaksNotNull(p.Layout, row) }
	if slices.ContainsFunc(tangled, lacksValue) || !schemaops.SameRules(p.Sides[Ours], p.Sides[Theirs]) {
		return true, nil
	}
	if !slices.ContainsFunc(p.Layout.Indexes, func(index table.Index) bool { return index.Unique }) {
		return false, nil
	}
	changes, err := s.mergedChanges(ctx, p, side)
	if err != nil {
		return false, err
	}
	for c, err := range changes {
		if _, isCopy := slices.BinarySearchFunc(copies, c.Key, bytes.Compare); c.New != nil && !isCopy || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

func breaksNotNull(l *table.Layout, row rowops.Row) bool {
	values, _ := rowops.Decode(l, row.Key, row.Data) // one that can't be read is refused when it is shown
	for i, v := range values {
		if v.IsNull() && l.Columns[i].NotNull {
			return true
		}
	}
	return false
}

// checkCopiesBelow gives up on a table with a broken constraint, and on a descendant in which a side has copies. Those would
// go with a parent that the answer deletes.
func (s *step) checkCopiesBelow(ctx context.Context, p *tablePlan, side Side) error {
	for _, l := range descendantsOf(s.merged.Catalog().Links(), p.Layout) {
		child := s.planOf(l)
		copies, err := child.copies(ctx, side)
		if err != nil {
			return err
		}
		if len(copies) == 0 {
			continue
		}
		if child != p && p.hasBase() {
			s.unmatched = append(s.unmatched, p.Sides[Base].ID)
		}
		return s.giveUpOn(child)
	}
	return nil
}

// copies returns the keys of a side's new rows that may stand for ones which it has ended, unless the table clashes whole.
func (p *tablePlan) copies(ctx context.Context, side Side) ([][]byte, error) {
	if p.Unmatched || !p.hasBase() || p.Sides[side] == nil {
		return nil, nil
	}
	return p.moves.Copies(ctx, side)
}

// checkCascades gives up on a table from which a side has deleted a row that may come back, if its children can't.
// The tables whose conflicts may call for that row go with it.
func (s *step) checkCascades(ctx context.Context, side Side, asked map[table.ID]bool) error {
	links, err := s.actingLinks(ctx, side)
	if err != nil {
		return err
	}
	for _, p := range s.plans {
		if p.Unmatched || !p.hasBase() || p.Sides[side] == nil {
			continue
		}
		below := s.askedBelow(p, asked)
		if !asked[p.Layout.ID] && len(below) == 0 {
			continue
		}
		if stranded, err := s.mayStrandChildren(ctx, p, side, links); err != nil {
			return err
		} else if stranded {
			s.unmatched = append(s.unmatched, below...)
			return s.giveUpOn(p)
		}
	}
	return nil
}

// askedBelow returns a table's descendants that have such conflicts, as s.unmatched names them.
func (s *step) askedBelow(p *tablePlan, asked map[table.ID]bool) (below []table.ID) {
	for _, l := range descendantsOf(s.merged.Catalog().Links(), p.Layout) {
		if asked[l.ID] && l != p.Layout {
			sides := s.planOf(l).Sides
			below = append(below, cmp.Or(sides[Base], sides[Ours], l).ID)
		}
	}
	return below
}

// actingLinks returns the foreign keys that act on a deletion in the merged tables, and those that have done so for a side.
func (s *step) actingLinks(ctx context.Context, side Side) (links []*table.Link, err error) {
	catalog := s.merged.Catalog()
	acted, err := s.cascadesOf(ctx, side)
	for _, cascade := range append(acted, history.CascadesOf(catalog)...) {
		if link := cascade.In(catalog); link != nil {
			links = append(links, link)
		}
	}
	return links, err
}

// mayStrandChildren reports whether a side has deleted from a table, from which some links lead to rows with other IDs, or to a
// column that is unknown or refers elsewhere by now.
func (s *step) mayStrandChildren(ctx context.Context, p *tablePlan, side Side, links []*table.Link) (bool, error) {
	reached := descendantsOf(links, p.Layout)
	if len(reached) == 0 {
		return false, nil
	}
	if ended, err := p.moves.EndedAny(ctx, side); !ended {
		return false, err
	}
	for _, link := range links {
		if link.Target != p.Layout && !slices.Contains(reached, link.Target) {
			continue
		}
		if history.IsUntraced(link) || s.merged.Catalog().IsRepointed(link) {
			return true, nil
		}
		if renamed, err := s.mayHaveOtherIDs(ctx, s.planOf(link.Child), p, side); renamed || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// mayHaveOtherIDs reports whether a side may still have children that it seems to have ended: as a query's copies, or under
// the keys that an old commit gave them.
func (s *step) mayHaveOtherIDs(ctx context.Context, child, parent *tablePlan, side Side) (bool, error) {
	if child.Unmatched || !child.hasBase() {
		return false, nil
	}
	if child != parent { // or its ended rows and its copies are one tangle
		if copies, err := child.copies(ctx, side); len(copies) > 0 || err != nil {
			return err == nil, err
		}
	}
	past, err := s.pastOf(side)
	if err != nil {
		return false, err
	}
	moved, err := past.OldChanges(ctx, child.Layout, rowops.ListChanges())
	return len(moved) > 0, err
}
