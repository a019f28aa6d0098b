package moves

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A refill from a query may have brought back, under another key, any row that its side has lost in any commit. So the
// lost rows and the refills' are one group. Otherwise an answer could leave a row there twice, or not at all.
// Rows that a query made from the table's own count as a refill's if the side has renumbered a new row onto an old key.
// Whole copies of its own rows can't be rows that were gone by then, so they count only if the side has gone on to lose one.

// listRefills lists the keys of that group, unless nothing can clash with those.
func (t *tracker) listRefills(ctx context.Context, side Side) error {
	if t.Layouts[side] == nil || t.Keyless() || len(t.Contested)+len(t.referred)+len(t.links) == 0 {
		return nil
	}
	commits, err := t.merger.Refills(side)
	if err != nil {
		return err
	}
	tags, err := t.refillTags(side, commits)
	if err != nil {
		return err
	}
	var refilled [][]byte
	var refills []*history.Commit
	for _, c := range commits {
		keys, err := t.refilledBy(ctx, c, side, tags)
		if err != nil {
			return err
		}
		if len(keys) > 0 {
			refilled = append(refilled, keys...)
			refills = append(refills, c)
		}
	}
	if len(refilled) == 0 {
		return nil
	}
	if kept, err := t.keptOriginals(ctx, side, refills); kept || err != nil {
		return err
	}
	lost, err := t.lostBy(ctx, side)
	if len(lost) > 0 {
		keys := append(refilled, lost...)
		slices.SortFunc(keys, bytes.Compare)
		t.refills[side].add(slices.CompactFunc(keys, bytes.Equal))
	}
	return err
}

// keptOriginals reports whether a side's refills only copied rows of the table itself, which the side is sure to have still.
func (t *tracker) keptOriginals(ctx context.Context, side Side, refills []*history.Commit) (bool, error) {
	if !t.merger.Committed || t.trails[side] != nil || t.Untraced[side] || slices.ContainsFunc(refills, mayBringBack) {
		return false, nil
	}
	g := t.merger.Graph
	commits, err := t.merger.Commits(side, MayDelete())
	if err != nil {
		return false, err
	}
	earlier := g.Ancestry(refills[0])
	for _, c := range refills[1:] {
		if follows, err := g.IsAncestor(refills[0], c); !follows {
			return false, err
		}
	}
	var later []*history.Commit
	for _, c := range commits {
		isEarlier, err := earlier.Contains(c)
		if err != nil {
			return false, err
		}
		if !isEarlier || c.Hash == refills[0].Hash {
			later = append(later, c)
		}
	}
	deleted, err := LogOf(later).deletedFrom(ctx, g, t.Layout)
	return len(deleted) == 0, err
}

// mayBringBack reports whether a commit has a refill that is more than a copy of its table's own rows.
func mayBringBack(c *history.Commit) bool {
	return slices.ContainsFunc(c.Fields.Tagged(history.TagRefilled), func(f history.Field) bool { return !f.IsOwnCopy() })
}

// refillTags returns the tags of the fields that mark a refill among a side's commits.
func (t *tracker) refillTags(side Side, commits []*history.Commit) ([]history.Tag, error) {
	derives := func(c *history.Commit) bool { return len(c.Fields.Tagged(history.TagDerived)) > 0 }
	if t.trails[side] != nil && slices.ContainsFunc(commits, derives) {
		if displaces, err := t.displacesARow(side); displaces || err != nil {
			return []history.Tag{history.TagRefilled, history.TagDerived}, err
		}
	}
	return []history.Tag{history.TagRefilled}, nil
}

// displacesARow reports whether a side's moves bring a row that the base lacks to a key that the base has. A row that comes
// from no key may have been typed in, so it counts only if the base's row doesn't live on under another.
func (t *tracker) displacesARow(side Side) (bool, error) {
	had, has := map[string]bool{}, map[string]bool{}
	var origins, departures []string
	for c, err := range t.changesOf(side) {
		if err != nil {
			return false, err
		}
		had[string(c.Key)] = c.Old != nil
		has[string(c.Key)] = c.New != nil
		if c.Old == nil || c.New == nil {
			continue
		}
		origin, errCame := t.trails[side].Came(c.Key)
		went, errWent := t.trails[side].Went(c.Key)
		switch err := errors.Join(errCame, errWent); {
		case err != nil:
			return false, err
		case origin == nil && went != nil && !bytes.Equal(went, c.Key):
			departures = append(departures, string(went))
		default:
			origins = append(origins, string(origin))
		}
	}
	return slices.ContainsFunc(origins, func(key string) bool { return !had[key] }) ||
		slices.ContainsFunc(departures, func(key string) bool { return !has[key] }), nil
}

