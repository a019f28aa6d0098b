package merge

import (
	"context"
	"errors"
	"math/big"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// What a change to a cell means depends on the column in which it was made, not on what the column has become. Two
// counts add up even if it is an INTEGER by now, and two values that were set in an INTEGER never do. So the result
// doesn't depend on who had pulled a change of type before the work met.

// A changeKind is a set of ways in which a cell was changed.
type changeKind uint8

const (
	// counted is a change to a COUNTER, and assigned one to any other column.
	counted changeKind = 1 << iota
	assigned
	// filled is a change to a COUNTER that the side added by itself, which therefore had no count in common to start from.
	filled
	// derived is a change to a COUNTER that gave it a value and counted nothing: a backfill, a reset or a rebuild of its table.
	derived
	// unsure is a change to a COUNTER that may include the other side's, since it came from a file of unknown origin.
	unsure
)

func changeKindOf(c *table.Column) changeKind {
	if c.Type.Kind == value.KindCounter {
		return counted
	}
	return assigned
}

// joinChangeKinds returns counted if two sides' changes add up, assigned if they agree when they are equal, and otherwise
// something else.
func joinChangeKinds(ours, theirs changeKind) changeKind {
	if ours&theirs&derived != 0 {
		return derived
	}
	return (ours | theirs) &^ derived
}

// changeKindAt returns how both sides changed a cell, as joinChangeKinds puts it.
func (r *rowMerger) changeKindAt(ctx context.Context, key []byte, i int) (changeKind, error) {
	column := r.plan.Columns[i]
	var declared [3]changeKind
	for side, c := range column.Sides {
		if c != nil {
			declared[side] = changeKindOf(c)
		}
	}
	all := declared[Base] | declared[Ours] | declared[Theirs]
	if declared[Base] == 0 && all != assigned {
		return filled, nil
	}
	if r.brought == nil && r.bothMayDerive(column.Merged.ID) {
		return derived, nil
	}
	if r.brought == nil || all != counted|assigned && !r.recounted {
		return all, nil
	}
	return r.changeKindInHistory(ctx, key, i, declared)
}

// changeKindInHistory is changeKindAt for a column whose meaning may have changed since the base. It reads the sides'
// commits. declared is the kind that goes with each side's definition.
func (r *rowMerger) changeKindInHistory(ctx context.Context, key []byte, i int, declared [3]changeKind) (changeKind, error) {
	if r.kinds == nil {
		r.kinds = &changeKinds{rowMerger: r, toMerged: rowops.NewConverters(r.merged.Catalog())}
		if err := r.kinds.read(ctx); err != nil {
			return 0, err
		}
	}
	moved, err := r.plan.groups.onTrail(key)
	if err != nil {
		return 0, err
	}
	found := r.kinds.cells[cellPlace{key: string(key), column: i}]
	for _, side := range [...]Side{Ours, Theirs} {
		if found[side] == 0 || r.kinds.lost || moved { // a merge wrote the cell, or its row had another key
			found[side] = r.kinds.columns[side][i] | declared[side]
		}
	}
	return joinChangeKinds(found[Ours], found[Theirs]), nil
}

// bothMayDerive reports whether uncommitted work gave a COUNTER values, and the commits that it is carried over may have too.
func (r *rowMerger) bothMayDerive(column table.ID) bool {
	return r.theirs.Facts.Derived(column) && r.ours.Commit.Marked(history.Recounts) > r.base.Commit.Marked(history.Recounts)
}

// changeKinds holds how the commits of each side changed one table.
type changeKinds struct {
	*rowMerger
	toMerged *rowops.Converters
	// declared holds the answers of columnsAt, by catalog.
	declared map[chunk.Hash][]*table.Column
	// byCommit holds the answers of kindsIn.
	byCommit map[*history.Commit][]changeKind
	// columns holds all the ways in which a side's commits may have changed each column.
	columns [3][]changeKind
	// cells is filled only if some column may have been changed in several ways.
	cells map[cellPlace][3]changeKind
	// lost is set if some commit's rows can't be followed to their present keys.
	lost bool
}

// read goes through both sides' commits since the bases. It reads their edits only for the columns that may have been
// changed in several ways.
func (k *changeKinds) read(ctx context.Context) error {
	own, err := k.commitsSince(k.bases)
	if err != nil {
		return err
	}
	k.declared = map[chunk.Hash][]*table.Column{}
	k.cells = map[cellPlace][3]changeKind{}
	k.byCommit = map[*history.Commit][]changeKind{}
	commits := [3][]*history.Commit{Ours: own, Theirs: k.brought}
	for _, side := range [...]Side{Ours, Theirs} {
		if err := k.readDefinitions(side, commits[side]); err != nil {
			return err
		}
	}
	mixed := slices.DeleteFunc(slices.Clone(k.rowMerger.cells), func(i int) bool {
		all := k.columns[Ours][i] | k.columns[Theirs][i] | changeKindOf(&k.rows.Columns[i])
		return all == counted || all == assigned
	})
	if len(mixed) == 0 {
		return nil
	}
	if err := k.readAllEdits(ctx, Ours, commits[Ours], mixed); err != nil {
		return err
	}
	return k.readAllEdits(ctx, Theirs, commits[Theirs], mixed)
}

// readDefinitions finds how each of a side's commits may have changed each column.
func (k *changeKinds) readDefinitions(side Side, commits []*history.Commit) error {
	k.columns[side] = make([]changeKind, len(k.rows.Columns))
	added := map[table.ID]bool{}
	for _, c := range commits {
		if len(c.Parents) != 1 {
			continue
		}
		kinds, err := k.kindsIn(c, added)
		if err != nil {
			return err
		}
		k.byCommit[c] = kinds
		for i, kind := range kinds {
			k.columns[side][i] |= kind
		}
	}
	return nil
}

// readAllEdits notes the cells that a side's commits changed in some columns.
func (k *changeKinds) readAllEdits(ctx context.Context, side Side, commits []*history.Commit, columns []int) error {
	for _, c := range commits {
		if k.byCommit[c] == nil {
			continue
		}
		err := k.readEdits(ctx, c, side, k.byCommit[c], columns)
		if errors.Is(err, table.ErrRekey) {
			k.lost = true
		} else if err != nil {
			return err
		}
	}
	return nil
}

// kindsIn returns how a commit changed each merged column, or nil if it lacks the table. added holds the
// columns that its side has added so far.
func (k *changeKinds) kindsIn(c *history.Commit, added map[table.ID]bool) ([]changeKind, error) {
	parent, err := k.graph.Load(c.Parents[0])
	if err != nil {
		return nil, err
	}
	was, err := k.columnsAt(parent)
	if err != nil {
		return nil, err
	}
	now, err := k.columnsAt(c)
	if err != nil {
		return nil, err
	}
	var kinds []changeKind
	for i, column := range now {
		var old *table.Column
		if was != nil {
			old = was[i]
		}
		base := k.plan.Columns[i].Sides[Base]
		if column != nil && old == nil && (base == nil || base.ID != column.ID) {
			added[column.ID] = true
		}
		kinds = append(kinds, kindIn(c, old, column, added))
	}
	return kinds, nil
}

// kindIn returns how a commit changed the cells of a column, given its definition before and after. Either may be nil.
func kindIn(c *history.Commit, was, now *table.Column, added map[table.ID]bool) changeKind {
	if now == nil {
		return 0
	}
	kind := changeKindOf(now)
	switch {
	case kind == counted && added[now.ID]:
		return filled
	case was == nil:
		return kind
	case kind == counted && (was.Making() != now.Making() || c.Fields.Derived(now.ID)):
		kind |= derived
	}
	if kind&counted != 0 && c.Fields.Unsure(now.ID) {
		kind |= unsure
	}
	// In the commit that changed the type, nobody can tell which came first.
	return kind | changeKindOf(was)
}

// columnsAt returns what each merged column is in a commit, or nil if it lacks the table.
func (k *changeKinds) columnsAt(c *history.Commit) ([]*table.Column, error) {
	if columns, ok := k.declared[c.Catalog]; ok {
		return columns, nil
	}
	catalog, err := k.graph.Catalog(c)
	if err != nil {
		return nil, err
	}
	l := history.RefTo(k.rows.Layout).In(catalog)
	if l == nil {
		return nil, nil
	}
	columns := make([]*table.Column, len(k.rows.Columns))
	for i, source := range table.MatchColumns(l, k.rows.Layout) {
		if source >= 0 {
			columns[i] = &l.Columns[source]
		}
	}
	k.declared[c.Catalog] = columns
	return columns, nil
}

// readEdits notes the cells that a commit changed in some columns.
func (k *changeKinds) readEdits(ctx context.Context, c *history.Commit, side Side, kinds []changeKind, columns []int) error {
	delta, err := k.graph.OwnDelta(ctx, c)
	if err != nil {
		return err
	}
	for _, t := range delta.Tables {
		to := k.toMerged.From(t.To)
		if to == nil || to.To != k.rows.Layout {
			continue
		}
		reader := rowops.NewChangeReader(to.To)
		for change, err := range rowops.ConvertChanges(to, t.Rows) {
			was, now, err := reader.Read(change, err)
			if err != nil {
				return err
			}
			for _, i := range columns {
				if rowops.Wrote(was, now, i) {
					place := cellPlace{key: string(change.Key), column: i}
					found := k.cells[place]
					found[side] |= kinds[i]
					k.cells[place] = found
				}
			}
		}
	}
	return nil
}

// addCounts returns ours + theirs - base, unless one is not a number or the result overflows.
func addCounts(base, ours, theirs value.Value) (value.Value, bool) {
	if base.Class() != value.ClassInt || ours.Class() != value.ClassInt || theirs.Class() != value.ClassInt {
		return value.Value{}, false
	}
	sum := big.NewInt(ours.Int())
	sum.Add(sum, big.NewInt(theirs.Int())).Sub(sum, big.NewInt(base.Int()))
	if !sum.IsInt64() {
		return value.Value{}, false
	}
	return value.Int(sum.Int64()), true
}
