package moves

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A commit from before format 5 left no sign in the rows that it moved or replaced: each has the ID that its key gives it.
// So there is one wary rule for the old commits that a side has made since the base, or may have taken back since:
//
//   - The keys between which they moved rows are one group, in which no row of the base is believed to be where it was.
//   - Under a key that they deleted, the base's row is believed only if it is just as it was. One that typed a row in
//     under a key which it had deleted names only the table, and so may have deleted any key that it edited there.
//   - If they refilled the table, or rebuilt it and left no record of which row is which, all that the side changed is one group.
//
// Any clash in such a group is a tangle. A row that has a birth is younger than all this, and is never in doubt.

// oldWork is a commit whose changes left no marks.
type oldWork struct {
	*history.Commit
	// by is that commit, or a later one that may take it back.
	by *history.Commit
}

// An oldMove ties one key to another, or to itself if a row took the place of the one there.
type oldMove struct {
	other []byte
	// leaves says that the row went to the other key.
	leaves bool
	by     *history.Commit
}

// An oldTable is what a log's old work did to one table.
type oldTable struct {
	// untraced are the commits since which no changed row is known, and copied those since which a query may have made any.
	untraced, copied []*history.Commit
	tablesRead       int

	moved    map[string][]oldMove
	deleted  map[uint32][]*history.Commit
	keysRead int

	// edited has the commits that may have replaced a row with no record of that, by its key's digest: see old_edits.go.
	edited    map[uint32][]*history.Commit
	editsRead int
}

// judges reports whether a commit holds work back, writes it again or answers for it.
func judges(c *history.Commit) bool {
	return c.Holding() != nil || !c.Resolutions.IsZero() || c.TurnsDown()
}

// findOldWork brings log.old up to date.
func (log *Log) findOldWork() error {
	unread := log.commits[log.scanned:]
	if len(unread) == 0 {
		return nil
	}
	judged := slices.DeleteFunc(slices.Clone(unread), func(c *history.Commit) bool { return !judges(c) })
	hasOld := false
	for _, err := range log.graph.Ancestry().Outside(history.Unmarked(), judged...) {
		if err != nil {
			return err
		}
		hasOld = true
		break
	}
	for _, c := range unread {
		work := []*history.Commit{c}
		if hasOld {
			behind, err := judgedBy(log.graph, c)
			if err != nil {
				return err
			}
			work = append(work, behind...)
		}
		for _, own := range work {
			if !own.KeepsIDs() {
				log.old = append(log.old, oldWork{own, c})
			}
		}
		log.scanned++
	}
	return nil
}

// judgedBy returns at least the old commits whose moves and deletions a commit may take back, or make again.
func judgedBy(g *history.Graph, c *history.Commit) ([]*history.Commit, error) {
	if c.Holding() != nil {
		return g.WorkBehind(c)
	}
	if decides, err := decidesRows(g, c); !decides {
		return nil, err
	}
	common, err := g.CommonToParents(c)
	if err != nil {
		return nil, err
	}
	commits, err := common.MissingOf(history.Unmarked().Or(history.Tagged(history.TagHolding)), c)
	for i := range commits {
		if err == nil {
			var held []*history.Commit
			held, err = g.WorkBehind(commits[i])
			commits = append(commits, held...)
		}
	}
	return commits, err
}

// decidesRows reports whether a commit is a merge that turns work down, or has an answer about more than a cell.
func decidesRows(g *history.Graph, c *history.Commit) (bool, error) {
	if len(c.Parents) < 2 || c.TurnsDown() || c.Resolutions.IsZero() {
		return len(c.Parents) > 1 && c.TurnsDown(), nil
	}
	for r, err := range record.Resolutions(g, c) {
		if err != nil || rowops.TextOf(r.Values[record.KindColumn]) != record.Cell.String() {
			return err == nil, err
		}
	}
	return false, nil
}

// Untraces reports whether old work has left it unknown which rows of a table a side changed.
func (p Past) Untraces(l *table.Layout) (bool, error) {
	t := p.Log.table(l)
	if err := p.Log.readOldTables(t); err != nil {
		return false, err
	}
	return p.hasAny(t.untraced...)
}

// readOldTables brings up to date what a table's log says of old work on the table as a whole.
func (log *Log) readOldTables(t *tableLog) error {
	if err := log.findOldWork(); err != nil || t.tablesRead == len(log.old) {
		return err
	}
	versions := newVersions(log.graph, t.layout)
	for ; t.tablesRead < len(log.old); t.tablesRead++ {
		c := log.old[t.tablesRead]
		bears, errBears := versions.bearsOn(c)
		untraces, err := versions.untraces(c.Commit)
		if err := errors.Join(errBears, err); err != nil {
			return err
		}
		if !bears {
			continue
		}
		if untraces {
			t.untraced = append(t.untraced, c.by)
		} else if _, now, _ := versions.around(c.Commit); now != nil && copiesOwnRows(c.Commit, now.From.ID) {
			t.copied = append(t.copied, c.by)
		}
	}
	return nil
}

