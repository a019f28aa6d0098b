package conflict

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// An authorFinder finds who last wrote each side of each conflict, in one pass over the edits of the commits since the
// bases, oldest first. A later writer replaces an earlier one, unless only the earlier wrote the value that stands.
type authorFinder struct {
	*Open
	// places finds conflicts by place. It doesn't see the authors found so far.
	places *tree.Cursor
	// related holds, by the place of a parent row, the foreign key conflicts of its children, and by that of a
	// tangle's row, the tangle.
	related map[string][][]byte
	// moved has the rows that are found by their IDs, and followed their places: see authors_moved.go.
	moved    map[rowName][]movedRow
	followed map[string]bool
	// ended has the rows that a side lacks and that may have moved first, and endedAt their places.
	ended   map[rowName][]movedRow
	endedAt map[string]bool
	// commit is the one being read, and source the one that brought it, or ourCommits.
	commit *history.Commit
	source int
	part   heldPart
}

// findAuthors fills in the authors of the conflicts.
func (o *Open) findAuthors(ctx context.Context, merged merge.Result) error {
	f := &authorFinder{Open: o, related: map[string][][]byte{}, moved: map[rowName][]movedRow{}, followed: map[string]bool{}}
	f.ended = map[rowName][]movedRow{}
	f.endedAt = map[string]bool{}
	commits, sole, err := f.commitsOfMovedRows(merged)
	if err != nil {
		return err
	}
	for c, err := range o.conflicts.All(nil) {
		if err != nil {
			return err
		}
		if c.Kind == record.Rule { // it has its authors
			continue
		}
		f.relateMembers(c)
		c.Authors[Ours] = cmp.Or(sole[ourCommits], merged.Ours.Author)
		c.Authors[Theirs] = cmp.Or(sole[c.Source], merged.Inputs[c.Source].Theirs.Author)
		if err := o.conflicts.UpdateHeading(c); err != nil {
			return err
		}
	}
	if some, err := f.assignEarlier(ctx, merged); err != nil {
		return err
	} else if some {
		sole = nil // a side's only author need not have written it
	}
	if _, err := o.conflicts.Flush(ctx); err != nil {
		return err
	}
	f.places = o.conflicts.IDs()
	for _, c := range commits {
		if sole[c.source] != "" {
			continue
		}
		f.commit = c.Commit
		f.source = c.source
		f.part = c.part
		if err := f.read(ctx); err != nil {
			return err
		}
	}
	return nil
}

// A sourcedCommit is a commit, and the source that brought it or else ourCommits.
type sourcedCommit struct {
	*history.Commit
	source int
	part   heldPart
}

// ourCommits stands for the source of our own commits, which come before those of all sources.
const ourCommits = -1

// soleAuthors returns the author of each source whose commits are all by one, and "" for the others.
func soleAuthors(commits []sourcedCommit) map[int]string {
	sole := map[int]string{}
	for _, c := range commits {
		if author, seen := sole[c.source]; !seen {
			sole[c.source] = c.Author
		} else if author != c.Author {
			sole[c.source] = ""
		}
	}
	return sole
}

// commitsToRead returns the commits that may have written a side of a conflict. Where a side has one author, that is the
// answer, and its edits need not be read: sole has it then.
func (f *authorFinder) commitsToRead(merged merge.Result) (commits []sourcedCommit, sole map[int]string, err error) {
	var bases [][]*history.Commit
	heads := []*history.Commit{merged.Ours.Commit}
	for _, src := range merged.Inputs {
		if src.Brought != nil {
			bases = append(bases, src.Bases)
			heads = append(heads, src.Theirs.Commit)
		} else if src.Base.Commit != nil && merged.Ours.Commit != nil && merged.Ours.Data == nil { // as in a revert
			bases = append(bases, []*history.Commit{src.Base.Commit})
		}
	}
	if len(bases) == 0 {
		return nil, nil, nil
	}
	common, err := f.graph.Common(bases...)
	if err != nil {
		return nil, nil, err
	}
	filter := func() (history.Filter, error) {
		keys, tables, err := f.disputed()
		if err != nil {
			return nil, err
		}
		filter, err := common.EditingRowsSince(keys, heads...)
		return filter.Or(history.Editing(tables...), history.Deciding()), err
	}
	own, whole, err := ownCommits(common, merged.Ours.Commit, filter)
	if whole && f.conflicts.BrokenConstraints() > 0 {
		_, _, err = f.disputed() // which relates parents to their children
	}
	if err != nil {
		return nil, nil, err
	}
	commits, err = withSources(f.graph, own, merged.Inputs)
	if len(merged.Inputs) == 1 {
		sole = soleAuthors(commits)
	}
	if !whole {
		delete(sole, ourCommits)
	}
	return commits, sole, err
}

