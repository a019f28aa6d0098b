package merge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// Nothing records which row of an archive is the copy of which. This file finds the rows that may be, in a side's commits.

// rowCopies are the rows of an archive that may be copies of one row.
type rowCopies struct {
	archive *tablePlan
	rows    []rowops.Row
	// isExact says that there is one, which has all the row's values, and in which nobody has written since.
	isExact bool
	// isDoubted says that it may be a backup or another row all the same.
	isDoubted bool
	// hasKey says that they have the row's key, and hadValues that one has had all its values for which there are columns.
	hasKey, hadValues bool
	// hasAllColumns says that the archive has every column that says anything about the row.
	hasAllColumns bool
	// isMove says that it may be no backup: the commit which made it also deleted the row, or all that it copied has been deleted.
	isMove bool
	// isAtOnce says that the first of those holds.
	isAtOnce bool
	// isAmongMore says that a commit which made it copied more rows than it deleted, as a backup does.
	isAmongMore bool
	// isLate says that all were made after the row had been deleted.
	isLate bool
}

// A pastRow is a row as a commit found it or left it.
type pastRow struct {
	rowops.Row
	commit *history.Commit
	// isDeleted says that the commit deleted it, and that no later one has brought it back.
	isDeleted bool
}

// An archiving is the work of a side that has filled an archive.
type archiving struct {
	layout *table.Layout
	// id is the one that the archive has on that side.
	id table.ID
	// changed has the versions of the rows that it edited or deleted in the original, by their first keys, the oldest first.
	changed map[string][]pastRow
	// inserted has the rows that it copied to the archive, by key.
	inserted map[string]pastRow
	// parents has the keys of those from which a deletion would reach rows that were not copied with them.
	parents map[string]bool
	// surplus has how many more rows each commit copied than it deleted.
	surplus map[*history.Commit]int
}

// findCopies returns the possible copies of each of some rows of the base. A row has none if both sides have copied it.
func (r *rowMerger) findCopies(ctx context.Context, archive *tablePlan, mover Side, rows []rowops.Row) ([]rowCopies, error) {
	work, err := r.readArchiving(ctx, archive, mover)
	if err != nil {
		return nil, err
	}
	keptKeys, err := r.keptKeys(ctx, archive, mover, work)
	if err != nil {
		return nil, err
	}
	sought := make([][]pastRow, len(rows))
	for n, row := range rows {
		sought[n] = work.changed[table.IDOf(row.Key, row.Data).First]
	}
	copies := make([]rowCopies, len(rows))
	searches := searchesFor(r.plan.Layout, archive.Layout, keptKeys)
	if len(searches) == 0 {
		return nil, nil
	}
	asMade, err := work.insertedBy(rowops.Pick(positionsIn(archive.Layout, r.plan.Layout), searches[0].columns))
	if err != nil {
		return nil, err
	}
	for i, s := range searches {
		others, errOthers := r.newRowsBy(ctx, archive, mover.Other(), s.columns)
		own, errOwn := r.newRowsBy(ctx, archive, mover, s.columns)
		backups, err := r.backupsIn(work, own, s.columns)
		if err := errors.Join(errOthers, errOwn, err); err != nil {
			return nil, err
		}
		for n := range rows {
			_, made, errMade := r.lastAmong(asMade, sought[n], searches[0].columns)
			text, commit, err := r.lastAmong(own, sought[n], s.columns)
			if err := errors.Join(errMade, err); err != nil {
				return nil, err
			}
			if commit == nil {
				continue
			}
			versions := sought[n]
			sought[n] = nil
			if len(others[text]) > 0 {
				continue
			}
			c := &copies[n]
			*c, own[text] = work.choose(own[text], s.isExact, versions, backups)
			c.hasKey = s.hasKeyOf(r.plan.Layout)
			c.hasAllColumns = searches[0].isExact
			c.hadValues = i == 0 || made != nil
		}
	}
	err = r.findAlteredCopies(ctx, archive, mover, work, searches, sought, copies)
	return copies, errors.Join(err, r.noteLate(work, rows, copies))
}

// noteLate sets isLate in the copies of some rows.
func (r *rowMerger) noteLate(work *archiving, rows []rowops.Row, copies []rowCopies) (err error) {
	for n, row := range rows {
		if versions := work.changed[table.IDOf(row.Key, row.Data).First]; len(versions) > 0 && err == nil {
			copies[n].isLate, err = r.madeAfterDeletion(work, copies[n].rows, versions[len(versions)-1])
		}
	}
	return err
}

