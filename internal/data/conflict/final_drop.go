package conflict

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// requireNothingDropped refuses to keep a table or a column, if the side that dropped it had written in that table.
func (o *Open) requireNothingDropped(ctx context.Context, c *record.Conflict, dropper Side) error {
	past, err := o.pastsAgainst(c.Source)
	if err != nil {
		return err
	}
	ref := history.RefTo(c.Table)
	has := func(catalog *table.Catalog) bool {
		l := ref.In(catalog)
		return l != nil && (c.Column < 0 || slices.ContainsFunc(l.Columns, func(own table.Column) bool { return own.Making() == c.Table.Columns[c.Column].Making() }))
	}
	shared := o.graph.Ancestry(past.heads[dropper.Other()]...)
	commits, errCommits := shared.Missing(past.heads[dropper]...)
	steps, err := o.graph.EndingsIn(commits, shared)
	if err := errors.Join(errCommits, err); err != nil {
		return err
	}
	wrote := false
	for i := 0; i < len(steps) && !wrote; i++ {
		if wrote, err = o.writesIn(ctx, steps[i], c, has); err != nil {
			return err
		}
	}
	if !wrote {
		return nil
	}
	drops, errDrops := o.graph.DropsIn(commits, shared, has)
	echoes, err := o.graph.EchoesIn(commits, shared, has)
	if accepted := slices.DeleteFunc(slices.Clone(echoes), func(e history.Ending) bool { return !e.IsAnswer() }); len(accepted) > 0 {
		drops = accepted
	} else if len(drops) == 0 {
		drops = echoes
	}
	var reverts []string
	for _, e := range drops {
		revert := "revert " + e.After.Hash.Short()
		if len(e.After.Parents) > 1 {
			revert += fmt.Sprint(" -m ", 1+slices.Index(e.After.Parents, e.Before.Hash))
		}
		reverts = append(reverts, revert)
	}
	return errors.Join(errDrops, err, fmt.Errorf("%s: its drop also removed work that the other side lacks, and %w: take %s, "+
		"or abort this merge, run %s, and merge again", c, ErrFinal, dropper, strings.Join(reverts, " and ")))
}

// writesIn reports whether a step changes a row of the table, or a cell of the column, that a conflict is about.
func (o *Open) writesIn(ctx context.Context, step history.Ending, c *record.Conflict, has func(*table.Catalog) bool) (bool, error) {
	ref := history.RefTo(c.Table)
	if may, err := o.graph.MayEdit(step.After, ref); !may {
		return false, err
	}
	delta, err := o.graph.Delta(ctx, step.Before, step.After)
	if err != nil || !has(delta.To) {
		return false, err
	}
	for _, t := range delta.Tables {
		if t.To == nil || t.To != ref.In(delta.To) {
			continue
		}
		i := -1
		if c.Column >= 0 {
			i = slices.Index(table.MatchColumns(c.Table, t.To), c.Column)
		}
		reader := rowops.NewChangeReader(t.To)
		for change, err := range t.Rows {
			was, now, err := reader.Read(change, err)
			if err != nil || i < 0 || rowops.Wrote(was, now, i) {
				return err == nil, err
			}
		}
	}
	return false, nil
}
