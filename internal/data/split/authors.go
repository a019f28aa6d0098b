package split

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/table"
)

// authors says who last changed, decided about or turned down each thing in one table or view of a review branch.
type authors struct {
	*listing
	name string
	// layout is nil for a view.
	layout *table.Layout
	// byKey has the definition under the empty key.
	byKey map[string]string
	// ofTable last did anything in the table, and ofTip made the branch's last commit.
	ofTable, ofTip string
}

// of returns the author of a row or, for a nil key, of the definition.
func (a *authors) of(key []byte) string { return cmp.Or(a.byKey[string(key)], a.ofTable, a.ofTip) }

// authorsIn reads the work on the branch, unless that has only one author.
func (l *listing) authorsIn(ctx context.Context, name string, layout *table.Layout) (a *authors, err error) {
	a = &authors{listing: l, name: name, layout: layout, byKey: map[string]string{}, ofTip: l.review.Author}
	if !slices.ContainsFunc(l.work, func(c *history.Commit) bool { return c.Author != l.review.Author }) {
		return a, nil
	}
	for i := 0; i < len(l.work) && err == nil; i++ {
		err = a.add(ctx, l.work[i], l.work[i].Author)
	}
	return a, err
}

// add enters what a commit did as an author's. A rejection does the reverse of all that it turns down.
func (a *authors) add(ctx context.Context, c *history.Commit, author string) error {
	if len(c.Parents) == 1 {
		return a.addEdits(ctx, c, author)
	}
	rejected, err := a.graph.Rejected(c)
	if err == nil {
		rejected, err = a.graph.WorkIn(rejected)
	}
	for i := 0; i < len(rejected) && err == nil; i++ {
		err = a.add(ctx, rejected[i], author)
	}
	if err != nil {
		return err
	}
	places, err := a.decidedBy(c)
	for _, p := range places {
		if a.isAbout(p.Name, p.Table) {
			a.enter(author, p.Table, p.Keys...)
		}
	}
	return err
}

// decidedBy returns the places of a merge's answers, but for those about rules. It reads them once for all tables.
func (l *listing) decidedBy(c *history.Commit) ([]bases.Doubt, error) {
	places, known := l.decided[c.Hash]
	if known {
		return places, nil
	}
	for p, err := range dispute.Places(l.graph, c) {
		if err != nil {
			return nil, err
		}
		if !p.Answer.IsOverRule() {
			places = append(places, p.Doubt)
		}
	}
	l.decided[c.Hash] = places
	return places, nil
}

func (a *authors) addEdits(ctx context.Context, c *history.Commit, author string) error {
	own, err := a.graph.OwnDelta(ctx, c)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(own.ChangedViews(), func(name string) bool { return a.isAbout(name, nil) }) {
		a.enter(author, nil)
	}
	for _, t := range own.Tables {
		if !a.isAbout(t.Layout().Name, t.Layout()) {
			continue
		}
		if !table.SameSchema(t.From, t.To) {
			a.enter(author, t.Layout())
		}
		for change, err := range t.Rows {
			if err != nil {
				return err
			}
			a.enter(author, t.Layout(), change.Key)
		}
	}
	return nil
}

func (a *authors) isAbout(name string, l *table.Layout) bool {
	return table.Fold(name) == table.Fold(a.name) || l != nil && a.layout != nil && l.ID == a.layout.ID
}

// enter notes the author of some rows of a version of the table or, without any, of the definition.
func (a *authors) enter(author string, l *table.Layout, keys ...[]byte) {
	a.ofTable = author
	if len(keys) == 0 {
		a.byKey[""] = author
	} else if a.layout == nil || l.KeySpace() != a.layout.KeySpace() {
		return
	}
	for _, key := range keys {
		a.byKey[string(key)] = author
	}
}