// insertedBy returns the copies as they were made, by their values in some of the archive's columns.
func (a *archiving) insertedBy(columns []int) (map[string][]rowops.Row, error) {
	rows := map[string][]rowops.Row{}
	for _, made := range a.inserted {
		text, err := textOf(a.layout, made.Row, columns)
		if err != nil {
			return nil, err
		}
		rows[text] = append(rows[text], made.Row)
	}
	return rows, nil
}

// backupsIn returns the commits that have copied any row whose original was not deleted afterwards.
func (r *rowMerger) backupsIn(work *archiving, copies map[string][]rowops.Row, columns []int) (map[*history.Commit]bool, error) {
	left := maps.Clone(copies)
	for _, versions := range work.changed {
		if !versions[len(versions)-1].isDeleted {
			continue
		}
		for _, version := range versions {
			text, err := textOf(r.plan.Layout, version.Row, columns)
			if err != nil {
				return nil, err
			}
			delete(left, text)
		}
	}
	backups := map[*history.Commit]bool{}
	for _, rows := range left {
		for _, row := range rows {
			backups[work.inserted[string(row.Key)].commit] = true
		}
	}
	return backups, nil
}

// lastAmong returns the text of a row's last version that some rows resemble, and the commit that changed it, or nil.
func (r *rowMerger) lastAmong(rows map[string][]rowops.Row, versions []pastRow, columns []int) (string, *history.Commit, error) {
	for _, version := range slices.Backward(versions) {
		if text, err := textOf(r.plan.Layout, version.Row, columns); len(rows[text]) > 0 || err != nil {
			return text, version.commit, err
		}
	}
	return "", nil, nil
}

// choose takes a row's copies from those that resemble it, and returns the rest too. Of rows that differ in nothing, any will do.
func (a *archiving) choose(alike []rowops.Row, isExact bool, versions []pastRow, backups map[*history.Commit]bool) (rowCopies, []rowops.Row) {
	first := alike[0]
	made := a.inserted[string(first.Key)]
	differs := func(row rowops.Row) bool { return !a.isRepeat(first, row) }
	c := rowCopies{rows: alike}
	if isExact && made.commit != nil && !a.parents[string(first.Key)] && a.isRepeat(first, made.Row) && !slices.ContainsFunc(alike, differs) {
		c = rowCopies{rows: alike[:1], isExact: true}
	}
	c.isAtOnce = a.madeAtOnce(c.rows, versions)
	c.isMove = c.isAtOnce || a.madeAny(c.rows, func(maker *history.Commit) bool { return !backups[maker] })
	c.isAmongMore = a.madeAny(c.rows, func(maker *history.Commit) bool { return a.surplus[maker] > 0 })
	return c, alike[len(c.rows):]
}

// madeAtOnce reports whether one commit made any of some copies, and deleted a version of their original.
func (a *archiving) madeAtOnce(copies []rowops.Row, versions []pastRow) bool {
	return a.madeAny(copies, func(maker *history.Commit) bool {
		return slices.ContainsFunc(versions, func(version pastRow) bool { return version.isDeleted && version.commit == maker })
	})
}

// madeAfterDeletion reports whether all of some rows were made by later commits than one that deleted a row for good.
func (r *rowMerger) madeAfterDeletion(work *archiving, rows []rowops.Row, last pastRow) (bool, error) {
	for _, row := range rows {
		maker := work.inserted[string(row.Key)].commit
		if !last.isDeleted || maker == nil || maker == last.commit {
			return false, nil
		}
		if isLater, err := r.graph.IsAncestor(last.commit, maker); !isLater || err != nil {
			return false, err
		}
	}
	return true, nil
}

// madeAny reports whether one of some rows was copied by a commit that passes a test.
func (a *archiving) madeAny(rows []rowops.Row, passes func(*history.Commit) bool) bool {
	return slices.ContainsFunc(rows, func(row rowops.Row) bool {
		made, found := a.inserted[string(row.Key)]
		return found && passes(made.commit)
	})
}

// isRepeat reports whether two rows of the archive have the same values.
func (a *archiving) isRepeat(one, other rowops.Row) bool {
	values, errOne := rowops.Decode(a.layout, one.Key, one.Data)
	others, err := rowops.Decode(a.layout, other.Key, other.Data)
	return errOne == nil && err == nil && slices.EqualFunc(values, others, value.Value.Equal)
}

