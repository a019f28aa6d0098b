package merge

import (
	"bytes"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// The columns of a foreign key name one parent between them. Merged cell by cell, two references could come to name a
// third parent, which nobody chose.

// wideReferences returns a table's foreign keys that have several columns.
func wideReferences(catalog *table.Catalog, l *table.Layout) (links []*table.Link) {
	for _, link := range catalog.Links() {
		if link.Child.Name == l.Name && link.Broken == nil && len(link.ChildColumns) > 1 {
			links = append(links, link)
		}
	}
	return links
}

// disputedReferences is for r.ourRow, which they changed from was to now. It returns the cells that differ in the
// references which both sides changed, and in those that share such a cell. Each has the subject of its conflict.
func (r *rowMerger) disputedReferences(was, now *table.Row) map[int]string {
	var subjects map[int]string
	for _, link := range r.references {
		if !isDisputed(link, was, r.ourRow, now) {
			continue
		}
		if subjects == nil {
			subjects = map[int]string{}
		}
		r.tieCells(subjects, link, now, record.ReferenceSubject(link))
	}
	return subjects
}

// tieCells gives a subject to the cells of a reference that differ and have none yet, and goes on from each of those.
func (r *rowMerger) tieCells(subjects map[int]string, link *table.Link, now *table.Row, subject string) {
	for _, i := range link.ChildColumns {
		if subjects[i] != "" || r.rows.InKey(i) || bytes.Equal(r.ourRow.Raw(i), now.Raw(i)) {
			continue
		}
		subjects[i] = subject
		for _, other := range r.references {
			if slices.Contains(other.ChildColumns, i) {
				r.tieCells(subjects, other, now, subject)
			}
		}
	}
}

// isDisputed reports whether both sides changed a reference, and to different parents. The base's row may be nil.
func isDisputed(link *table.Link, base, ours, theirs *table.Row) bool {
	same := func(a, b *table.Row) bool {
		if a == nil {
			return false
		}
		was := a.Pick(link.ChildColumns)
		return !slices.ContainsFunc(was, rowops.IsUnknown) && link.AsParent(was) == link.AsParent(b.Pick(link.ChildColumns))
	}
	return !same(base, ours) && !same(base, theirs) && !same(ours, theirs)
}