func copiesOwnRows(c *history.Commit, id table.ID) bool {
	return c.Fields.Marks(history.TagDerived, id) || c.Fields.Refilled(id)
}

// replacesRows reports whether an old commit refilled a table from elsewhere, or took it whole from one side.
func replacesRows(c *history.Commit, id table.ID) bool {
	return slices.ContainsFunc(c.Fields, func(f history.Field) bool {
		return f.Table == id && (f.Tag == history.TagRefilled && !f.IsOwnCopy() || f.Tag == history.TagTookWhole)
	})
}

// untraces reports whether an old commit has changed the table in a way that its record of moves doesn't tell.
func (v *versions) untraces(c *history.Commit) (bool, error) {
	was, now, err := v.around(c)
	if now == nil || err != nil {
		return was != nil && len(c.Parents) == 1, err
	}
	switch {
	case replacesRows(c, now.From.ID) || v.putsRowsBackAnew(c, now.From):
		return true, nil
	case len(c.Parents) > 1 && !judges(c): // it only repeats what others did
		return false, nil
	case !now.SameKeyColumns():
		return c.MayDelete(), nil
	case was == nil || !c.IsBeforeIDs():
		return false, nil
	case was.From.Rekeyed != now.From.Rekeyed || !was.SameKeyColumns():
		return true, nil
	}
	return v.swapsInOlderTable(c, was.From, now.From)
}

// putsRowsBackAnew reports whether an old restore or revert recorded a row as new. It did so where it lost track of a move.
func (v *versions) putsRowsBackAnew(c *history.Commit, l *table.Layout) bool {
	if !c.Fields.WentBack() {
		return false
	}
	for move, err := range v.graph.Env.RecordedMoves(c.Fields.Moves(), l.KeySpace()) {
		if err != nil || move.Replaced { // oldMoves meets the error too
			return true
		}
	}
	return false
}

// swapsInOlderTable reports whether a commit gave the table's name to one that was committed before.
func (v *versions) swapsInOlderTable(c *history.Commit, was, now *table.Layout) (bool, error) {
	if was.ID == now.ID {
		return false, nil
	}
	parent, err := v.graph.Load(c.Parents[0])
	if err != nil {
		return false, err
	}
	catalog, err := v.graph.Catalog(parent)
	return err == nil && catalog.Has(now.ID), err
}

// readOldKeys brings up to date the keys that old work moved and deleted.
func (log *Log) readOldKeys(ctx context.Context, t *tableLog) error {
	if err := log.findOldWork(); err != nil || t.keysRead == len(log.old) {
		return err
	}
	if t.moved == nil {
		t.moved = map[string][]oldMove{}
		t.deleted = map[uint32][]*history.Commit{}
	}
	versions := newVersions(log.graph, t.layout)
	for ; t.keysRead < len(log.old); t.keysRead++ {
		if err := t.readOld(ctx, versions, log.old[t.keysRead]); err != nil {
			return err
		}
	}
	return nil
}

func (t *oldTable) readOld(ctx context.Context, v *versions, c oldWork) error {
	if bears, err := v.bearsOn(c); !bears {
		return err
	}
	moves, errMoves := v.oldMoves(c.Commit)
	for _, move := range moves {
		t.moved[string(move.From)] = append(t.moved[string(move.From)], oldMove{move.To, true, c.by})
		t.moved[string(move.To)] = append(t.moved[string(move.To)], oldMove{move.From, false, c.by})
	}
	digests, err := v.oldDeletions(ctx, c.Commit)
	for _, digest := range digests {
		t.deleted[digest] = append(t.deleted[digest], c.by)
	}
	return errors.Join(errMoves, err)
}

// bearsOn reports whether old work counts in the table. A hold takes none back in a table of which nothing waits.
func (v *versions) bearsOn(c oldWork) (bool, error) {
	holding := c.by.Holding()
	if holding == nil || holding.Definitions > 0 || c.by == c.Commit {
		return true, nil
	}
	own, err := v.in(c.by)
	if own == nil {
		return false, err
	}
	places := v.graph.Env.Trees.Open(holding.Reasons).Cursor()
	place := record.TablePlace(own.From.Name)
	return places.Seek(place) && bytes.HasPrefix(places.Key(), place), places.Err()
}

