package merge

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A patch is the changes that lead from one version to another.
type patch struct {
	from, to Version
	// only is the one table to be changed, or zero for all.
	only history.TableRef
}

// redo returns a version with acts done or undone in it. Whatever clashes there equals nothing, as in a virtual base.
// It leaves out the acts of commits that are not known, and reports whether there were none.
func (m *Merger) redo(ctx context.Context, v Version, acts history.Acts, known *history.Ancestry) (_ Version, whole bool, err error) {
	if len(acts) == 0 {
		return v, true, nil
	}
	start, err := v.Snapshot(ctx, m.graph)
	if err != nil {
		return Version{}, false, err
	}
	general := newRedoPlan(m.graph, acts.Within(scopesOf(start.Catalog, acts)[0].has, history.TableRef{}), known)
	general.inOneTable = history.Acts{}
	if v, err = m.followPlan(ctx, v.With(start, nil), general); err != nil {
		return Version{}, false, err
	}
	whole = len(general.left) == 0
	for _, s := range scopesOf(start.Catalog, acts, general.inOneTable)[1:] {
		data, err := startAgain(ctx, *v.Data, start, s.table)
		if err != nil {
			return Version{}, false, err
		}
		plan := newRedoPlan(m.graph, acts.Within(s.has, s.table), known)
		if v, err = m.followPlan(ctx, v.With(data, nil), plan); err != nil {
			return Version{}, false, err
		}
		whole = whole && len(plan.left) == 0
	}
	return v, whole, nil
}

// followPlan returns a version with a plan's patches merged into it.
func (m *Merger) followPlan(ctx context.Context, v Version, plan *redoPlan) (Version, error) {
	patches, err := plan.patches()
	for i := 0; i < len(patches) && err == nil; i++ {
		patches[i].to, err = patches[i].target(ctx, m.graph)
	}
	if err == nil {
		patches, err = m.cancelOpposites(ctx, patches)
	}
	for i := 0; i < len(patches) && err == nil; i++ {
		v, err = m.patched(ctx, v, patches[i])
	}
	return v, err
}

// patched returns a version with a patch merged into it. Whatever clashes is unknown there.
func (m *Merger) patched(ctx context.Context, v Version, p patch) (Version, error) {
	inner, err := startFrom(ctx, m.graph, v)
	if err != nil {
		return Version{}, err
	}
	if _, err := inner.runStep(ctx, source{base: p.from, theirs: p.to, editsFollow: true}, false); err != nil {
		return Version{}, err
	}
	merged, err := inner.asBase(ctx)
	if err != nil {
		return Version{}, err
	}
	v.HasUnknownCells = v.HasUnknownCells || merged.HasUnknownCells
	return v.With(*merged.Data, merged.Unknown), nil
}

// target returns the version that the patch leads to. For one table, that is what a restore of it would make.
func (p patch) target(ctx context.Context, g *history.Graph) (Version, error) {
	if p.only == (history.TableRef{}) {
		return p.to, nil
	}
	from, err := p.from.Snapshot(ctx, g)
	if err != nil {
		return Version{}, err
	}
	to, err := p.to.Snapshot(ctx, g)
	if err != nil {
		return Version{}, err
	}
	data, err := withTableOf(from, to, p.only)
	if err != nil {
		return Version{}, err
	}
	restored := p.only.In(data.Catalog)
	data, err = Retrace(ctx, g, p.from.Commit, p.to.Commit, data, func(l *table.Layout) bool { return l == restored })
	return Version{Commit: p.from.Commit, Data: &data}, err
}

// startAgain takes back what the patches for all tables did to one table that has patches of its own.
func startAgain(ctx context.Context, data, start table.Snapshot, ref history.TableRef) (table.Snapshot, error) {
	if l := ref.In(data.Catalog); l != nil {
		e := data.Edit()
		err := e.ForgetMoves(ctx, l)
		if err == nil {
			data, err = e.Snapshot(ctx)
		}
		if err != nil {
			return data, err
		}
	}
	return withTableOf(data, start, ref)
}

// withTableOf returns a snapshot with one table as another has it, or without it.
func withTableOf(data, from table.Snapshot, ref history.TableRef) (table.Snapshot, error) {
	old := ref.In(data.Catalog)
	wanted := ref.In(from.Catalog)
	if wanted == nil {
		tables := slices.DeleteFunc(data.Tables(), func(t table.Table) bool { return t.Layout == old })
		return data.Reassemble(tables, data.Catalog.Views)
	}
	return replaceTable(data, old, from.At(from.Catalog.Position(wanted.Name)))
}

// replaceTable returns a base with t in place of old, which may be nil, and of any other table of its name. Indexes and
// views whose names are then taken are left out: without them in the base, the sides are merely compared with each other.
func replaceTable(data table.Snapshot, old *table.Layout, t table.Table) (_ table.Snapshot, err error) {
	tables := slices.DeleteFunc(data.Tables(), func(other table.Table) bool {
		return old != nil && other.ID == old.ID || table.Fold(other.Name) == table.Fold(t.Name)
	})
	tables = append([]table.Table{t}, tables...)
	names := map[string]bool{}
	taken := func(name string) bool {
		was := names[table.Fold(name)]
		names[table.Fold(name)] = true
		return was
	}
	for _, t := range tables {
		taken(t.Name)
	}
	for i, t := range tables {
		schema := t.Clone()
		schema.Indexes = slices.DeleteFunc(schema.Indexes, func(index table.Index) bool { return !index.Constraint && taken(index.Name) })
		if len(schema.Indexes) == len(t.Indexes) {
			continue
		}
		if tables[i].Layout, err = table.Compile(schema.Clone()); err != nil {
			return data, err
		}
	}
	views := slices.DeleteFunc(slices.Clone(data.Catalog.Views), func(v table.View) bool { return taken(v.Name) })
	return data.Reassemble(tables, views)
}