// disputed returns the keys of the rows that have a part in a conflict, and the tables whose definitions have.
func (f *authorFinder) disputed() (keys [][]byte, tables []history.TableRef, err error) {
	for c, err := range f.conflicts.All(nil) {
		var parent []byte
		if err == nil && c.Kind != record.Rule {
			parent, err = f.relate(c)
		}
		if err != nil {
			return nil, nil, err
		}
		keys = append(keys, c.Key, parent)
		for _, key := range keysOfMembers(c) {
			keys = append(keys, key)
		}
		if c.Table != nil && (c.Key == nil || f.isFoundByID(record.RowPlace(c.Table.Name, c.Key))) {
			tables = append(tables, history.RefTo(c.Table))
		}
	}
	return keys, tables, nil
}

// ownCommits returns the commits that a head has and a set lacks: all of them, if one person may have made them, and
// otherwise at least those that pass a filter.
func ownCommits(common *history.Ancestry, head *history.Commit, filter func() (history.Filter, error)) (own []*history.Commit, whole bool, err error) {
	author := ""
	for c, err := range common.Outside(nil, head) {
		if err != nil {
			return nil, false, err
		}
		own = append(own, c)
		if c.Holding() != nil || c.IsLanders() {
			continue
		}
		if author = cmp.Or(author, c.Author); author != c.Author {
			narrow, err := filter()
			if err == nil {
				own, err = withJudges(common, head, narrow)
			}
			return own, false, err
		}
	}
	slices.Reverse(own)
	return own, true, nil
}

// withJudges returns the commits that a head has and a set lacks: at least those that pass a filter, and the splits of those.
func withJudges(common *history.Ancestry, head *history.Commit, filter history.Filter) ([]*history.Commit, error) {
	own, err := common.MissingOf(filter, head)
	if err != nil {
		return nil, err
	}
	judges, err := common.MissingOf(history.Judging(own...), head)
	return history.Union(own, judges), err
}

// withSources returns our commits and those that the sources brought, by source, and each after its parents.
func withSources(g *history.Graph, own []*history.Commit, sources []merge.Input) (commits []sourcedCommit, err error) {
	for _, c := range own {
		commits = append(commits, sourcedCommit{Commit: c, source: ourCommits})
	}
	for i, src := range sources {
		for _, c := range src.Brought {
			commits = append(commits, sourcedCommit{Commit: c, source: i})
		}
	}
	if commits, err = behindSplits(g, commits); err != nil {
		return nil, err
	}
	slices.SortFunc(commits, func(a, b sourcedCommit) int {
		return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.Height, b.Height), a.Time.Compare(b.Time), bytes.Compare(a.Hash[:], b.Hash[:]))
	})
	return commits, nil
}

// relate notes that whoever changed the parent of a foreign key conflict's row has a part in it. It returns the
// parent's key.
func (f *authorFinder) relate(c *record.Conflict) ([]byte, error) {
	link, key, err := f.missingParent(c)
	if key != nil {
		place := string(record.RowPlace(link.Target.Name, key))
		f.related[place] = append(f.related[place], c.ID)
	}
	return key, err
}

// relateMembers notes that whoever changed any row of a tangle has a part in it.
func (f *authorFinder) relateMembers(c *record.Conflict) {
	for l, key := range keysOfMembers(c) {
		place := string(record.RowPlace(l.Name, key))
		if ids := f.related[place]; len(ids) == 0 || !bytes.Equal(ids[len(ids)-1], c.ID) {
			f.related[place] = append(ids, c.ID)
		}
	}
}

// keysOfMembers yields each key that a tangle's rows have on any side.
func keysOfMembers(c *record.Conflict) iter.Seq2[*table.Layout, []byte] {
	return func(yield func(*table.Layout, []byte) bool) {
		for _, m := range c.Members {
			for _, key := range [...][]byte{m.Sides[Base].Key, m.Sides[Ours].Key, m.Sides[Theirs].Key, m.TheirKey} {
				if key != nil && !yield(m.Table, key) {
					return
				}
			}
		}
	}
}

// read assigns the author of one commit to what it wrote. A merge wrote only the values that its author set.
func (f *authorFinder) read(ctx context.Context) error {
	if len(f.commit.Parents) > 1 {
		return f.readResolutions()
	}
	delta, err := f.graph.OwnDelta(ctx, f.commit)
	if err != nil {
		return err
	}
	for _, name := range delta.ChangedViews() {
		err = cmp.Or(err, f.assign(record.RowPlace(name, nil), func(*record.Conflict, Side) (bool, bool) { return true, true }))
	}
	for _, t := range delta.Tables {
		if err == nil {
			err = f.readTable(t)
		}
	}
	return err
}

