package ui

import (
	"context"
	"slices"

	"tabletrail"
)

const (
	// deepestSection is how many foreign keys may lie between a table and one that is shown beneath it.
	deepestSection = 3
	// mostSections is how many tables are shown beneath one. The nearest go first.
	mostSections = 12
)

// A section is a table whose rows are shown beneath those that they refer to.
type section struct {
	// Link leads from the table above to this one.
	Link link `json:"link"`
	// Page has its columns and no rows, so that the typing can begin before any are read.
	Page    *rowsPage  `json:"page"`
	Beneath []*section `json:"beneath"`

	// path names the tables above it.
	path []string
}

// sectionsBeneath returns the tables that refer to one, each with those that refer to it in turn.
func sectionsBeneath(_ context.Context, state *tabletrail.State, in struct{ Table string }) ([]*section, error) {
	data := state.Working()
	top := &section{Link: link{Table: in.Table}, Beneath: []*section{}}
	all := []*section{top}
	for n := 0; n < len(all); n++ {
		above := all[n]
		for _, l := range above.linksDown(data) {
			if len(all) > mostSections {
				break
			}
			t, err := data.Table(l.Table)
			if err != nil {
				return nil, err
			}
			s := &section{Link: l, Page: emptyPage(data, t), Beneath: []*section{}, path: append(slices.Clone(above.path), above.Link.Table)}
			above.Beneath = append(above.Beneath, s)
			all = append(all, s)
		}
	}
	for _, s := range all {
		slices.SortStableFunc(s.Beneath, func(a, b *section) int { return len(b.Beneath) - len(a.Beneath) })
	}
	return top.Beneath, nil
}

// linksDown returns the foreign keys whose rows go straight beneath a section's. A circle of them is followed once.
func (s *section) linksDown(data *tabletrail.Snapshot) []link {
	if len(s.path) == deepestSection || slices.Contains(s.path, s.Link.Table) {
		return nil
	}
	_, children := linksOf(data, s.Link.Table)
	return slices.DeleteFunc(slices.Clone(children), func(l link) bool { return goesThroughAnother(data, l, children) })
}

// goesThroughAnother reports whether a foreign key is part of a longer one to another of some children. A count that
// names its visit and its sample of that visit is shown beneath the sample alone.
func goesThroughAnother(data *tabletrail.Snapshot, l link, children []link) bool {
	parents, _ := linksOf(data, l.Table)
	return slices.ContainsFunc(parents, func(longer link) bool {
		isChild := slices.ContainsFunc(children, func(child link) bool { return child.Table == longer.Table })
		lacksOne := slices.ContainsFunc(l.Others, func(name string) bool { return !slices.Contains(longer.Columns, name) })
		return isChild && !lacksOne && longer.Table != l.Table && len(longer.Columns) > len(l.Others)
	})
}
