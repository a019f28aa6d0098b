package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/lineage"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A step is what lies between two versions of the table: one commit, the uncommitted changes, or the difference
// between the presumed base and a file whose rows are no commit's.
type step struct {
	commit *history.Commit // nil for the other two
	export *Record         // set for the last
	// later says that the presumed base lacks the step.
	later bool
	// rival says that the version on its far side may have left the database as a file.
	rival bool
	// undone says that its far side is an imported file whose edits have been discarded or reverted.
	undone bool

	findings
}

// An edit is what a step did to one row. Either side is nil where there was no row.
type edit struct {
	key      []byte
	old, new []value.Value
}

// A timeline lists the steps around a presumed base.
type timeline struct {
	work *repo.Work
	now  table.Table
	// base is nil if the file is presumed to have begun as the table is now.
	base       *Record
	baseRows   tree.Tree
	baseCommit *history.Commit
	inBase     *history.Ancestry

	// The exports of committed rows lie between two heights. lowest is above highest if there are none.
	lowest, highest uint64
	// lowestAway is lowest for those that have not been imported again.
	lowestAway uint64
	// loose are the steps that are no commits, with the rows on either side.
	loose   []looseStep
	commits map[chunk.Hash]*step
	lineage *lineage.Lineage
	// among, unless it is nil, has the keys of the only rows whose edits are wanted.
	among [][]byte
}

type looseStep struct {
	*step
	from, to tree.Tree
}

func newTimeline(ctx context.Context, w *repo.Work, now table.Table, base *Record, baseRows tree.Tree, records Records) (_ *timeline, err error) {
	t := &timeline{work: w, now: now, base: base, baseRows: baseRows, baseCommit: w.Head, lowest: ^uint64(0), commits: map[chunk.Hash]*step{}}
	t.lowestAway = t.lowest
	if base != nil {
		if t.baseCommit, err = w.Repo.Graph.Load(base.Commit); err != nil {
			return nil, err
		}
	}
	t.inBase = w.Repo.Graph.Ancestry(t.baseCommit)
	if err := t.addExports(ctx, records); err != nil {
		return nil, err
	}
	if err := t.addImports(ctx, records); err != nil {
		return nil, err
	}
	if base != nil && !base.Committed {
		if err := t.addUncommitted(ctx, t.baseCommit, baseRows, false); err != nil {
			return nil, err
		}
	}
	head, err := At(ctx, w, w.Head, now.Layout)
	if err != nil || head == nil || head.Layout.ID != now.ID && now.Rows.Root().IsZero() { // a new table has no past
		return t, err
	}
	if t.lineage, err = lineage.Of(w.Repo.Graph, w.Head, head.Table); err != nil {
		return nil, err
	}
	return t, t.addUncommitted(ctx, w.Head, now.Rows, base != nil)
}

// addExports notes which versions have been exported. Even one that was written over may have been copied first.
func (t *timeline) addExports(ctx context.Context, records Records) error {
	const mostLoose = 32
	inHead := t.work.Repo.Graph.Ancestry(t.work.Head)
	for _, r := range slices.Backward(records) {
		if !r.IsExport() || t.base != nil && r.Rows == t.base.Rows {
			continue
		}
		c, err := t.work.Repo.Graph.Load(r.Commit)
		if err != nil {
			return err
		}
		onBranch, err := inHead.Contains(c)
		if err != nil {
			return err
		}
		if onBranch {
			t.lowest = min(t.lowest, c.Height)
			t.highest = max(t.highest, c.Height)
		}
		if onBranch && records.isAway(r, t.base) {
			t.lowestAway = min(t.lowestAway, c.Height)
		}
		known := slices.ContainsFunc(t.loose, func(s looseStep) bool { return s.export.Rows == r.Rows })
		if r.Committed && onBranch || known || len(t.loose) == mostLoose {
			continue
		}
		if err := t.addLooseExport(ctx, r, records); err != nil {
			return err
		}
	}
	return nil
}

// addLooseExport adds the step to an export whose rows are those of no commit on the branch.
func (t *timeline) addLooseExport(ctx context.Context, r *Record, records Records) error {
	rows, err := r.Load(ctx, t.work, t.now)
	if errors.Is(err, table.ErrRekey) {
		return nil
	}
	s := looseStep{&step{export: r, rival: true}, rows, t.baseRows}
	if t.base != nil && slices.Index(records, r) > slices.IndexFunc(records, func(e *Record) bool { return e.Export == t.base.Export }) {
		s = looseStep{&step{export: r, rival: true, later: true}, t.baseRows, rows}
	}
	t.loose = append(t.loose, s)
	return err
}