// readTable assigns the commit's author to the conflicts in one table that it changed.
func (f *authorFinder) readTable(t table.TableDelta) error {
	to := f.toCurrent.From(t.Layout())
	if to == nil {
		return nil
	}
	err := f.readDefinition(t, to.To)
	place := record.TablePlace(to.To.Name)
	wanted := len(f.related) > 0 || f.places.Seek(append(place, 1)) && bytes.HasPrefix(f.places.Key(), place)
	if err != nil || !wanted || t.To == nil {
		return err
	}
	if len(f.moved)+len(f.ended) > 0 {
		err = f.readMovedRows(t, to)
	}
	return errors.Join(err, f.readRows(t, to))
}

// readRows assigns the commit's author to the conflicts under the keys that it changed in one table.
func (f *authorFinder) readRows(t table.TableDelta, to *table.Converter) error {
	reader := rowops.NewChangeReader(to.To)
	for change, err := range rowops.ConvertChanges(to, t.Rows) {
		if errors.Is(err, table.ErrRekey) {
			return nil // these rows are not the ones in conflict
		}
		was, now, err := reader.Read(change, err)
		counts := false
		if err == nil {
			counts, err = f.part.has(f.graph.Env, t.To.Name, change.Key)
		}
		if counts {
			err = f.readChange(to.To, change.Key, was, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readDefinition assigns the commit's author to the conflicts over the definition of a table that it changed.
func (f *authorFinder) readDefinition(t table.TableDelta, current *table.Layout) error {
	counts, err := heldPart{except: f.part.except}.has(f.graph.Env, t.Layout().Name, nil)
	if !counts {
		return err
	}
	redefined := !table.SameSchema(t.From, t.To)
	return f.assign(record.RowPlace(current.Name, nil), func(c *record.Conflict, side Side) (wrote, sure bool) {
		unchanged := bytes.Equal(c.Sides[side].Data, c.Sides[Base].Data)
		return true, redefined != unchanged
	})
}

// readChange assigns the commit's author to the conflicts in one row that it changed, and to those of the row's children.
func (f *authorFinder) readChange(l *table.Layout, key []byte, was, now *table.Row) error {
	place := record.RowPlace(l.Name, key)
	for _, id := range f.related[string(place)] {
		if err := f.assign(id, func(*record.Conflict, Side) (bool, bool) { return true, now == nil }); err != nil {
			return err
		}
	}
	return f.assignRow(l, key, was, now, false)
}

// assignRow assigns the commit's author to the conflicts under a key: to those that are found by ID, or to the others.
func (f *authorFinder) assignRow(l *table.Layout, key []byte, was, now *table.Row, byID bool) error {
	place := record.RowPlace(l.Name, key)
	landed, err := f.landedColumns(l, place, was, now)
	if err != nil {
		return err
	}
	return f.assign(place, func(c *record.Conflict, side Side) (bool, bool) {
		switch {
		case byID != (namesMergedRow(c) && f.followed[string(place)]):
			return false, false
		case side == Ours && landed != nil && (len(landed) == 0 || c.InCell() && !landed[c.Column]):
			return false, false
		case lacksRow(c, side):
			return now == nil, !f.endedAt[string(place)] // it may only have left this key
		default:
			return wroteIn(c, side, l, was, now, key)
		}
	})
}

// lacksRow reports whether a side of a delete conflict has no row. No edit has written that.
func lacksRow(c *record.Conflict, side Side) bool {
	return c.Kind == record.Delete && c.Sides[side].Data == nil
}

// wroteIn judges a change of the row under a key as assign wants it.
func wroteIn(c *record.Conflict, side Side, l *table.Layout, was, now *table.Row, key []byte) (wrote, sure bool) {
	switch {
	case !table.SameSchema(c.Table, l): // a later source's conflict over the whole table has put other columns there
		return true, false
	case c.Kind.IsConstraint():
		return true, now == nil || slices.ContainsFunc(c.Columns(), func(i int) bool { return rowops.Wrote(was, now, i) })
	case c.InCell():
		wrote = rowops.Wrote(was, now, c.Column)
		return wrote, wrote && (l.Columns[c.Column].Type.Kind == value.KindCounter || bytes.Equal(now.Raw(c.Column), c.Sides[side].Data))
	default:
		return true, (now == nil) != tree.SameValue(c.Sides[side].Key, key)
	}
}

// landedColumns returns those that a change of one row gave to the ours of later sources. It is nil if that is all of the
// change, since its own source has no clash there.
func (f *authorFinder) landedColumns(l *table.Layout, place []byte, was, now *table.Row) (landed map[int]bool, err error) {
	for ok := f.source != ourCommits && f.places.Seek(place); ok && bytes.HasPrefix(f.places.Key(), place); ok = f.places.Next() {
		c, err := f.conflicts.Heading(f.places.Key())
		if err != nil {
			return nil, err
		}
		if c.Source != f.source || c.Kind != record.Cell && c.Kind != record.Delete || !table.SameSchema(c.Table, l) {
			continue
		}
		if c.Kind == record.Delete {
			return map[int]bool{}, nil
		}
		if landed == nil {
			landed = writtenColumns(l, was, now)
		}
		delete(landed, c.Column)
	}
	return landed, f.places.Err()
}

func writtenColumns(l *table.Layout, was, now *table.Row) map[int]bool {
	written := map[int]bool{}
	for i := range l.Columns {
		if rowops.Wrote(was, now, i) && !slices.Contains(l.KeyColumns, i) {
			written[i] = true
		}
	}
	return written
}

// readResolutions assigns the author of a merge commit to the values that they typed while settling it, and to
// those that they chose, if the writer of such a value is not found.
func (f *authorFinder) readResolutions() error {
	for r, err := range record.Resolutions(f.graph, f.commit) {
		typed := err == nil && string(r.Values[record.TakeColumn].Bytes()) == record.ByValue
		switch {
		case err != nil:
		case string(r.Values[record.KindColumn].Bytes()) == record.Delete.String() && typed:
			err = f.assign(r.Place[:max(0, len(r.Place)-record.DeleteSuffix)], func(*record.Conflict, Side) (bool, bool) { return true, false })
		case string(r.Values[record.KindColumn].Bytes()) == record.Delete.String() && r.Values[record.ResultColumn].IsNull():
			err = f.assign(r.RowPlace(), func(c *record.Conflict, side Side) (bool, bool) { return lacksRow(c, side), false })
		default:
			err = f.assign(r.Place, func(c *record.Conflict, side Side) (bool, bool) {
				stands := c.InCell() && bytes.Equal(c.Sides[side].Data, rowops.EncodeCell(r.Values[record.ResultColumn]))
				return stands, stands && typed
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// assign makes the commit's author that of its side in the conflicts at a place, where judge says that it wrote there.
// One that is sure wrote the very value that the side has, and only another such replaces it. A later source has no side.
func (f *authorFinder) assign(place []byte, judge func(*record.Conflict, Side) (wrote, sure bool)) error {
	for ok := f.places.Seek(place); ok && bytes.HasPrefix(f.places.Key(), place); ok = f.places.Next() {
		c, err := f.conflicts.Heading(f.places.Key())
		if err != nil {
			return err
		}
		side := Ours
		if f.source == c.Source {
			side = Theirs
		}
		wrote, sure := judge(c, side)
		if wrote && c.Kind != record.Rule && f.source <= c.Source && (sure || !c.SureAuthor[side]) {
			if c.Kind == record.Cell && !isCount(c) && c.SureAuthor[side] && c.Authors[side] != f.commit.Author {
				f.Reaching = true // the conflict row names only one of them, so the other needs a consequence
			}
			c.Authors[side] = f.commit.Author
			c.SureAuthor[side] = sure
			if err := f.conflicts.UpdateHeading(c); err != nil {
				return err
			}
		}
	}
	return f.places.Err()
}

// missingParent returns the link of a foreign key conflict, and the key that its row names there. That is nil for any
// other conflict.
func (o *Open) missingParent(c *record.Conflict) (*table.Link, []byte, error) {
	if c.Kind != record.ForeignKey || c.Masked {
		return nil, nil, nil
	}
	rows, err := o.editor.Table(c.Table.Name)
	if err != nil {
		return nil, nil, err
	}
	row, err := rowops.Read(rows, c.Key)
	if row == nil && err == nil {
		row, err = rowops.Decode(c.Table, c.Key, c.Sides[Theirs].Data)
	}
	link := record.LinkOf(o.editor.Catalog(), c)
	return link, parentKey(link, row), err
}

// parentKey returns the key of the parent that a row names, or nil unless the link refers to a table's key.
func parentKey(link *table.Link, child []value.Value) []byte {
	if link == nil || link.Target == nil || child == nil || !slices.Equal(link.TargetColumns, link.Target.KeyColumns) {
		return nil
	}
	return rowops.ParentKey(link, rowops.Pick(child, link.ChildColumns))
}
