package split

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// write writes the two commits, or returns none if what has been picked can't be put back. It may then pick more.
// Work that is turned down gets only the first.
func (b *backlog) write(ctx context.Context) (first, second *history.Commit, err error) {
	if first, second, err = b.writeAsEdits(ctx); first != nil || err != nil {
		return first, second, err
	}
	d, err := b.soundDraft(ctx)
	if d == nil {
		return nil, nil, err
	}
	drafts, err := b.drafts(ctx, d)
	if err != nil {
		return nil, nil, err
	}
	// A table that comes back whole would be sent whole. Everyone has it in the base, so the edits start from there.
	bulk, err := b.holdsTableInBulk()
	if err != nil {
		return nil, nil, err
	}
	drafts[0].Parents = []*history.Commit{b.tip()}
	if bulk {
		drafts[0].Parents = append(drafts[0].Parents, b.input.Bases[0])
		drafts[0].AgainstSecond = true
	}
	if first, err = b.graph.Write(ctx, drafts[0]); err != nil || b.turnsDown {
		return first, nil, err
	}
	drafts[1].Parents = []*history.Commit{first}
	if bulk {
		drafts[1].Parents = append(drafts[1].Parents, b.tip())
		drafts[1].AgainstSecond = true
	}
	second, err = b.graph.Write(ctx, drafts[1])
	return first, second, err
}

// holdsTableInBulk reports whether a table waits that the backlog dropped, or that one of its commits has whole.
func (b *backlog) holdsTableInBulk() (bool, error) {
	for _, p := range b.held.parts {
		if p.whole == "" && p.existing == "" || len(b.input.Bases) == 0 {
			continue
		}
		if p.To == nil {
			return true, nil
		}
		for _, c := range b.input.Brought {
			catalog, err := b.graph.Catalog(c)
			if err != nil {
				return false, err
			}
			if l := history.RefTo(p.To).In(catalog); l != nil && c.ChangeAt(catalog.Position(l.Name)).Whole {
				return true, nil
			}
		}
	}
	return false, nil
}

// writeAsEdits writes the commits without building any table, if the backlog only edits rows of a real base and few
// of those wait. Its cost then follows the backlog, however long ago that began.
func (b *backlog) writeAsEdits(ctx context.Context) (first, second *history.Commit, err error) {
	if !b.onlyEditsRows() {
		return nil, nil, nil
	}
	none := b.graph.Env.Empty()
	d := &draft{tip: none, data: none}
	back := make([]tree.Changes, len(b.change.To.Tables))
	again := slices.Clone(back)
	for _, p := range b.held.parts {
		held, err := table.CountChanges(ctx, p.heldChanges())
		if held.Total() > history.Bulk || err != nil {
			return nil, nil, err
		}
		d.rows += int(held.Total())
		at := b.change.To.Position(p.To.Name)
		again[at] = p.heldChanges()
		back[at] = rowops.Inverses(again[at])
	}
	drafts, err := b.drafts(ctx, d)
	if err != nil {
		return nil, nil, err
	}
	drafts[0].Parents = []*history.Commit{b.tip()}
	if first, err = b.graph.WriteEdits(ctx, drafts[0], back, chunk.Hash{}); first == nil || b.turnsDown {
		return first, nil, err
	}
	drafts[1].Parents = []*history.Commit{first}
	second, err = b.graph.WriteEdits(ctx, drafts[1], again, b.tip().Snapshot)
	if second == nil {
		return nil, nil, err
	}
	return first, second, nil
}

// onlyEditsRows reports whether the backlog changes no definition, and has a base that somebody made.
func (b *backlog) onlyEditsRows() bool {
	return b.change.From.Hash() == b.change.To.Hash() && b.input.Base.Data == nil
}