// addImports adds a step for each file that was imported, and may have been edited further. What it brought is in
// later exports too, so it is no witness of those.
func (t *timeline) addImports(ctx context.Context, records Records) error {
	for _, r := range records {
		if r.HeldIn.IsZero() || !r.Overwrote && (r.Rows == t.baseRows.Root() || t.base != nil && r.Rows == t.base.Rows) {
			continue
		}
		inEffect, err := records.isInEffect(r, t.work)
		if err != nil {
			return err
		}
		if r.Overwrote && !inEffect && t.base == nil {
			continue
		}
		rows, err := LoadIn(ctx, t.work, r.HeldIn, r.Held, t.now.Layout)
		if errors.Is(err, table.ErrRekey) {
			continue
		}
		if err != nil {
			return err
		}
		s := &step{export: r, rival: true, undone: !inEffect && t.base != nil}
		if s.undone { // as that file it would bring those edits again, and as the base it would not
			s.stake = "it may be the file whose edits were taken back"
		}
		t.loose = append(t.loose, looseStep{s, rows, t.baseRows})
	}
	return nil
}

// addUncommitted adds the step from a commit to some rows that were written on top of it.
func (t *timeline) addUncommitted(ctx context.Context, c *history.Commit, rows tree.Tree, later bool) error {
	r, err := At(ctx, t.work, c, t.now.Layout)
	if err != nil || r == nil || r.Rows.IsZero() {
		return err
	}
	committed, err := r.Load(ctx, t.work, t.now)
	if errors.Is(err, table.ErrRekey) { // no row can be followed across a change of key
		return nil
	}
	if err != nil {
		return err
	}
	rival := !later && (t.isShared() || t.lowest <= c.Height)
	t.loose = append(t.loose, looseStep{&step{later: later, rival: rival}, committed, rows})
	return nil
}

// isShared reports whether other laptops may have exported any committed version.
func (t *timeline) isShared() bool { return len(t.work.Metadata.Remotes) > 0 }

func (t *timeline) stepOf(c *history.Commit) (*step, error) {
	if s := t.commits[c.Hash]; s != nil {
		return s, nil
	}
	inBase, err := t.inBase.Contains(c)
	exported := inBase && t.lowest < c.Height || !inBase && t.highest >= c.Height
	t.commits[c.Hash] = &step{commit: c, later: !inBase, rival: t.isShared() || exported}
	return t.commits[c.Hash], err
}

// height puts a step that is no commit above all commits.
func (t *timeline) height(s *step) uint64 {
	if s.commit == nil {
		return t.work.Head.Height + 1
	}
	return s.commit.Height
}

// steps returns the steps that have been visited.
func (t *timeline) steps() []*step {
	var steps []*step
	for _, s := range t.commits {
		steps = append(steps, s)
	}
	for _, s := range t.loose {
		steps = append(steps, s.step)
	}
	return steps
}