// A redoPlan turns a sum of acts into patches. A commit's changes hold more than its own act: also those that it
// recorded or merged in. So it takes the newest commit first, and subtracts from the sum all that its changes hold.
type redoPlan struct {
	graph *history.Graph
	known *history.Ancestry
	// left holds the acts that no patch does yet.
	left history.Acts
	// inOneTable, unless it is nil, gets the acts that a plan for all tables meets, and that were done in one alone. Such
	// a table needs a plan of its own, in which they cancel against the same acts in all tables.
	inOneTable history.Acts
	// commits holds those that have been looked for, with nil for one that is not known.
	commits map[chunk.Hash]*history.Commit
	// These are all newest first. What is undone after something newer has been done may be a part of that.
	undoFirst, do, undoLast []patch
}

func newRedoPlan(g *history.Graph, acts history.Acts, known *history.Ancestry) *redoPlan {
	return &redoPlan{graph: g, known: known, left: acts, commits: map[chunk.Hash]*history.Commit{}}
}

// patches returns the patches in the order in which they are to be made.
func (p *redoPlan) patches() ([]patch, error) {
	if err := p.addCommits(); err != nil {
		return nil, err
	}
	if err := p.addFiles(); err != nil {
		return nil, err
	}
	slices.Reverse(p.do)
	return slices.Concat(p.undoFirst, p.do, p.undoLast), nil
}

// addCommits adds the patches for the acts that are commits, newest first.
func (p *redoPlan) addCommits() error {
	for {
		act, last, err := p.newest()
		if last == nil {
			return err
		}
		times := p.left[act].Times
		before, err := p.before(last, act.Table, times)
		if err != nil {
			return err
		}
		contained, err := p.graph.ActsBetween(before, last)
		if err != nil {
			return err
		}
		if act.Table != (history.TableRef{}) {
			contained = contained.Within(act.Table.Is, act.Table)
		} else if p.inOneTable != nil {
			p.setAsideOneTable(contained)
		}
		p.left.AddAll(contained, -times)
		p.add(patch{Version{Commit: before}, Version{Commit: last}, act.Table}, times)
	}
}

func (p *redoPlan) setAsideOneTable(acts history.Acts) {
	for act, d := range acts {
		if act.Table != (history.TableRef{}) && d.File == nil {
			p.inOneTable[act] = d
			delete(acts, act)
		}
	}
}

// newest returns the newest commit whose act is left, and that act. The commit is nil if there is none.
func (p *redoPlan) newest() (found history.Act, newest *history.Commit, err error) {
	for act, d := range p.left {
		if d.File != nil {
			continue
		}
		c, sought := p.commits[act.Commit]
		if !sought {
			if c, err = p.known.Find(act.Commit); err != nil {
				return found, nil, err
			}
			p.commits[act.Commit] = c
		}
		switch {
		case c == nil:
		case len(c.Parents) == 0:
			delete(p.left, act) // a first commit changes nothing
		case newest == nil || cmp.Or(cmp.Compare(c.Height, newest.Height), act.Compare(found)) > 0:
			found, newest = act, c
		}
	}
	return found, newest, nil
}

// before returns the commit before a run that ends at c, and whose acts are all left as often. One patch does them all.
func (p *redoPlan) before(c *history.Commit, in history.TableRef, times int) (_ *history.Commit, err error) {
	for len(c.Parents) > 0 && p.left[history.Act{Table: in, Commit: c.Hash}].Times == times {
		if c, err = p.graph.Load(c.Against()); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (p *redoPlan) addFiles() error {
	for _, act := range p.left.Sorted() {
		d := p.left[act]
		if d.File == nil {
			continue
		}
		edits, err := patchOf(p.graph.Env, d.File)
		if err != nil {
			return err
		}
		p.add(edits, d.Times)
		delete(p.left, act)
	}
	return nil
}

func (p *redoPlan) add(forwards patch, times int) {
	backwards := []patch{{forwards.to, forwards.from, forwards.only}}
	switch {
	case times > 0:
		p.do = append(p.do, slices.Repeat([]patch{forwards}, times)...)
	case len(p.do) == 0:
		p.undoFirst = append(p.undoFirst, slices.Repeat(backwards, -times)...)
	default:
		p.undoLast = append(p.undoLast, slices.Repeat(backwards, -times)...)
	}
}

// patchOf returns a file's edits as two versions, which have only its table and only the rows that it edited.
func patchOf(env *table.Env, file *history.FileEdits) (patch, error) {
	before, err := env.Empty().With(table.Table{Layout: file.Layout, Rows: env.Trees.Open(file.Before)})
	if err != nil {
		return patch{}, err
	}
	after, err := before.With(table.Table{Layout: file.Layout, Rows: env.Trees.Open(file.After)})
	return patch{from: Version{Data: &before}, to: Version{Data: &after}}, err
}