// heldChanges yields the changes that wait.
func (p *part) heldChanges() tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		if !p.holdsAny() {
			return
		}
		changes := p.Rows
		if p.whole == "" && p.existing == "" {
			changes = p.changesAt(maps.Keys(p.rows))
		}
		for c, err := range changes {
			if (err != nil || p.holdsChange(c)) && !yield(c, err) {
				return
			}
		}
	}
}

// drafts returns the two commits, but for their parents.
func (b *backlog) drafts(ctx context.Context, d *draft) (drafts [2]history.Draft, err error) {
	work, err := b.graph.WorkIn(b.input.Brought)
	if err != nil {
		return drafts, err
	}
	d.rows += b.held.levelRows()
	holding, err := b.holding(ctx, d)
	if err != nil {
		return drafts, err
	}
	tip := b.tip()
	holding.Coauthored = slices.ContainsFunc(work, func(c *history.Commit) bool { return c.Author != tip.Author })
	what := changesIn(d.rows)

	first := history.Draft{Author: tip.Author, Time: tip.Time, Derived: true}
	second := first
	first.Message = "Hold back " + what + " for review"
	first.Fields = history.Fields{holding.Field()}
	if b.turnsDown {
		first.Message = "Take out " + what + " that a curator turned down"
		first.Fields = first.Fields.With(history.Field{Tag: history.TagTurnsDown})
	} else {
		first.Fields = first.Fields.With(history.Field{Tag: history.TagHeldAtHome})
	}
	first.Data = d.data
	holding.Waits = true
	second.Message = "Held for review: " + what
	cascades, err := b.graph.CascadeRecords(work)
	second.Fields = sourcesOf(work).With(cascades...).With(holding.Field())
	second.Data = d.tip
	return [2]history.Draft{first, second}, err
}

func (b *backlog) holding(ctx context.Context, d *draft) (h history.Holding, err error) {
	h = history.Holding{Tip: b.tip().Hash, Rows: d.rows, Clashes: b.clashes.count, Rules: b.rules}
	h.Definitions = len(b.held.views)
	for _, p := range b.held.parts {
		if p.whole != "" && p.redefined() {
			h.Definitions++
		}
	}
	for _, c := range b.input.Bases {
		h.Bases = append(h.Bases, c.Hash)
	}
	reasons, err := b.held.saveReasons(ctx, b.graph.Env)
	h.Reasons = reasons.Root()
	return h, err
}

// saveReasons returns a tree of why each thing waits, by record.RowPlace. A table that waits whole has no key, and
// neither has one of which a rule holds all the rows that existed.
func (s *selection) saveReasons(ctx context.Context, env *table.Env) (tree.Tree, error) {
	all := map[string]string{}
	for name, reason := range s.views {
		all[string(record.RowPlace(name, nil))] = reason
	}
	for _, p := range s.parts {
		for key, reason := range p.rows {
			all[string(record.RowPlace(p.Layout().Name, []byte(key)))] = reason
		}
		for _, l := range [...]*table.Layout{p.From, p.To} {
			if reason := cmp.Or(strings.Join(p.breached, "; "), p.whole); l != nil && reason != "" {
				all[string(record.RowPlace(l.Name, nil))] = reason
			}
		}
	}
	return treeOf(ctx, env, all)
}

// treeOf returns a tree of reasons, given by their places.
func treeOf(ctx context.Context, env *table.Env, all map[string]string) (tree.Tree, error) {
	return rowops.EmptyTree(env).Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for _, place := range slices.Sorted(maps.Keys(all)) {
			if !yield(tree.Edit{Key: []byte(place), Value: []byte(all[place])}, nil) {
				return
			}
		}
	})
}

// sourcesOf returns the records of where some commits took rows from: files and, before format 5, older versions.
func sourcesOf(work []*history.Commit) (facts history.Fields) {
	for _, c := range work {
		facts = facts.With(c.Fields.Tagged(history.TagImport)...).With(c.Fields.Tagged(history.TagTies)...)
	}
	return facts
}
