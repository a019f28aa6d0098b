package linked

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/cascade"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// Edits are those of a file that have not been taken in.
type Edits struct {
	Findings
	// Counts are their rows. One whose key has changed counts as changed.
	table.Counts

	reading *reading
}

// Edits returns those that neither the working set nor its history has taken.
func (f *File) Edits(ctx context.Context, w *repo.Work) (*Edits, error) {
	r, err := f.read(ctx, w, w.Facts)
	if err != nil {
		return nil, err
	}
	for _, s := range r.sheets {
		if f.Only != "" && s.ID != f.Only {
			s.passOver()
		}
	}
	e := &Edits{Findings: r.findings(), reading: r}
	for _, s := range r.sheets {
		n, err := Count(tree.Diff(s.taken, s.held))
		if err != nil {
			return nil, err
		}
		e.Add(n)
	}
	return e, nil
}

// passOver leaves a sheet's edits for a later intake.
func (s *sheet) passOver() {
	s.held = s.taken
	s.rows = nil
	s.unknown = nil
	s.refusal = nil
}

// Count counts some changes by row, so that one whose key has changed counts once.
func Count(changes tree.Changes) (n table.Counts, err error) {
	for c, err := range table.DiffByID(changes) {
		switch {
		case err != nil:
			return n, err
		case c.Old == nil:
			n.Added++
		case c.New == nil:
			n.Deleted++
		case c.Moved() || !table.SameCells(c.Old, c.New):
			n.Changed++
		}
	}
	return n, nil
}

// Any reports whether there is anything to take.
func (e *Edits) Any() bool { return e.reading.isPending() }

// Take merges the edits into the working set, and records that for the next commit. A clash leaves a merge open, whose
// conflict rows give source as the other side.
func (e *Edits) Take(ctx context.Context, w *repo.Work, source string, who repo.Authorship) (repo.MergeOutcome, error) {
	r := e.reading
	outcome, err := r.merge(ctx, w, source, who)
	if err != nil {
		return outcome, err
	}
	sources := table.MatchTables(w.Data.Catalog, r.base.Catalog)
	for _, s := range r.sheets {
		if !s.isPending() {
			continue
		}
		id := s.ID
		if at := sources[r.base.Catalog.PositionOf(id)]; at >= 0 {
			id = w.Data.Catalog.Tables[at].ID
		}
		var record history.Field
		if record, err = s.field(ctx, id); err != nil {
			return outcome, err
		}
		w.Facts = s.withBirths(w.Facts.With(record), id)
	}
	return outcome, nil
}

func (r *reading) merge(ctx context.Context, w *repo.Work, source string, who repo.Authorship) (repo.MergeOutcome, error) {
	base, baseErr := r.version(ctx, func(s *sheet) tree.Tree { return s.taken })
	theirs, theirsErr := r.version(ctx, func(s *sheet) tree.Tree { return s.held })
	err := errors.Join(baseErr, theirsErr)
	if err == nil {
		base, err = r.withDoubts(ctx, w.Repo.Graph, base)
	}
	if err != nil {
		return repo.MergeOutcome{}, err
	}
	return w.MergeData(ctx, r.commit, base, theirs, source, who)
}

// tables returns the base with other rows in the file's tables.
func (r *reading) tables(rows func(*sheet) tree.Tree) (data table.Snapshot, err error) {
	data = r.base
	for i := 0; i < len(r.sheets) && err == nil; i++ {
		if s := r.sheets[i]; rows(s).Root() != s.Rows.Root() {
			data, err = data.With(table.Table{Layout: s.Layout, Rows: rows(s)})
		}
	}
	return data, err
}

