package moves

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A Log knows which keys some commits may have shifted, so that a merge need not read the changes of a large side. It
// only grows, and so a merge of many sources reads each commit once. Forks of a merge share it.
type Log struct {
	graph *history.Graph
	// floor is a commit below which nothing has been read. It is nil until Reach is called.
	floor   *history.Commit
	commits []*history.Commit
	entered map[chunk.Hash]bool
	// old is the unmarked work in the first few commits, and that which they may take back (see old.go).
	old     []oldWork
	scanned int
	tables  map[table.KeySpace]*tableLog
}

// A tableLog is what a Log's commits did to one table.
type tableLog struct {
	layout   *table.Layout
	versions *versions
	// shifted has the commits that shifted a key, by its digest, and anyKey those that may have shifted any.
	shifted map[uint32][]*history.Commit
	anyKey  []*history.Commit
	// untold has the digests that don't come from a commit's own edits, so that those can't tell which key is meant.
	untold map[uint32]bool
	// large are the commits with so many edits that keys are looked up in those.
	large []largeEdits
	read  int

	oldTable
}

type largeEdits struct {
	by    *history.Commit
	edits *tree.Finder
}

// mostRead is the most edits to one table that are read of a commit which lists none of its shifts.
const mostRead = 2000

// Logged passes the commits that a Log needs.
func Logged() history.Filter {
	return history.Shifting().Or(history.Reshaping(), history.Unmarked(), history.Deciding(), history.Tagged(history.TagHolding))
}

// NewLog returns the log of some commits.
func NewLog(g *history.Graph, commits ...*history.Commit) *Log {
	log := &Log{graph: g, entered: map[chunk.Hash]bool{}, tables: map[table.KeySpace]*tableLog{}}
	log.Add(commits)
	return log
}

// Add enters more commits.
func (log *Log) Add(commits []*history.Commit) {
	for _, c := range commits {
		if log.isWanted(c) && !log.entered[c.Hash] {
			log.entered[c.Hash] = true
			log.commits = append(log.commits, c)
		}
	}
}

func (log *Log) isWanted(c *history.Commit) bool {
	if c.Shifts() || !c.KeepsIDs() || judges(c) {
		return true
	}
	reshapes, err := log.graph.Reshapes(c)
	return reshapes || err != nil // whoever reads it next will say why
}

// Reach makes the log have all that is behind heads and not behind base. It may have more.
func (log *Log) Reach(base *history.Commit, heads func() []*history.Commit) (err error) {
	g := log.graph
	if log.floor != nil {
		if base, err = g.Ancestry(log.floor).FirstBase(base); err != nil || base != nil && base.Hash == log.floor.Hash {
			return err
		}
	}
	known := g.Ancestry()
	if base != nil {
		known.Add(base)
	}
	commits, err := known.MissingOf(Logged(), heads()...)
	if err == nil {
		log.floor = base
		log.Add(commits)
	}
	return err
}

// Note enters keys that were shifted while a commit was merged, as its rows followed their parents.
func (log *Log) Note(l *table.Layout, merged *history.Commit, digests []uint32) {
	log.table(l).enterUntold(merged, digests)
}

func (log *Log) table(l *table.Layout) *tableLog {
	if log.tables[l.KeySpace()] == nil {
		log.tables[l.KeySpace()] = &tableLog{layout: l, versions: newVersions(log.graph, l), shifted: map[uint32][]*history.Commit{}, untold: map[uint32]bool{}}
	}
	return log.tables[l.KeySpace()]
}

func (t *tableLog) enter(c *history.Commit, digests []uint32) {
	for _, digest := range digests {
		t.shifted[digest] = append(t.shifted[digest], c)
	}
}

func (t *tableLog) enterUntold(c *history.Commit, digests []uint32) {
	t.enter(c, digests)
	for _, digest := range digests {
		t.untold[digest] = true
	}
}

// readShifts brings a table's log up to date.
func (log *Log) readShifts(ctx context.Context, t *tableLog) error {
	for ; t.read < len(log.commits); t.read++ {
		c := log.commits[t.read]
		was, now, err := t.versions.around(c)
		switch {
		case err != nil:
			return err
		case was != nil && (now == nil || was.From.KeySpace() != now.From.KeySpace()):
			t.anyKey = append(t.anyKey, c)
		case now != nil:
			if err := t.readCommit(ctx, log.graph, c, now); err != nil {
				return err
			}
		}
	}
	return nil
}

// readCommit enters what one commit shifted in its version of the table. It reads the edits only if they aren't listed.
func (t *tableLog) readCommit(ctx context.Context, g *history.Graph, c *history.Commit, own *table.Converter) error {
	digests, listed := c.Shifted(own.From.ID)
	if c.IsBeforeIDs() {
		digests, listed = c.DeletedKeys(own.From.ID)
		listed = listed || !c.MayDelete() && !judges(c)
	}
	switch {
	case listed && (len(digests) == 0 || own.SameKeys()) && (len(c.Parents) > 1 || c.IsBeforeIDs()):
		t.enterUntold(c, digests)
	case listed && (len(digests) == 0 || own.SameKeys()):
		t.enter(c, digests)
	case !own.SameKeyColumns() || len(c.Parents) > 1 && !c.IsBeforeIDs():
		t.anyKey = append(t.anyKey, c)
	default:
		return t.readEdits(ctx, g, c, own)
	}
	return nil
}

