package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// putConstraints gives a table the indexes and constraints that a side has. Those on a column that the side lacks stay.
// So do those that somebody has added since the sides parted, since no decision was about them.
func (o *Open) putConstraints(ctx context.Context, l *table.Layout, side Side) error {
	from, errFrom := o.side(ctx, side)
	added, err := o.addedConstraints(l)
	if err := errors.Join(errFrom, err); err != nil {
		return err
	}
	if rows, _ := from.table(l); rows == nil {
		return nil
	}
	schema := l.Clone()
	for i, column := range schema.Columns {
		if own := from.column(l, i); own != nil {
			schema.Columns[i].NotNull = own.NotNull || column.NotNull && slices.Contains(added, notNullOf(column))
		}
	}
	wanted := o.rulesIn(from, l)
	kept := slices.DeleteFunc(schemaops.RulesOf(l.Schema), func(r schemaops.Rule) bool {
		isReplaced := slices.ContainsFunc(wanted, func(other schemaops.Rule) bool { return other.Meaning() == r.Meaning() || other.SameName(r) })
		isNew := !isReplaced && slices.Contains(added, r.Meaning())
		return !isNew && !slices.ContainsFunc(r.Columns(l), func(i int) bool { return from.column(l, i) == nil })
	})
	schemaops.SetRules(&schema, append(kept, wanted...))
	return o.reschema(ctx, schema)
}

func notNullOf(c table.Column) string { return "NOT NULL " + string(c.ID) }

// addedConstraints returns what the constraints say that people's own edits have given a table, on either side.
func (o *Open) addedConstraints(l *table.Layout) (added []string, err error) {
	past, err := o.pastsAgainst(o.lastSource())
	if err != nil {
		return nil, err
	}
	for _, side := range [...]Side{Ours, Theirs} {
		other := o.graph.Ancestry(past.heads[side.Other()]...)
		commits, errCommits := other.MissingOf(history.Reshaping(), past.heads[side]...)
		edits, err := o.graph.EndingsIn(commits, other)
		if err := errors.Join(errCommits, err); err != nil {
			return nil, err
		}
		for _, edit := range edits {
			before, errBefore := o.constraintsAt(edit.Before, l)
			after, err := o.constraintsAt(edit.After, l)
			if err := errors.Join(errBefore, err); err != nil {
				return nil, err
			}
			added = append(added, slices.DeleteFunc(after, func(meaning string) bool { return slices.Contains(before, meaning) })...)
		}
	}
	return added, nil
}

// constraintsAt returns what a table's constraints say in a commit, under the working set's names.
func (o *Open) constraintsAt(c *history.Commit, l *table.Layout) (meanings []string, err error) {
	catalog, err := o.graph.Catalog(c)
	if err != nil || history.RefTo(l).In(catalog) == nil {
		return nil, err
	}
	then := history.RefTo(l).In(catalog)
	for _, r := range schemaops.NewRenaming(catalog, schemaops.SchemasOf(o.editor.Catalog())).Rules(then) {
		meanings = append(meanings, r.Meaning())
	}
	for _, column := range then.Columns {
		if column.NotNull {
			meanings = append(meanings, notNullOf(column))
		}
	}
	return meanings, nil
}