// version is tables, with the children of moved rows in step. Most programs leave foreign keys off, so the file's own may
// not have followed. A reference that the file has written stands.
func (r *reading) version(ctx context.Context, rows func(*sheet) tree.Tree) (table.Snapshot, error) {
	data, err := r.tables(rows)
	written := map[table.ID]*references{}
	for i := 0; i < len(r.sheets) && err == nil; i++ {
		s := r.sheets[i]
		written[s.ID] = &references{}
		if r.mayCascade(s, rows) {
			written[s.ID], err = referencesIn(s, rows(s), r.base.Catalog.Links())
		}
	}
	stands := func(link *table.Link, child []byte) bool {
		own := written[link.Child.ID]
		return !rowops.Cascades(link) || own != nil && overlap(own.columns[string(child)], link.ChildColumns)
	}
	for i := 0; i < len(r.sheets) && err == nil; i++ {
		id := r.sheets[i].ID
		data, err = cascade.FollowUnchecked(ctx, data, id, written[id].parents, stands)
	}
	return data, err
}

// mayCascade reports whether a table is at either end of a foreign key whose parents were edited.
func (r *reading) mayCascade(s *sheet, rows func(*sheet) tree.Tree) bool {
	isEdited := func(parent *sheet) bool { return rows(parent).Root() != parent.Rows.Root() }
	isToIt := func(link *table.Link) bool { return link.Broken == nil && link.Target.ID == s.ID }
	return slices.ContainsFunc(r.base.Catalog.Links(), isToIt) || slices.ContainsFunc(r.parentsOf(s), isEdited)
}

// references are the edits of one table that bear on foreign keys.
type references struct {
	// parents are the rows that have changed in columns which others refer to.
	parents []rowops.Change
	// columns has, by key, all that was written in the rows in which a reference was.
	columns map[string][]int
}

func referencesIn(s *sheet, rows tree.Tree, links []*table.Link) (*references, error) {
	var referring, referred []int
	for _, link := range links {
		if link.Child.ID == s.ID {
			referring = append(referring, link.ChildColumns...)
		}
		if link.Broken == nil && link.Target.ID == s.ID {
			referred = append(referred, link.TargetColumns...)
		}
	}
	found := &references{columns: map[string][]int{}}
	comparer := newComparer(s.Layout)
	for c, err := range table.DiffByID(tree.Diff(s.Rows, rows)) {
		columns, readErr := comparer.changed(c)
		if err := errors.Join(err, readErr); err != nil {
			return nil, err
		}
		if c.New != nil && overlap(columns, referring) {
			found.columns[string(c.NewKey)] = slices.Clone(columns)
		}
		if c.New != nil && c.Old != nil && overlap(columns, referred) {
			found.parents = append(found.parents, rowops.Change{
				Was: rowops.Row{Key: slices.Clone(c.OldKey), Data: slices.Clone(c.Old)},
				Now: rowops.Row{Key: slices.Clone(c.NewKey), Data: slices.Clone(c.New)},
			})
		}
	}
	return found, nil
}

// withDoubts returns the base of the merge, made unknown wherever nothing says what an edit was made on.
func (r *reading) withDoubts(ctx context.Context, g *history.Graph, base table.Snapshot) (table.Snapshot, error) {
	marker := bases.NewMarker(g, bases.Version{Data: &base})
	doubter, err := r.newDoubter()
	for i := 0; i < len(r.sheets) && err == nil; i++ {
		err = errors.Join(doubter.mark(ctx, r.sheets[i], marker), r.sheets[i].markUnknown(ctx, marker))
	}
	if err != nil {
		return base, err
	}
	marked, err := marker.Base(ctx)
	return *marked.Data, err
}

func (s *sheet) markUnknown(ctx context.Context, marker *bases.Marker) error {
	for _, key := range s.unknown {
		cells, _, err := s.held.Get(key)
		if cells == nil {
			cells = s.file.unloggedBirth().Mark(nil)
		}
		if err == nil {
			err = marker.Mark(ctx, bases.Doubt{Name: s.Name, Table: s.Layout, Keys: [][]byte{key}, Cells: cells, Column: -1, Existence: true})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