func (t *tableLog) readEdits(ctx context.Context, g *history.Graph, c *history.Commit, own *table.Converter) error {
	catalog, err := g.Catalog(c)
	if err != nil {
		return err
	}
	stored := c.ChangeAt(catalog.Position(own.From.Name))
	edits := g.Env.Trees.Open(stored.Root)
	count, err := edits.Count()
	switch {
	case err != nil:
		return err
	case stored.Whole:
		t.anyKey = append(t.anyKey, c)
		return nil
	case count > mostRead && own.SameKeys() && len(c.Parents) == 1:
		t.large = append(t.large, largeEdits{c, edits.Edit().Finder()})
		return nil
	}
	for edit, err := range convertedEdits(ctx, g, c, own) {
		if err != nil {
			return err
		}
		t.enterUntold(c, history.AppendShifted(nil, edit))
	}
	return nil
}

// A Past is the commits that one side has made since the base.
type Past struct {
	// Log has at least those.
	Log *Log
	// Has reports whether a commit of the log is one of them. If it is nil, all are.
	Has func(*history.Commit) (bool, error)
	// Partial says that the side has changes which are in none of them.
	Partial bool
}

func (p Past) hasAny(commits ...*history.Commit) (has bool, err error) {
	if p.Has == nil {
		return len(commits) > 0, nil
	}
	for _, c := range slices.Backward(commits) {
		if has, err = p.Has(c); has || err != nil {
			break
		}
	}
	return has, err
}

// Shifter returns a function that reports whether the commits may have shifted a key of a table.
func (p Past) Shifter(l *table.Layout) func(context.Context, []byte) (bool, error) {
	return (&tablePast{layout: l, find: func() (Past, error) { return p, nil }}).mayShift
}

// A tablePast is a side's Past in one table. It is read only as far as questions need it.
type tablePast struct {
	find   func() (Past, error)
	layout *table.Layout

	Past
	*tableLog
	// shiftsAny and ownLarge are known once the shifts have been read.
	shiftsAny, hasShifts bool
	ownLarge             []*tree.Finder
}

func (p *tablePast) open() (err error) {
	if p.tableLog == nil {
		if p.Past, err = p.find(); err == nil {
			p.tableLog = p.Log.table(p.layout)
		}
	}
	return err
}

// openShifts reports whether the side may have shifted any key at all.
func (p *tablePast) openShifts(ctx context.Context) (some bool, err error) {
	if !p.hasShifts {
		if err := p.readOwnShifts(ctx); err != nil {
			return false, err
		}
		p.hasShifts = true
	}
	return p.shiftsAny || len(p.shifted)+len(p.ownLarge) > 0, nil
}

func (p *tablePast) readOwnShifts(ctx context.Context) (err error) {
	if err = p.open(); err == nil {
		err = p.Log.readShifts(ctx, p.tableLog)
	}
	for i := 0; err == nil && i < len(p.large); i++ {
		var has bool
		if has, err = p.hasAny(p.large[i].by); has {
			p.ownLarge = append(p.ownLarge, p.large[i].edits)
		}
	}
	if err == nil {
		p.shiftsAny, err = p.hasAny(p.anyKey...)
	}
	p.shiftsAny = p.shiftsAny || p.Partial
	return err
}

// mayShift reports whether the side may have shifted a key. Of a large commit it misses the first keys of rows that came back.
func (p *tablePast) mayShift(ctx context.Context, key []byte) (bool, error) {
	if some, err := p.openShifts(ctx); !some || p.shiftsAny {
		return some, err
	}
	for _, edits := range p.ownLarge {
		stored, found, err := edits.Get(key)
		if found {
			var edit tree.Change
			edit, err = history.DecodeEdit(key, stored)
			found = len(history.AppendShifted(nil, edit)) > 0
		}
		if found || err != nil {
			return err == nil, err
		}
	}
	digest := history.KeyDigest(key)
	for _, c := range slices.Backward(p.shifted[digest]) {
		may, err := p.hasAny(c)
		if may && err == nil && !p.untold[digest] {
			may, err = p.shifts(ctx, c, key)
		}
		if may || err != nil {
			return may, err
		}
	}
	return false, nil
}

// shifts reports whether a commit's own edits shift a key. Among the digests of 10,000 syncs, one backlog in 200 finds one of
// its keys by chance.
func (p *tablePast) shifts(ctx context.Context, c *history.Commit, key []byte) (bool, error) {
	_, own, err := p.versions.around(c)
	if err != nil {
		return false, err
	}
	for edit, err := range convertedEdits(ctx, p.Log.graph, c, own) {
		if err != nil {
			return false, err
		}
		for shifted := range history.ShiftedBy(edit) {
			if bytes.Equal(shifted, key) {
				return true, nil
			}
		}
	}
	return false, nil
}

// DeletedBesideHeld reports whether the work behind a held commit may have ended the row under a key of a table, and so
// may work that only some other heads have.
func DeletedBesideHeld(ctx context.Context, g *history.Graph, held *history.Commit, heads []*history.Commit, l *table.Layout) (bool, error) {
	tip, err := g.Load(held.Holding().Tip)
	if err != nil {
		return false, err
	}
	own, errOwn := g.WorkBehind(held)
	others, err := g.Ancestry(tip).MissingOf(history.Shifting().Or(history.Unmarked()), heads...)
	if err := cmp.Or(errOwn, err); err != nil {
		return false, err
	}
	first := NewLog(g, own...)
	second := NewLog(g, slices.DeleteFunc(others, func(c *history.Commit) bool { return len(c.Parents) > 1 || c.Holding() != nil })...)
	err = cmp.Or(first.readShifts(ctx, first.table(l)), second.readShifts(ctx, second.table(l)))
	if a, b := first.table(l), second.table(l); len(a.large)+len(a.anyKey) > 0 && len(b.large)+len(b.anyKey)+len(b.shifted) > 0 {
		return err == nil, err
	}
	for digest := range first.table(l).shifted {
		if second.table(l).shifted[digest] != nil {
			return true, nil
		}
	}
	return false, err
}