// refilledBy returns the keys under which a commit removed or added a row, if it refilled the table.
func (t *tracker) refilledBy(ctx context.Context, c *history.Commit, side Side, tags []history.Tag) (keys [][]byte, err error) {
	to, err := t.converterFromRefilled(c, side, tags)
	if to == nil {
		return nil, err
	}
	moves, err := respelled(t.merger.Graph.Env, c.Fields.Moves(), to)
	if err != nil {
		return nil, err
	}
	for move, err := range moves.All() {
		if err != nil {
			return nil, err
		}
		keys = append(keys, move.Key)
	}
	for edit, err := range convertedEdits(ctx, t.merger.Graph, c, to) {
		if err != nil {
			return nil, err
		}
		if edit.Old == nil || edit.New == nil {
			keys = append(keys, bytes.Clone(edit.Key))
		}
	}
	return keys, nil
}

// converterFromRefilled returns a converter from the version of the table that a commit refilled, or nil. The commit may
// also have a copy, which has since taken its place.
func (t *tracker) converterFromRefilled(c *history.Commit, side Side, tags []history.Tag) (*table.Converter, error) {
	marks := c.Fields.Without(func(f history.Field) bool { return !slices.Contains(tags, f.Tag) })
	if len(marks) == 0 {
		return nil, nil
	}
	catalog, err := t.merger.Graph.Catalog(c)
	if err != nil {
		return nil, err
	}
	for _, l := range slices.Concat(t.Layouts[side], []*table.Layout{t.Layout}) {
		own := history.RefTo(l).In(catalog)
		if own == nil || !slices.ContainsFunc(marks, func(f history.Field) bool { return f.Table == own.ID }) {
			continue
		}
		if to := table.NewLenientConverter(own, t.Layout); to.SameKeyColumns() {
			return to, nil
		}
	}
	return nil, nil
}

// lostBy returns the keys of the base's rows that a side may no longer have there, and those of its new rows that have the
// cells of such a row. Those may be a batch of the refill that left no record.
func (t *tracker) lostBy(ctx context.Context, side Side) (keys [][]byte, err error) {
	lost := map[chunk.Hash]bool{}
	added := map[string]chunk.Hash{}
	for c, err := range t.changesOf(side) {
		gone := c.Old != nil && c.New == nil
		if c.Old != nil && !gone && err == nil {
			gone, err = t.disturbs(ctx, side, c.Key)
		}
		switch {
		case err != nil:
			return nil, err
		case gone:
			keys = append(keys, bytes.Clone(c.Key))
			lost[chunk.Sum(c.Old)] = true
		case c.Old == nil:
			added[string(c.Key)] = chunk.Sum(c.New)
		}
	}
	for key, cells := range added {
		if lost[cells] {
			keys = append(keys, []byte(key))
		}
	}
	for key, err := range t.trails[side].keys() { // rows that differ only in a dropped column show no change
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func (t *tracker) isRefilled(side Side, key []byte) bool { return t.refills[side][string(key)] != nil }

// WithRefillsBetween returns the facts of work that goes from one commit back to another, in some tables. To take a refill
// back is a refill too, so they name those of the tables that were refilled on the way.
func WithRefillsBetween(g *history.Graph, facts history.Fields, from, to *history.Commit, tables []*table.Layout) (history.Fields, error) {
	shared, err := g.Common([]*history.Commit{from}, []*history.Commit{to})
	if err != nil {
		return nil, err
	}
	commits, err := shared.MissingOf(history.Tagged(history.TagRefilled, history.TagDerived, history.TagHolding), from, to)
	if err == nil {
		commits, err = g.WorkIn(commits)
	}
	if err != nil {
		return nil, err
	}
	for _, c := range commits {
		catalog, err := g.Catalog(c)
		if err != nil {
			return nil, err
		}
		for _, l := range tables {
			own := history.RefTo(l).In(catalog)
			for _, tag := range [...]history.Tag{history.TagRefilled, history.TagDerived} {
				if own != nil && c.Fields.Marks(tag, own.ID) {
					facts = facts.WithMark(tag, l.ID)
				}
			}
		}
	}
	return facts, nil
}
