package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// askRenamed returns a Question if one of the file's headings has named another of the table's columns, as when two
// names were swapped. Which column it means then depends on the file's age, and no row shows that. It also asks if the
// file's rows are more like those of another table that had this one's name.
func (im *importer) askRenamed(ctx context.Context, d *draft) error {
	if d.edits() == 0 {
		return nil
	}
	commits, err := im.work.Repo.Graph.Catalogs(im.work.Head)
	if err != nil {
		return err
	}
	compared := map[table.ID]bool{im.table.ID: true}
	for _, c := range commits {
		catalog, err := im.work.Repo.Graph.Catalog(c)
		if err != nil {
			return err
		}
		then := cmp.Or(withID(catalog, im.table.ID), catalog.Table(im.table.Name))
		if then == nil {
			continue
		}
		if err := im.askIfMeansOther(d, c, then); err != nil {
			return err
		}
		if compared[then.ID] {
			continue
		}
		compared[then.ID] = true
		if err := im.askIfOfNamesake(ctx, d, c, then); err != nil {
			return err
		}
	}
	return nil
}

// askIfMeansOther returns a Question if a heading names another column in a commit's layout than it was taken for.
func (im *importer) askIfMeansOther(d *draft, c *history.Commit, then *table.Layout) error {
	if !im.hasLeft() {
		return nil
	}
	names := newDictionary(im.table.Layout, []*table.Layout{then, im.table.Layout})
	for at, heading := range d.Names {
		taken := d.places[at]
		other := names.find(heading)
		if taken < 0 || other < 0 || other == taken {
			continue
		}
		isRuledOut, err := d.bearsOut(taken, other)
		if err != nil {
			return err
		}
		if !isRuledOut {
			return im.renamedQuestion(c, fmt.Sprintf("its heading %q may be the column that is now called %s, or %s",
				heading, d.layout.Columns[taken].Name, d.layout.Columns[other].Name))
		}
	}
	return nil
}

func (im *importer) renamedQuestion(c *history.Commit, why string) *Question {
	q := &Question{Kind: AskBase, Why: "the result depends on which version of " + im.table.Name + " the file began as: " + why}
	if r := im.base.record; r != nil {
		q.Choices = append(q.Choices, Choice{Text: "It began as " + r.String(), Answer: Answer{Base: r.Name()}, Who: r.Author, When: r.Time})
	}
	what := "after " + origin.Subject(c)
	q.Choices = append(q.Choices, Choice{
		Text:   fmt.Sprintf("It began as the table just %s by %s on %s, which had the other names", what, c.Author, origin.When(c.Time)),
		Answer: Answer{Base: c.Hash.Short()}, Who: c.Author, When: c.Time, What: what,
	}, overwrite(origin.Losses{}))
	return q
}

// bearsOut reports whether the file's rows show that a heading means the column that it was taken for: more of them have
// their base's value for that, than for the other column.
func (d *draft) bearsOut(taken, other int) (bool, error) {
	votes := 0
	for p, err := range d.pairs(d.base, false) {
		if err != nil {
			return false, err
		}
		was, wasErr := origin.Decode(d.layout, p.key, p.old)
		is, isErr := origin.Decode(d.layout, p.key, p.cells)
		if err := errors.Join(wasErr, isErr); err != nil {
			return false, err
		}
		if was != nil && is[taken].Equal(was[taken]) {
			votes++
		}
		if was != nil && is[taken].Equal(was[other]) {
			votes--
		}
	}
	return votes > 0, nil
}

// askIfOfNamesake returns a Question if the file would overwrite cells, and has more of those of an earlier table with
// the same name. c is the last commit in which that had the name.
func (im *importer) askIfOfNamesake(ctx context.Context, d *draft, c *history.Commit, then *table.Layout) error {
	if d.Changed+d.Deleted == 0 {
		return nil
	}
	data, err := im.work.Repo.Graph.Snapshot(ctx, c)
	if err != nil {
		return err
	}
	rows, err := d.env.CarryWithDefaults(ctx, data.At(data.Catalog.Position(then.Name)), d.layout)
	if errors.Is(err, table.ErrRekey) {
		return nil
	}
	if err != nil {
		return err
	}
	if isLikelier, err := d.isMoreLike(rows); !isLikelier || err != nil {
		return err
	}
	fate := "dropped"
	if now := withID(im.work.Data.Catalog, then.ID); now != nil {
		fate = "renamed to " + now.Name
	}
	return im.askBaseOrNow(fmt.Sprintf("its rows are more like those of another table called %s, which has been %s", then.Name, fate))
}

// isMoreLike reports whether the file has more cells as some other rows have them, than as its base does.
func (d *draft) isMoreLike(rows tree.Tree) (bool, error) {
	votes := 0
	columns := d.given()
	for p, err := range d.pairs(d.base, false) {
		if err != nil {
			return false, err
		}
		was, wasErr := origin.Decode(d.layout, p.key, p.old)
		is, isErr := origin.Decode(d.layout, p.key, p.cells)
		other, otherErr := origin.Row(d.layout, rows, p.key)
		if err := errors.Join(wasErr, isErr, otherErr); err != nil {
			return false, err
		}
		votes += countEqual(is, other, columns) - countEqual(is, was, columns)
	}
	return votes > 0, nil
}

// countEqual counts the columns in which a row has the values of another, which may be nil.
func countEqual(row, other []value.Value, columns []int) (count int) {
	for _, i := range columns {
		if other != nil && row[i].Equal(other[i]) {
			count++
		}
	}
	return count
}
