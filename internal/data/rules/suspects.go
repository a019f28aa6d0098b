package rules

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// unvouched returns the commits that no curator made or chose to merge in, and that have not landed on main at home.
func (r Rules) unvouched(ctx context.Context, g *history.Graph, commits []*history.Commit, names nameCheck) ([]*history.Commit, error) {
	return r.notTakenBy(ctx, g, commits, names, (*history.Commit).IsChosen)
}

// isDecision reports whether a commit ends a review, or rejects something.
func isDecision(c *history.Commit) bool { return c.IsChosen() && (c.IsReview() || c.TurnsDown()) }

// notTakenBy is unvouched, where only some of the curators' merges count.
func (r Rules) notTakenBy(ctx context.Context, g *history.Graph, commits []*history.Commit, names nameCheck, counts func(*history.Commit) bool) (suspects []*history.Commit, err error) {
	if !r.HoldsAny() {
		return nil, nil
	}
	landed := map[chunk.Hash]bool{}
	chosen := map[chunk.Hash]bool{}
	for _, c := range slices.Backward(commits) {
		if !landed[c.Hash] {
			landed[c.Hash], err = r.hasLanded(ctx, g, c, commits, names)
		}
		switch {
		case err != nil:
			return nil, err
		case landed[c.Hash]:
			for _, h := range c.Parents {
				landed[h] = true
			}
		case chosen[c.Hash] || names.passed[c.Hash]:
		case r.isSuspect(c):
			suspects = append(suspects, c)
		case counts(c) && !r.outdated[c.Hash]:
			brought, err := r.chosenBy(g, c)
			if err != nil {
				return nil, err
			}
			for _, other := range brought {
				chosen[other.Hash] = true
			}
		}
	}
	return suspects, nil
}

// isSuspect reports whether the rules apply to a commit that has not landed, and that no curator has merged in.
func (r Rules) isSuspect(c *history.Commit) bool {
	return !r.Trusts(c.Author) || r.adopted[c.Hash] || c.WaitsForReview() && len(c.Holding().Rules) > 0
}

// adoptedIn returns the commits that members' merges by hand bring into a backlog. A curator who made one of those did so
// for a side branch, and it is the member who chose it for this one. So it is judged as the member's.
func (r Rules) adoptedIn(g *history.Graph, commits []*history.Commit) (map[chunk.Hash]bool, error) {
	const sinceFormat = 6
	adopted := map[chunk.Hash]bool{}
	for _, c := range commits {
		if !c.IsChosen() || r.Trusts(c.Author) || c.Stamp() < sinceFormat {
			continue
		}
		brought, err := g.BroughtBy(c)
		if err != nil {
			return nil, err
		}
		for _, other := range brought {
			adopted[other.Hash] = true
		}
	}
	return adopted, nil
}

// chosenBy returns what a curator's merge lets through. What her own main had got from a carrier, she has not chosen.
func (r Rules) chosenBy(g *history.Graph, merge *history.Commit) (chosen []*history.Commit, err error) {
	brought, err := g.BroughtBy(merge)
	unchosen := merge.HadOnMain()
	if len(unchosen) == 0 || err != nil {
		return brought, err
	}
	landed := g.Ancestry()
	if r.main != nil {
		landed.Add(r.main)
	}
	for _, c := range slices.Backward(brought) {
		if !unchosen[c.Hash] {
			chosen = append(chosen, c)
			continue
		}
		for _, h := range c.Parents {
			unchosen[h] = true
		}
		if has, err := landed.Contains(c); err != nil {
			return nil, err
		} else if has {
			chosen = append(chosen, c)
		}
	}
	return chosen, nil
}

// hasLanded reports whether one of a backlog's commits is a lander's merge into main at home. Where names are proved,
// its own word for that counts only if main has it. So it is if the rules have become stricter without its knowledge: a
// home that has been replaced may go on landing work.
func (r Rules) hasLanded(ctx context.Context, g *history.Graph, c *history.Commit, commits []*history.Commit, names nameCheck) (bool, error) {
	if !c.LandedAtHome() || r.NamesProved {
		return c.LandedAtHome() && names.onMain[c.Hash], nil
	}
	if r.main != nil {
		if onMain, err := g.IsAncestor(c, r.main); onMain || err != nil {
			return onMain, err
		}
	}
	if own, err := Alone(ctx, g, c); !r.guardsMoreThan(own) || err != nil {
		return true, err
	}
	base, err := g.Load(partedAt(commits, c))
	if err != nil {
		return false, err
	}
	then, err := Alone(ctx, g, base)
	return !r.guardsMoreThan(then), err // the backlog itself may have relaxed them
}

// partedAt returns the commit at which the shared line under one of a backlog's commits leaves the backlog, or begins.
func partedAt(commits []*history.Commit, from *history.Commit) chunk.Hash {
	at := from.Hash
	for _, c := range slices.Backward(commits) {
		if c.Hash == at && len(c.Parents) > 0 {
			at = c.OnSharedLine()
		}
	}
	return at
}

// writings are the tables and views that some commits changed. A table is there by its folded names and by its IDs, since
// another commit may have renamed or rebuilt it.
type writings struct {
	// names and ids say, of each, whether its definition was changed.
	names map[string]bool
	ids   map[table.ID]bool
}

