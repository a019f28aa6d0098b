package inspect

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A claim gives a standing to some rows of a backlog. They are read only if a commit of it is asked about.
type claim struct {
	standing Standing
	// isSole says that the backlog is one commit, which therefore wrote them.
	isSole bool
	load   func(context.Context) (places, error)
	loaded places
}

// places are rows, and whole tables or views, by their record.RowPlace. Each has the names of the cells that are meant,
// or the empty name for all.
type places map[string][]string

func (p places) add(place []byte, column string) {
	p[string(place)] = append(p[string(place)], table.Fold(column))
}

// has reports whether a row is among them: any of some cells or, if none is named, any at all.
func (p places) has(name string, key []byte, columns []string) bool {
	meant := slices.Concat(p[string(record.RowPlace(name, nil))], p[string(record.RowPlace(name, key))])
	isMeant := func(column string) bool { return slices.Contains(meant, table.Fold(column)) }
	return len(meant) > 0 && (len(columns) == 0 || isMeant("") || slices.ContainsFunc(columns, isMeant))
}

// hasChange reports whether they have any cell that a change writes. One that adds or deletes the row writes them all.
func (p places) hasChange(l *table.Layout, change tree.Change) (bool, error) {
	if !p.has(l.Name, change.Key, nil) {
		return false, nil
	}
	was, now, err := rowops.NewChangeReader(l).Read(change, nil)
	if was == nil || now == nil || err != nil {
		return err == nil, err
	}
	var written []string
	for i, column := range l.Columns {
		if rowops.Wrote(was, now, i) {
			written = append(written, column.Name)
		}
	}
	return p.has(l.Name, change.Key, written), nil
}

func (c *claim) places(ctx context.Context) (_ places, err error) {
	if c.loaded == nil {
		c.loaded, err = c.load(ctx)
	}
	return c.loaded, err
}

// bearsOn reports whether a commit changed any of the claim's rows, in a cell that is meant.
func (c *claim) bearsOn(ctx context.Context, g *history.Graph, made *history.Commit) (bool, error) {
	if c.isSole || len(made.Parents) != 1 {
		return c.isSole, nil
	}
	rows, err := c.places(ctx)
	if len(rows) == 0 || err != nil {
		return false, err
	}
	diff, err := Commit(ctx, g, made)
	if err != nil {
		return false, err
	}
	for _, t := range diff.Tables {
		if rows.has(t.Layout().Name, nil, nil) {
			return true, nil
		}
		for change, err := range t.Rows {
			has := false
			if err == nil {
				has, err = rows.hasChange(t.Layout(), change)
			}
			if has || err != nil {
				return has, err
			}
		}
	}
	return slices.ContainsFunc(diff.Views, func(v ViewDiff) bool { return rows.has(v.Name, nil, nil) }), nil
}

// mostPlaces is how many of one table's held rows are told apart. If there are more, the whole table counts.
const mostPlaces = 100_000

// heldBy returns what the first commit of a split puts back.
func heldBy(ctx context.Context, g *history.Graph, first *history.Commit) (places, error) {
	diff, err := Commit(ctx, g, first)
	if err != nil {
		return nil, err
	}
	held := places{}
	for _, v := range diff.Views {
		held.add(record.RowPlace(v.Name, nil), "")
	}
	for _, t := range diff.Tables {
		if err := held.addTable(t); err != nil {
			return nil, err
		}
	}
	return held, nil
}

func (p places) addTable(t TableDiff) error {
	name := cmp.Or(t.From, t.To).Name
	if !table.SameSchema(t.From, t.To) {
		p.add(record.RowPlace(name, nil), "")
		return nil
	}
	rows := 0
	for change, err := range t.Rows {
		if rows++; rows > mostPlaces || err != nil {
			p.add(record.RowPlace(name, nil), "")
			return err
		}
		p.add(record.RowPlace(name, change.Key), "")
	}
	return nil
}

// losses are the places at which one merge decided against review branches.
type losses struct {
	graph        *history.Graph
	merge        *history.Commit
	reviewPrefix string
	byHead       map[chunk.Hash]places
}

func (l *losses) of(head chunk.Hash) (places, error) {
	if l.byHead != nil {
		return l.byHead[head], nil
	}
	byHead := map[chunk.Hash]places{}
	for r, err := range record.Resolutions(l.graph, l.merge) {
		if err != nil {
			return nil, err
		}
		if !l.isLoss(r) {
			continue
		}
		if byHead[r.TheirCommit] == nil {
			byHead[r.TheirCommit] = places{}
		}
		byHead[r.TheirCommit].add(r.RowPlace(), rowops.TextOf(r.Get("column_name")))
	}
	if err := l.addTangles(byHead); err != nil {
		return nil, err
	}
	l.byHead = byHead
	return byHead[head], nil
}

// addTangles adds all the rows of each tangle that a review branch lost, since its resolution names only one.
func (l *losses) addTangles(byHead map[chunk.Hash]places) error {
	for knot, err := range record.Knots(l.graph.Env.Trees.Open(l.merge.Resolutions).Cursor()) {
		if err != nil {
			return err
		}
		lost := byHead[knot.TheirCommit]
		for i := 0; i < len(knot.Keys) && lost != nil && !keepsTheirs(knot); i++ {
			lost.add(record.RowPlace(rowops.TextOf(knot.Get("table_name")), knot.Keys[i]), "")
		}
	}
	return nil
}

func keepsTheirs(r record.Resolution) bool {
	return slices.Contains([]string{conflict.Theirs.String(), conflict.TakeBoth, conflict.TakeAdd}, rowops.TextOf(r.Get("take")))
}

func (l *losses) isLoss(r record.Resolution) bool {
	isOfReview := strings.Contains("/"+rowops.TextOf(r.Get("source")), "/"+l.reviewPrefix)
	return isOfReview && !r.IsOverRule() && !keepsTheirs(r) && !r.Get("result").Equal(r.Get("theirs"))
}
