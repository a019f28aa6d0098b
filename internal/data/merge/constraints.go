package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// checkConstraints finds the rows that the merged constraints refuse. Each side is valid by itself, so it need only
// check what this step wrote and, against constraints that ours lacked, what ours changed.
func (s *step) checkConstraints(ctx context.Context) error {
	report := record.ReportTo(s.clash)
	for _, p := range s.plans {
		changes, err := s.writes(ctx, p)
		if err == nil && changes != nil {
			err = rowops.CheckChanges(ctx, s.merged, p.Layout.Name, changes, report)
		}
		if err != nil {
			return err
		}
	}
	unchecked := s.uncheckedTables()
	for i, l := range unchecked {
		if slices.Index(unchecked, l) < i {
			continue
		}
		if err := s.checkOurs(ctx, s.planOf(l), report); err != nil {
			return err
		}
	}
	return s.checkDefinitions()
}

// uncheckedTables returns the merged tables that need not be valid just because ours was. It may repeat one.
func (s *step) uncheckedTables() []*table.Layout {
	merged := s.merged.Catalog()
	tables := schemaops.StricterTables(s.catalogs[Ours], merged)
	for _, p := range s.plans {
		startedAsOurs := p.Only != Theirs && !p.Materialize && (!p.Rekeyed || !s.oursRekeyed)
		if startedAsOurs {
			continue
		}
		l := merged.Table(p.Layout.Name)
		tables = append(tables, l)
		for _, link := range merged.Links() {
			if link.Target == l || link.Broken != nil {
				tables = append(tables, link.Child)
			}
		}
	}
	return tables
}

// writes returns what this step changed in a table's rows, or nil for nothing.
func (s *step) writes(ctx context.Context, p *tablePlan) (tree.Changes, error) {
	if !p.rewritten && len(p.written) == 0 {
		return nil, nil
	}
	if !p.rewritten {
		return rowops.ListChanges(p.written...), nil
	}
	was, err := rowops.TreeOf(ctx, s.unmerged, p.Layout.Name)
	if err != nil {
		return nil, err
	}
	now, err := rowops.TreeOf(ctx, s.merged, p.Layout.Name)
	return tree.Diff(was, now), err
}

// checkOurs checks a table whose constraints ours didn't have: the rows that ours changed in it, and in its parents.
// Where a table wasn't merged row by row there are no such changes to go by, and all its rows are checked.
func (s *step) checkOurs(ctx context.Context, p *tablePlan, report table.Report) error {
	plans := []*tablePlan{p}
	whole := !p.Regular()
	for _, link := range s.merged.Catalog().Links() {
		if link.Child.Name != p.Layout.Name {
			continue
		}
		whole = whole || link.Broken != nil || !s.planOf(link.Target).Regular()
		if !whole {
			plans = append(plans, s.planOf(link.Target))
		}
	}
	if whole {
		return rowops.CheckTable(ctx, s.merged, p.Layout.Name, report)
	}
	for _, changed := range plans {
		changes, err := s.mergedChanges(ctx, changed, Ours)
		if err != nil {
			return err
		}
		rows, err := s.merged.Table(changed.Layout.Name)
		if err != nil {
			return err
		}
		if err := rowops.CheckChanges(ctx, s.merged, rows.Name, rowops.AsDeletesAndInserts(rows, changes), report); err != nil {
			return err
		}
	}
	return s.checkKeptRows(ctx, p.Layout.Name, report)
}

// checkKeptRows checks our rows in tangles. Ours need not have changed them, and they stay
// though theirs did.
func (s *step) checkKeptRows(ctx context.Context, name string, report table.Report) error {
	rows, err := s.merged.Table(name)
	if err != nil {
		return err
	}
	var kept []tree.Change
	for c, err := range s.found.All(nil) {
		if err != nil {
			return err
		}
		for _, m := range c.Members {
			if m.Table.Name == name && m.Sides[Ours].Key != nil {
				kept = append(kept, tree.Change{Key: m.Sides[Ours].Key})
			}
		}
	}
	return rowops.CheckChanges(ctx, s.merged, name, rowops.AsDeletesAndInserts(rows, rowops.ListChanges(kept...)), report)
}

// checkDefinitions finds the views and foreign keys that this step has broken.
func (s *step) checkDefinitions() error {
	merged := s.merged.Catalog()
	if merged.Hash() == s.catalogs[Ours].Hash() || merged.Hash() == s.catalogs[Theirs].Hash() {
		return nil
	}
	broken, err := record.BrokenDefinitions(s.graph.Env, merged)
	if err != nil {
		return err
	}
	for _, c := range broken {
		excused, err := record.BrokenAlready(s.graph.Env, c, merged, s.catalogs[Ours], s.catalogs[Theirs])
		if err == nil && !excused {
			excused, err = s.found.ListsOrphans(c)
		}
		if err == nil && !excused {
			c.ShowDefinitions(s.catalogs)
			err = s.clash(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
