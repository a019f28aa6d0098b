package standing

import (
	"slices"

	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// A table's traits are its name, its key, and each index and constraint. A branch has lost each that it made and the review
// lacks, whichever conflict row that went by. They are listed among its lost columns.

// traitMark starts a trait, and no column's name.
const traitMark = "\x00"

// traitsOf returns those of a table, which may be nil.
func traitsOf(l *table.Layout) (traits []string) {
	if l == nil {
		return nil
	}
	add := func(text string) { traits = append(traits, table.Fold(traitMark+text)) }
	add("name " + l.Name)
	key := "key"
	for _, i := range l.KeyColumns {
		key += " " + string(l.Columns[i].Making())
	}
	add(key)
	for _, r := range schemaops.RulesOf(l.Schema) {
		add("rule " + r.Meaning())
	}
	return traits
}

// newTraits returns those that a table gains from one version to another.
func newTraits(from, to *table.Layout) []string {
	had := traitsOf(from)
	return slices.DeleteFunc(traitsOf(to), func(trait string) bool { return slices.Contains(had, trait) })
}
