package split

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/lineage"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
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
	// undone says that the branch has rejected work of its own. Those rows have an empty author in byKey.
	undone bool
	// crewed has, for each row that several people edited, who last wrote each column. A COUNTER has all who added to it.
	crewed map[string]map[table.ID][]string
	// judged has the rows that a merge decided about or turned down, and inMerge says that one is being entered.
	judged  map[string]bool
	inMerge bool
}

// of returns the author of a row or, for a nil key, of the definition.
func (a *authors) of(key []byte) string { return cmp.Or(a.byKey[string(key)], a.ofTable, a.ofTip) }

// authorsIn reads the work on the branch, unless that has only one author and is all that can wait.
func (l *listing) authorsIn(ctx context.Context, name string, layout *table.Layout) (a *authors, err error) {
	a = &authors{listing: l, name: name, layout: layout, byKey: map[string]string{}, ofTip: l.review.Author}
	a.crewed = map[string]map[table.ID][]string{}
	a.judged = map[string]bool{}
	if !l.virtualBase && !slices.ContainsFunc(l.work, func(c *history.Commit) bool { return c.Author != l.review.Author }) {
		return a, nil
	}
	for i := 0; i < len(l.work) && err == nil; i++ {
		a.inMerge = len(l.work[i].Parents) > 1
		err = a.add(ctx, l.work[i], l.work[i].Author)
	}
	return a, err
}

// authorsOfChanges is authorsIn for a table.
func (l *listing) authorsOfChanges(ctx context.Context, t table.TableDelta) (*authors, error) {
	a, err := l.authorsIn(ctx, t.Layout().Name, t.Layout())
	if err == nil && (l.virtualBase || a.undone) {
		err = a.addEarlierWriters(ctx, t)
	}
	if err == nil && len(a.crewed) > 0 {
		err = a.addCoauthors(ctx)
	}
	return a, err
}

// addEarlierWriters is for rows whose base is unknown, which are listed even if no work on the branch has touched them,
// and for those whose last change was undone there.
func (a *authors) addEarlierWriters(ctx context.Context, t table.TableDelta) error {
	var parts []lineage.Part
	for change, err := range t.Rows {
		if err != nil {
			return err
		}
		if author, touched := a.byKey[string(change.Key)]; author != "" || !touched && !rowops.HasUnknown(change.Old) {
			continue
		}
		part, err := changedPart(a.layout, change)
		if err != nil {
			return err
		}
		parts = append(parts, part)
	}
	writers, err := lineage.LastWriters(ctx, a.graph, a.review, a.layout, parts)
	for i, c := range writers {
		if c != nil {
			a.byKey[string(parts[i].Key)] = c.Author
		}
	}
	return err
}

// changedPart returns what a change leaves in the cells that were unknown, or else in those that it changes.
func changedPart(l *table.Layout, change tree.Change) (lineage.Part, error) {
	part := lineage.Part{Key: bytes.Clone(change.Key)}
	held, err := rowops.Decode(l, part.Key, bytes.Clone(change.New))
	if held == nil {
		return part, err
	}
	if len(rowops.CellColumns(l)) == 0 { // the row is all key
		part.Cells = map[int]value.Value{0: held[0]}
		return part, nil
	}
	old, err := rowops.Decode(l, change.Key, change.Old)
	part.Cells = map[int]value.Value{}
	unknown := rowops.HasUnknown(change.Old)
	for i := range held {
		if old == nil || rowops.IsUnknown(old[i]) || !unknown && !old[i].Equal(held[i]) {
			part.Cells[i] = held[i]
		}
	}
	return part, err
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
		undoer := author
		if slices.ContainsFunc(a.work, func(own *history.Commit) bool { return own.Hash == rejected[i].Hash }) {
			undoer, a.undone = "", true
		}
		err = a.add(ctx, rejected[i], undoer)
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
	a.ofTable = cmp.Or(author, a.ofTable)
	if len(keys) == 0 {
		a.byKey[""] = author
	} else if a.layout == nil || l.KeySpace() != a.layout.KeySpace() {
		return
	}
	for _, key := range keys {
		if a.inMerge {
			a.judged[string(key)] = true
		} else if earlier := a.byKey[string(key)]; earlier != "" && earlier != author {
			a.crewed[string(key)] = nil
		}
		a.byKey[string(key)] = author
	}
}