// readArchiving reads the commits of a side that has filled an archive.
func (r *rowMerger) readArchiving(ctx context.Context, archive *tablePlan, mover Side) (*archiving, error) {
	commits, err := r.commitsOf(mover, history.Filter{})
	if err == nil {
		commits, err = r.graph.WorkIn(commits)
	}
	if err != nil {
		return nil, err
	}
	commits = slices.DeleteFunc(slices.Clone(commits), func(c *history.Commit) bool { return len(c.Parents) != 1 })
	work := &archiving{layout: archive.Layout, changed: map[string][]pastRow{}, inserted: map[string]pastRow{}, parents: map[string]bool{}}
	work.id = archive.Sides[mover].ID
	work.surplus = map[*history.Commit]int{}
	for _, c := range commits {
		err := r.eachChange(ctx, c, r.plan.Layout, func(change table.RowChange) { work.noteChange(c, change) })
		if err == nil && c.Fields.Marks(history.TagReadFrom, work.id) {
			err = r.eachChange(ctx, c, archive.Layout, func(change table.RowChange) {
				if change.Old == nil {
					work.inserted[string(change.NewKey)] = pastRow{Row: cloneRow(change.NewKey, change.New), commit: c}
					work.surplus[c]++
				}
			})
		}
		if err != nil {
			return nil, err
		}
	}
	for _, link := range r.merged.Catalog().Links() {
		if err == nil && link.ActsOnDelete() && link.Target.ID == archive.Layout.ID {
			err = r.findParents(ctx, work, link, commits)
		}
	}
	return work, err
}

// noteChange records what a commit did to a row of the original.
func (a *archiving) noteChange(c *history.Commit, change table.RowChange) {
	id := change.ID()
	versions := a.changed[id.First]
	if change.New == nil {
		a.surplus[c]--
	}
	if change.Old != nil {
		a.changed[id.First] = append(versions, pastRow{cloneRow(change.OldKey, change.Old), c, change.New == nil})
	} else if last := len(versions) - 1; last >= 0 && versions[last].Is(id) {
		versions[last].isDeleted = false
	}
}

// findParents notes the copies under which some commits have written children, other than by copying them at the same time.
func (r *rowMerger) findParents(ctx context.Context, work *archiving, link *table.Link, commits []*history.Commit) error {
	copies := map[string]pastRow{}
	for _, copied := range work.inserted {
		values, err := rowops.Decode(work.layout, copied.Key, copied.Data)
		if err != nil {
			return err
		}
		copies[link.AsParent(rowops.Pick(values, link.TargetColumns))] = copied
	}
	for _, c := range commits {
		var errRows error
		err := r.eachChange(ctx, c, link.Child, func(change table.RowChange) {
			values, err := rowops.Decode(link.Child, change.NewKey, change.New)
			errRows = cmp.Or(errRows, err)
			if values == nil {
				return
			}
			parent, found := copies[link.AsParent(rowops.Pick(values, link.ChildColumns))]
			if found && (parent.commit != c || !table.BirthOf(change.New).ByQuery()) {
				work.parents[string(parent.Key)] = true
			}
		})
		if err := errors.Join(errRows, err); err != nil {
			return err
		}
	}
	return nil
}

func cloneRow(key, cells []byte) rowops.Row {
	return rowops.Row{Key: bytes.Clone(key), Data: slices.Clone(cells)}
}

// eachChange visits what a commit did to a table's rows, in a later layout. It visits none if the table then had another key.
func (s *step) eachChange(ctx context.Context, c *history.Commit, l *table.Layout, visit func(table.RowChange)) error {
	changes, err := s.changesBy(ctx, c, l)
	if errors.Is(err, table.ErrRekey) {
		return nil
	} else if err != nil {
		return err
	}
	for change, err := range table.DiffByID(changes) {
		if err != nil {
			return err
		}
		visit(change)
	}
	return nil
}

// changesBy returns those changes. It builds the commit's table only if its stored edits won't do.
func (s *step) changesBy(ctx context.Context, c *history.Commit, l *table.Layout) (tree.Changes, error) {
	parent, errParent := s.graph.Load(c.Parents[0])
	catalog, err := s.graph.Catalog(c)
	if err := errors.Join(errParent, err); err != nil {
		return nil, err
	}
	if at := catalog.PositionOf(l.ID); at >= 0 && parent.Catalog == c.Catalog {
		to := table.NewLenientConverter(catalog.Tables[at], l)
		if edits, ok, err := s.graph.StoredEdits(c, to.From); ok && to.SameKeys() && err == nil {
			return rowops.ConvertChanges(to, edits), nil
		}
	}
	was, errWas := s.rowsIn(ctx, parent, l)
	now, err := s.rowsIn(ctx, c, l)
	if err := errors.Join(errWas, err); err != nil {
		return nil, err
	}
	return tree.Diff(was, now), nil
}

