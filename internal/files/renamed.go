package files

import (
	"cmp"
	"errors"
	"fmt"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/origin"
)

// askRenamed returns a Question if one of the file's headings has named another of the table's columns, as when two
// names were swapped. Which column it means then depends on the file's age, and no row shows that.
func (im *importer) askRenamed(d *draft) error {
	if d.edits() == 0 || !im.hasLeft() {
		return nil
	}
	commits, err := im.work.Repo.Graph.Catalogs(im.work.Head)
	if err != nil {
		return err
	}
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
	}
	return nil
}

// askIfMeansOther returns a Question if a heading names another column in a commit's layout than it was taken for.
func (im *importer) askIfMeansOther(d *draft, c *history.Commit, then *table.Layout) error {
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