// writtenBy returns what the authors of some commits changed in them.
func writtenBy(ctx context.Context, g *history.Graph, commits []*history.Commit) (w writings, err error) {
	w = writings{names: map[string]bool{}, ids: map[table.ID]bool{}}
	for _, c := range commits {
		switch {
		case len(c.Parents) < 2 || c.Holding() != nil: // a split's second parent only saves bytes
			err = w.addEdited(ctx, g, c)
		case !c.Resolutions.IsZero(): // a clean merge writes nothing
			err = w.addSettled(ctx, g, c)
		}
		if err != nil {
			return w, err
		}
	}
	return w, nil
}

// haveMade reports whether a breach may be their doing. Rows that they wrote are no change of a definition. But
// in a table that is new or has a new key, no other rule looks at those.
func (w writings) haveMade(b Breach) bool {
	return w.have(b, b.Rule == Curators && b.From != nil && b.To != nil)
}

// haveDefined reports whether they made, altered or dropped what a breach is about, or wrote the rules or the members there.
func (w writings) haveDefined(b Breach) bool { return w.have(b, true) }

// haveAnyAbove reports whether they wrote a table that one of a catalog's refers to, however far up. A clean merge has
// rows follow their parents' new keys, so those change though no commit wrote them.
func (w writings) haveAnyAbove(catalog *table.Catalog, l *table.Layout) bool {
	return slices.ContainsFunc(lineAbove(catalog, l)[1:], func(above *table.Layout) bool { return w.have(Breach{From: above, Name: above.Name}, false) })
}

// lineAbove returns a table, which may be nil, and then all that it refers to, however far up.
func lineAbove(catalog *table.Catalog, l *table.Layout) []*table.Layout {
	line := []*table.Layout{l}
	for i := 0; i < len(line) && l != nil; i++ {
		for _, link := range catalog.Links() {
			if link.Broken == nil && link.Child.ID == line[i].ID && !slices.Contains(line, link.Target) {
				line = append(line, link.Target)
			}
		}
	}
	return line
}

func (w writings) have(b Breach, onlyDefined bool) bool {
	counts := func(defined, written bool) bool { return defined || written && !onlyDefined }
	if defined, written := w.names[table.Fold(b.Name)]; counts(defined, written) {
		return true
	}
	for _, l := range []*table.Layout{b.From, b.To} {
		if l == nil {
			continue
		}
		_, named := w.names[table.Fold(l.Name)]
		if defined, written := w.ids[l.ID]; counts(defined, written || named) {
			return true
		}
	}
	return false
}

// note adds a table, whose rows were written or whose definition was changed.
func (w writings) note(l *table.Layout, defined bool) {
	defined = defined || l.IsReserved()
	w.names[table.Fold(l.Name)] = w.names[table.Fold(l.Name)] || defined
	w.ids[l.ID] = w.ids[l.ID] || defined
}

func (w writings) add(delta table.Delta) {
	for _, name := range delta.ChangedViews() {
		w.names[table.Fold(name)] = true
	}
	for _, t := range delta.Tables {
		if comesToNothing(t) {
			continue
		}
		for _, l := range []*table.Layout{t.From, t.To} {
			if l != nil {
				w.note(l, !table.SameSchema(t.From, t.To))
			}
		}
	}
}

// addEdited adds what differs between a commit and its first parent.
func (w writings) addEdited(ctx context.Context, g *history.Graph, c *history.Commit) (err error) {
	var parent *history.Commit
	if len(c.Parents) > 0 {
		if parent, err = g.Load(c.Parents[0]); err != nil {
			return err
		}
	}
	delta, err := g.Delta(ctx, parent, c)
	if err == nil {
		w.add(delta)
	}
	return err
}

// addSettled adds what a merge had conflict rows in, and what was edited while it was open. That is where it differs from
// the merge of its parents.
func (w writings) addSettled(ctx context.Context, g *history.Graph, c *history.Commit) error {
	catalog, err := g.Catalog(c)
	if err != nil {
		return err
	}
	for r, err := range record.Resolutions(g, c) {
		if err != nil {
			return err
		}
		name := rowops.TextOf(r.Get("table_name"))
		if l := catalog.Table(name); l != nil {
			w.note(l, r.Get("row_key").IsNull())
		} else {
			w.names[table.Fold(name)] = true
		}
	}
	edits, _, err := Reopen(ctx, g, c)
	if err == nil {
		w.add(edits)
	}
	return err
}

// Reopen makes a merge again. It returns the conflict rows that this has, and what was changed while it was open.
func Reopen(ctx context.Context, g *history.Graph, c *history.Commit) (table.Delta, *record.Ledger, error) {
	committed, err := g.Snapshot(ctx, c)
	if err != nil {
		return table.Delta{}, nil, err
	}
	m, err := MergerOf(ctx, g, c.Parents)
	if err != nil {
		return table.Delta{}, nil, err
	}
	opened, err := m.Result(ctx)
	if err != nil {
		return table.Delta{}, nil, err
	}
	_, conflicts := m.State()
	edits, err := table.Diff(ctx, opened.Data, committed)
	return edits, conflicts, err
}
