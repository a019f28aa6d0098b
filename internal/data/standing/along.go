package standing

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A conflict row names one place, under the key that it had in the review. A branch that loses there may know it by
// another key, and may lose more with it: the children of a row, or the values in a column or a table.

// An outcome compares a branch that lost something in a review with what that left.
type outcome struct {
	// lost is what the branch is known to have lost.
	lost places
	// left leads from the branch's base to the review. It has no Tables if no row can have moved in between.
	left table.Delta
	// deleted has the rows that the review noted as deleted.
	deleted places
}

// addAlong adds to a branch's losses those that no conflict row names as the branch does.
func (l *losses) addAlong(ctx context.Context, head chunk.Hash, lost places) error {
	sides, err := l.graph.LoadAll([]chunk.Hash{l.merge.Parents[0], head})
	if err != nil {
		return err
	}
	base, err := l.graph.Ancestry(sides[0]).FirstBase(sides[1])
	if err != nil {
		return err
	}
	own, err := l.graph.Delta(ctx, base, sides[1])
	if err != nil {
		return err
	}
	o := outcome{lost: lost}
	if o.left, err = l.leftSince(ctx, base); err != nil {
		return err
	}
	if o.deleted, err = deletedBy(l.graph, l.merge); err != nil {
		return err
	}
	for i := 0; i < len(own.Tables) && err == nil; i++ {
		if own.Tables[i].To != nil {
			err = o.addTable(own.Tables[i])
		}
	}
	return err
}

// leftSince returns an outcome's left. Its rows include all other branches' work, so they are read only to follow moves.
func (l *losses) leftSince(ctx context.Context, base *history.Commit) (table.Delta, error) {
	if base == nil {
		return l.graph.Delta(ctx, nil, l.merge)
	}
	movers, err := l.graph.Ancestry(base).MissingOf(history.Reshaping().Or(history.Moving()), l.merge)
	if err != nil {
		return table.Delta{}, err
	}
	if len(movers) > 0 {
		return l.graph.Delta(ctx, base, l.merge)
	}
	catalog, err := l.graph.Catalog(l.merge)
	return table.Delta{To: catalog}, err
}

func deletedBy(g *history.Graph, review *history.Commit) (places, error) {
	deleted := places{}
	for r, err := range record.Consequences(g, review) {
		if err != nil {
			return nil, err
		}
		if r.Fate() == record.Deleted {
			deleted.add(r.RowPlace(), "")
		}
	}
	return deleted, nil
}

// addTable adds what the branch lost of its changes to one table.
func (o outcome) addTable(own table.TableDelta) error {
	final := history.RefTo(own.To).In(o.left.To)
	if final == nil {
		return o.addDroppedTable(own)
	}
	for _, trait := range newTraits(own.From, own.To) {
		if !slices.Contains(traitsOf(final), trait) {
			o.lost.add(record.TablePlace(final.Name), trait)
		}
	}
	if err := o.followMoves(own, final); err != nil {
		return err
	}
	var dropped []int
	for i, at := range table.MatchColumns(final, own.To) {
		if at < 0 && o.lost.definitions(final.Name) != nil {
			dropped = append(dropped, i)
		}
	}
	if len(dropped) == 0 && len(o.deleted) == 0 {
		return nil
	}
	for change, err := range table.DiffByID(own.Rows) {
		if err == nil && change.New != nil {
			err = o.addRow(own.To, final.Name, change, dropped)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addRow adds a row that the branch wrote if it was deleted, and its values in some dropped columns.
func (o outcome) addRow(l *table.Layout, name string, change table.RowChange, dropped []int) error {
	place := record.RowPlace(name, change.NewKey)
	if o.deleted.has(name, change.NewKey, nil) {
		o.lost.add(place, "")
	}
	cells, err := cellsWritten(l, change)
	for _, i := range dropped {
		if !cells[i].IsNull() {
			o.lost.add(place, l.Columns[i].Name)
		}
	}
	return err
}

// addDroppedTable is addTable for one that the review lacks. The branch's deletions have come about.
func (o outcome) addDroppedTable(own table.TableDelta) error {
	if o.lost.definitions(own.To.Name) == nil {
		return nil
	}
	for change, err := range own.Rows {
		if err != nil {
			return err
		}
		if change.New != nil {
			o.lost.add(record.RowPlace(own.To.Name, change.Key), "")
		}
	}
	return nil
}

// followMoves puts the losses in rows that have moved under the keys that the branch has for those.
func (o outcome) followMoves(own table.TableDelta, final *table.Layout) error {
	arrived, err := o.arrivals(final)
	if len(arrived) == 0 || err != nil {
		return err
	}
	followed := places{}
	var vacated []string
	for change, err := range table.DiffByID(own.Rows) {
		if err != nil {
			return err
		}
		place := string(record.RowPlace(final.Name, keyOf(change)))
		if there, moved := arrived[change.ID().First]; moved && there != place {
			followed[place] = append(followed[place], o.lost[there]...)
			vacated = append(vacated, there)
		}
		if columns := o.lost[place]; len(columns) > 0 { // it may be about this row too
			followed[place] = append(followed[place], columns...)
		}
	}
	for _, place := range vacated {
		delete(o.lost, place)
	}
	maps.Copy(o.lost, followed)
	return nil
}

// arrivals returns the places of losses to which rows have come since the base, by the keys that those were born with.
func (o outcome) arrivals(final *table.Layout) (map[string]string, error) {
	at := slices.IndexFunc(o.left.Tables, func(t table.TableDelta) bool { return t.To != nil && t.To.ID == final.ID })
	if at < 0 {
		return nil, nil
	}
	arrived := map[string]string{}
	for change, err := range o.left.Tables[at].Rows {
		if err != nil {
			return nil, err
		}
		place := string(record.RowPlace(final.Name, change.Key))
		if len(o.lost[place]) > 0 && change.New != nil && !table.SameID(change.Old, change.New) {
			arrived[table.IDOf(change.Key, change.New).First] = place
		}
	}
	return arrived, nil
}

func keyOf(change table.RowChange) []byte {
	if change.New == nil {
		return change.OldKey
	}
	return change.NewKey
}