// oldMoves returns the moves that an old commit recorded. A merge repeats those of others, and has its own only by an
// answer, or where a row's key follows its parent's.
func (v *versions) oldMoves(c *history.Commit) (moves []table.KeyChange, err error) {
	if c.Fields.Moves().IsZero() || len(c.Parents) > 1 && !judges(c) && !hasReferenceInKey(v.layout) {
		return nil, nil
	}
	was, now, err := v.around(c)
	if was != nil && now != nil && was.From.KeySpace() == now.From.KeySpace() {
		was = nil
	}
	for _, own := range [...]*table.Converter{was, now} {
		if own == nil || !own.SameKeyColumns() {
			continue
		}
		for move, err := range v.graph.Env.RecordedMoves(c.Fields.Moves(), own.From.KeySpace()) {
			if err != nil {
				return nil, err
			}
			from, errFrom := rowops.ConvertKey(own, move.From)
			to, errTo := rowops.ConvertKey(own, move.To)
			if errFrom == nil && errTo == nil { // the table has no row under any other
				moves = append(moves, table.KeyChange{From: from, To: to, Replaced: move.Replaced})
			}
		}
	}
	return moves, err
}

func hasReferenceInKey(l *table.Layout) bool {
	return slices.ContainsFunc(l.ForeignKeys, func(fk table.ForeignKey) bool {
		return slices.ContainsFunc(fk.Columns, func(name string) bool { return l.InKey(l.Position(name)) })
	})
}

// oldDeletions returns the digests of the keys that an old commit may have deleted.
func (v *versions) oldDeletions(ctx context.Context, c *history.Commit) (digests []uint32, err error) {
	_, now, err := v.around(c)
	if now == nil || !now.SameKeyColumns() || now.From.Keyless() {
		return nil, err
	}
	retypes := c.Fields.Marks(history.TagRetyped, now.From.ID)
	if !retypes && !mayDeleteItself(c) {
		return nil, err
	}
	if digests, listed := c.DeletedKeys(now.From.ID); listed && now.SameKeys() && !retypes {
		return digests, nil
	}
	for edit, err := range convertedEdits(ctx, v.graph, c, now) {
		if err != nil {
			return nil, err
		}
		if edit.New == nil || retypes && edit.Old != nil {
			digests = append(digests, history.KeyDigest(edit.Key))
		}
	}
	return digests, nil
}

func mayDeleteItself(c *history.Commit) bool { return c.MayDelete() || len(c.Parents) > 1 && judges(c) }

// openOldKeys reports whether old work may have moved or deleted any key at all.
func (p *tablePast) openOldKeys(ctx context.Context) (some bool, err error) {
	if err = p.open(); err == nil {
		err = p.Log.readOldKeys(ctx, p.tableLog)
	}
	return err == nil && len(p.moved)+len(p.deleted) > 0, err
}

// oldTies returns the keys from or to which old work moved a row of one key. That key is among them if a row was replaced.
func (p *tablePast) oldTies(ctx context.Context, key []byte) (keys [][]byte, err error) {
	if some, err := p.openOldKeys(ctx); !some {
		return nil, err
	}
	for _, move := range p.moved[string(key)] {
		has, err := p.hasAny(move.by)
		if err != nil {
			return nil, err
		}
		if has {
			keys = append(keys, move.other)
		}
	}
	return keys, nil
}

// oldDeleted reports whether old work may have deleted a key.
func (p *tablePast) oldDeleted(ctx context.Context, key []byte) (bool, error) {
	if some, err := p.openOldKeys(ctx); !some {
		return false, err
	}
	return p.hasAny(p.deleted[history.KeyDigest(key)]...)
}

// oldCopies reports whether a query of old work made rows from the table's own.
func (p *tablePast) oldCopies() (bool, error) {
	err := p.open()
	if err == nil {
		err = p.Log.readOldTables(p.tableLog)
	}
	if err != nil {
		return false, err
	}
	return p.hasAny(p.copied...)
}

// hasOldMoves reports whether the old work that has been read moved any row.
func (p *tablePast) hasOldMoves() bool { return p.tableLog != nil && len(p.moved) > 0 }

// OldChanges returns every move that old work made in a table, and a replacement for each key that it deleted, and under
// which some changes lead from one row to another.
func (p Past) OldChanges(ctx context.Context, l *table.Layout, changes tree.Changes) (list []table.KeyChange, err error) {
	own := &tablePast{layout: l, find: func() (Past, error) { return p, nil }}
	if some, err := own.openOldKeys(ctx); !some {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(own.moved)) {
		for _, move := range own.moved[key] {
			if has, err := p.hasAny(move.by); err != nil {
				return nil, err
			} else if has && move.leaves {
				list = append(list, table.KeyChange{From: []byte(key), To: move.other, Replaced: key == string(move.other)})
			}
		}
	}
	for c, err := range changes {
		deleted := false
		if err == nil && isUnborn(c.Old) && table.SameID(c.Old, c.New) {
			deleted, err = own.oldDeleted(ctx, c.Key)
		}
		if err != nil {
			return nil, err
		}
		if deleted {
			list = append(list, table.Replacement(bytes.Clone(c.Key)))
		}
	}
	return list, nil
}