// rowsIn returns a commit's rows of a table, in a later layout.
func (s *step) rowsIn(ctx context.Context, c *history.Commit, l *table.Layout) (tree.Tree, error) {
	data, err := s.graph.Snapshot(ctx, c)
	if err != nil {
		return tree.Tree{}, err
	}
	at := data.Catalog.PositionOf(l.ID)
	if at < 0 {
		return rowops.EmptyTree(data.Env), nil
	}
	return data.Env.Carry(ctx, data.At(at), l)
}

// A search looks for a row's copy by some of its columns. It is exact if those are all that say anything about the row.
type search struct {
	columns []int
	isExact bool
}

func (s search) covers(l *table.Layout) bool { return len(s.columns) == len(l.Columns) }

func (s search) hasKeyOf(l *table.Layout) bool {
	return !slices.ContainsFunc(l.KeyColumns, func(i int) bool { return !slices.Contains(s.columns, i) })
}

// searchesFor returns the ways to look for copies in an archive, the best first. There are none if it lacks most of the
// columns, or has only the key.
func searchesFor(l, archive *table.Layout, keptKeys bool) []search {
	positions := positionsIn(archive, l)
	isMissing := func(i int) bool { return positions[i] < 0 }
	key := slices.DeleteFunc(slices.Clone(l.KeyColumns), isMissing)
	rest := slices.DeleteFunc(rowops.CellColumns(l), isMissing)
	hasKey := len(key) == len(l.KeyColumns)
	hasRest := len(rest) == len(rowops.CellColumns(l))
	if 2*(len(key)+len(rest)) < len(l.Columns) || len(rest) == 0 && len(archive.Columns) > len(key) {
		return nil
	}
	searches := []search{{slices.Concat(key, rest), hasRest && (hasKey || rowops.HasMadeUpKey(l))}}
	if hasKey && len(key) > 0 {
		searches = append(searches, search{key, false})
	}
	if rowops.HasMadeUpKey(l) && !keptKeys && len(key) > 0 && len(rest) > 0 {
		searches = append(searches, search{rest, hasRest})
	}
	return searches
}

// positionsIn returns where an archive has each column of a table, or -1. If it has as many, one with another name is in its old place.
func positionsIn(archive, l *table.Layout) []int {
	positions := table.MatchColumns(archive, l)
	for i := range positions {
		if positions[i] < 0 && len(archive.Columns) == len(l.Columns) && !slices.Contains(positions, i) {
			positions[i] = i
		}
	}
	return positions
}

// newRowsBy returns a side's new rows in an archive, by their values in some of this table's columns.
func (r *rowMerger) newRowsBy(ctx context.Context, archive *tablePlan, side Side, columns []int) (map[string][]rowops.Row, error) {
	changes, err := r.mergedChanges(ctx, archive, side)
	if err != nil {
		return nil, err
	}
	rows := map[string][]rowops.Row{}
	positions := rowops.Pick(positionsIn(archive.Layout, r.plan.Layout), columns)
	for c, err := range table.DiffByID(changes) {
		if err != nil {
			return nil, err
		}
		if c.Old != nil {
			continue
		}
		row := rowops.Row{Key: bytes.Clone(c.NewKey), Data: slices.Clone(c.New)}
		text, err := textOf(archive.Layout, row, positions)
		if err != nil {
			return nil, err
		}
		rows[text] = append(rows[text], row)
	}
	return rows, nil
}

// keptKeys reports whether any of the mover's new rows in an archive has the key of a row that was changed here.
func (r *rowMerger) keptKeys(ctx context.Context, archive *tablePlan, mover Side, work *archiving) (bool, error) {
	key := r.plan.Layout.KeyColumns
	if slices.Contains(rowops.Pick(positionsIn(archive.Layout, r.plan.Layout), key), -1) {
		return false, nil
	}
	rows, err := r.newRowsBy(ctx, archive, mover, key)
	if err != nil {
		return false, err
	}
	for _, versions := range work.changed {
		if _, commit, err := r.lastAmong(rows, versions, key); commit != nil || err != nil {
			return true, err
		}
	}
	return false, nil
}

// textOf returns some of a row's values in a form that leaves their types out.
func textOf(l *table.Layout, row rowops.Row, columns []int) (string, error) {
	values, err := rowops.Decode(l, row.Key, row.Data)
	if err != nil {
		return "", err
	}
	var text []byte
	for _, v := range rowops.Pick(values, columns) {
		text = append(v.AppendText(text), 0)
	}
	return string(text), nil
}
