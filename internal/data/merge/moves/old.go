package moves

import (
	"bytes"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A commit from before format 5 left no sign in the rows that it moved or replaced: each has the ID that its key gives it.
// Nothing traces those rows. There is one rule for the old commits that a side has made since the base, or may have taken
// back since:
//
//   - If they changed keys in a table, its rows are not matched at all. It clashes whole if the other side used it too.
//   - Otherwise a row that they changed may be another one. If the other side changed it too, the two clash wherever they differ.
//   - So may a parent in whose place they may have put another. It is in a tangle with the children that the other side changed.
//
// A row that has a birth is younger than all this, and is never in doubt.

// OldWork is the most that a side's old commits did to a table.
type OldWork int

// The kinds of old work.
const (
	NoOldWork OldWork = iota
	OldEdits
	OldKeyChanges
)

// An oldCommit is one whose changes left no marks.
type oldCommit struct {
	*history.Commit
	// by is that commit, or a later one that may take it back.
	by *history.Commit
}

// An oldTable is what a log's old work did to one table. It names each commit by the one that has it or takes it back.
type oldTable struct {
	// work has those that did each kind of work.
	work       [OldKeyChanges + 1][]*history.Commit
	tablesRead int
	// edited has, by the digests of keys, those that changed the row there, and replaced those that may have put another.
	edited, replaced map[uint32][]*history.Commit
	// unkeyed has those whose edits can't be found under today's keys.
	unkeyed  []*history.Commit
	keysRead int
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
				log.old = append(log.old, oldCommit{own, c})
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

// OldWork returns what the side's old commits did to a table.
func (p Past) OldWork(l *table.Layout) (OldWork, error) {
	t := p.Log.table(l)
	if err := p.Log.readOldTables(t); err != nil {
		return NoOldWork, err
	}
	for _, kind := range [...]OldWork{OldKeyChanges, OldEdits} {
		if has, err := p.hasAny(t.work[kind]...); has || err != nil {
			return kind, err
		}
	}
	return NoOldWork, nil
}

// readOldTables brings up to date what a table's log says of old work on the table as a whole.
func (log *Log) readOldTables(t *tableLog) error {
	if err := log.findOldWork(); err != nil {
		return err
	}
	for ; t.tablesRead < len(log.old); t.tablesRead++ {
		c := log.old[t.tablesRead]
		bears, errBears := t.versions.bearsOn(c)
		kind, err := t.versions.oldWorkIn(c.Commit)
		if err := errors.Join(errBears, err); err != nil {
			return err
		}
		if bears && kind != NoOldWork {
			t.work[kind] = append(t.work[kind], c.by)
		}
	}
	return nil
}

// bearsOn reports whether old work counts in the table. A hold takes none back in a table of which nothing waits.
func (v *versions) bearsOn(c oldCommit) (bool, error) {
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

// oldWorkIn returns what one old commit did to the table.
func (v *versions) oldWorkIn(c *history.Commit) (OldWork, error) {
	if changes, err := v.changesKeys(c); changes || err != nil {
		return OldKeyChanges, err
	}
	if edits, err := v.graph.MayEdit(c, history.RefTo(v.layout)); !edits || onlyRepeats(c) {
		return NoOldWork, err
	}
	return OldEdits, nil
}

// onlyRepeats reports whether a commit is a merge that does no more than others did.
func onlyRepeats(c *history.Commit) bool { return len(c.Parents) > 1 && !judges(c) }

// changesKeys reports whether an old commit moved rows of the table, copied or refilled it, gave it another key, or dropped it.
func (v *versions) changesKeys(c *history.Commit) (bool, error) {
	was, now, err := v.around(c)
	if now == nil || err != nil {
		return was != nil && len(c.Parents) == 1, err
	}
	marks := func(tag history.Tag) bool { return c.Fields.Marks(tag, now.From.ID) }
	if slices.ContainsFunc([]history.Tag{history.TagRefilled, history.TagDerived, history.TagTookWhole}, marks) {
		return true, nil
	}
	if moves, err := v.recordsMoves(c, was, now); moves || err != nil {
		return moves, err
	}
	switch {
	case onlyRepeats(c):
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

// recordsMoves reports whether a commit has moves of its own in one of these versions of the table.
func (v *versions) recordsMoves(c *history.Commit, versions ...*table.Converter) (bool, error) {
	if !v.hasOwnMoves(c) {
		return false, nil
	}
	spaces, err := v.graph.Env.MovedSpaces(c.Fields.Moves())
	return slices.ContainsFunc(versions, func(own *table.Converter) bool { return own != nil && slices.Contains(spaces, own.From.KeySpace()) }), err
}

// hasOwnMoves reports whether any moves that a commit records in the table may be its own. A merge repeats those of others,
// and has its own only by an answer, or where a row's key follows its parent's.
func (v *versions) hasOwnMoves(c *history.Commit) bool {
	return !c.Fields.Moves().IsZero() && (!onlyRepeats(c) || slices.ContainsFunc(v.layout.KeyColumns, v.layout.Refers))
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