// each visits the wanted edits of every step, the commits' oldest first. wanted sees them still encoded.
// visit may end the walk with errEnough.
func (t *timeline) each(ctx context.Context, wanted func(*step, tree.Change) bool, visit func(*step, edit) error) (err error) {
	if t.lineage != nil {
		err = t.eachCommitted(ctx, wanted, visit)
	}
	if err == nil {
		err = t.eachLoose(ctx, wanted, visit)
	}
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

func (t *timeline) eachLoose(ctx context.Context, wanted func(*step, tree.Change) bool, visit func(*step, edit) error) error {
	for _, s := range t.loose {
		for change, err := range tree.Diff(s.from, s.to) {
			if err != nil {
				return err
			}
			if !wanted(s.step, change) {
				continue
			}
			old, oldErr := Decode(t.now.Layout, change.Key, change.Old)
			row, newErr := Decode(t.now.Layout, change.Key, change.New)
			if err := errors.Join(oldErr, newErr, ctx.Err()); err != nil {
				return err
			}
			if err := visit(s.step, edit{change.Key, old, row}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *timeline) eachCommitted(ctx context.Context, wanted func(*step, tree.Change) bool, visit func(*step, edit) error) error {
	sources := table.MatchColumns(t.lineage.Layout, t.now.Layout)
	sameKeys := table.NewConverter(t.lineage.Layout, t.now.Layout).SameKeys() && !t.mayHaveLostKey()
	filter := func(c *history.Commit, change tree.Change) bool {
		s, err := t.stepOf(c)
		return err != nil || !sameKeys || wanted(s, change) // the error comes up again below
	}
	for v, err := range t.lineage.Edits(ctx, t.among, filter) {
		if err != nil {
			return err
		}
		s, err := t.stepOf(v.Commit)
		if err != nil {
			return err
		}
		e := edit{old: t.present(v.Old, sources), new: t.present(v.New, sources)}
		if e.key, err = t.keyNow(v, sources); err != nil {
			return err
		}
		if e.key == nil {
			continue
		}
		if err := t.noteLostRow(s, e); err != nil {
			return err
		}
		if err := visit(s, e); err != nil {
			return err
		}
	}
	return nil
}

// mayHaveLostKey reports whether the table has no key, and may have had one.
func (t *timeline) mayHaveLostKey() bool { return t.now.Keyless() && t.now.Rekeyed != "" }

// noteLostRow is for a table that has lost its key. If a step's row can't be found in it, nothing tells whether a file of
// unknown origin has that step.
func (t *timeline) noteLostRow(s *step, e edit) error {
	if t.base != nil || e.new == nil || s.stake != "" || !t.mayHaveLostKey() {
		return nil
	}
	_, found, err := t.now.Rows.Get(e.key)
	if !found {
		s.stake = fmt.Sprintf("the table has lost its key, so the file can't be compared with %s, written", Describe(t.now.Layout, e.new))
	}
	return err
}

// keyNow returns the key that the table has for a commit's row, or nil. The commit may have had another key.
func (t *timeline) keyNow(v lineage.Version, sources []int) ([]byte, error) {
	if !t.now.Keyless() {
		key, err := t.now.AppendKey(nil, t.present(v.Row(), sources))
		if err != nil {
			key = nil // no such row can be in the table
		}
		return key, nil
	}
	catalog, err := t.work.Repo.Graph.Catalog(v.Commit)
	if err != nil {
		return nil, err
	}
	if then := history.RefTo(t.now.Layout).In(catalog); then != nil && !then.Keyless() {
		return rowops.ConvertKey(table.NewConverter(then, t.now.Layout), v.Key)
	}
	return v.Key, nil
}

// present returns a row of the last commit's layout in that of the working set.
func (t *timeline) present(row []value.Value, sources []int) []value.Value {
	if row == nil {
		return nil
	}
	values := make([]value.Value, len(sources))
	for i, source := range sources {
		if source < 0 {
			continue
		}
		if v, err := t.now.Columns[i].Type.Coerce(row[source]); err == nil { // what no longer fits can't come back
			values[i] = v
		}
	}
	return values
}

// Decode returns the values of a stored row, which share its memory, or nil for no cells.
func Decode(l *table.Layout, key, cells []byte) ([]value.Value, error) {
	if cells == nil {
		return nil, nil
	}
	row := l.NewRow()
	if err := row.Reset(key, cells); err != nil {
		return nil, err
	}
	return row.AppendValues(make([]value.Value, 0, len(l.Columns))), nil
}

// Row returns the values of the row with this key, or nil if there is none.
func Row(l *table.Layout, rows tree.Tree, key []byte) ([]value.Value, error) {
	cells, _, err := rows.Get(key)
	if err != nil {
		return nil, err
	}
	return Decode(l, key, cells)
}

// IsUnused reports whether a table has never had a row. One that is only empty may have lost rows which a file still has.
func IsUnused(ctx context.Context, w *repo.Work, t table.Table) (bool, error) {
	if !t.Rows.Root().IsZero() {
		return false, nil
	}
	head, err := At(ctx, w, w.Head, t.Layout)
	if err != nil || head == nil || head.Layout.ID != t.ID {
		return true, err
	}
	past, err := lineage.Of(w.Repo.Graph, w.Head, head.Table)
	if err != nil {
		return false, err
	}
	for _, err := range past.Edits(ctx, nil, nil) {
		return false, err
	}
	return true, nil
}
