package moves

import (
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// likeness is the digests that a row shares with those that look like it.
type likeness struct {
	close []uint64
	// loose is shared by rows whose keys differ in the last of several columns alone, whatever their cells.
	loose []uint64
	// madeUp says that nobody typed the row's key. Rows then share the first close digest if their cells are equal.
	madeUp bool
}

func (l likeness) all() []uint64 { return slices.Concat(l.close, l.loose) }

func (g *guesser) likeness(row rowops.Row) (like likeness, err error) {
	if err := g.reader.Reset(row.Key, row.Data); err != nil {
		return like, err
	}
	like.close = rowops.Resemblances(g.Layout, g.reader)
	like.madeUp = rowops.WasMadeUp(g.Layout, g.reader)
	if key := g.KeyColumns; len(key) > 1 {
		last := g.reader.Raw(key[len(key)-1])
		like.loose = []uint64{xxh3.Hash(row.Key[:len(row.Key)-len(last)])}
	}
	return like, nil
}

// A deletion is what one commit did when it removed a row.
type deletion struct {
	// plain says that it added nothing like that row. A row that came in another commit makes no clash.
	plain bool
	// undoesImport says that it took back the import of a file, which may come again with corrections.
	undoesImport bool
	// successors are the first keys of the rows that it may have typed in that row's place, whatever has become of them since.
	successors []string
}

// laterLikeness returns the digests by which a row of another commit may stand for a deleted one that clashes anyway.
func (d *deletion) laterLikeness(like likeness) []uint64 {
	switch {
	case !like.madeUp:
		return nil
	case d.undoesImport:
		return like.close
	}
	return like.close[:1]
}

// deletionsBy returns, by key, how a side removed some rows. It returns nothing if the side's changes are those of one commit.
func (g *guesser) deletionsBy(ctx context.Context, side Side, batch []removal) (map[string]*deletion, error) {
	commits, err := g.merger.Commits(side, nil)
	if err != nil {
		return nil, err
	}
	work, err := g.deletersIn(ctx, commits)
	if len(work) < 2 || err != nil {
		return nil, err
	}
	deleted := map[string]*deletion{}
	// Rows are sought by their first keys. A successor may have been typed again in its turn.
	sought := map[string][]string{}
	for _, row := range batch {
		base := row.Versions[Base]
		sought[string(base.Key)] = []string{table.IDOf(base.Key, base.Data).First}
	}
	for len(sought) > 0 {
		found, err := g.findDeletions(work, sought)
		if err != nil {
			return nil, err
		}
		next := map[string][]string{}
		for row, keys := range sought {
			if heirs := extendDeletion(deleted, row, keys, found); len(heirs) > 0 {
				next[row] = heirs
			}
		}
		sought = next
	}
	return deleted, nil
}

// A deleter is one commit's edits, or nil if it removes no row.
type deleter struct {
	edits        tree.Changes
	undoesImport bool
}

// deletersIn returns the commits by which a side may have lost rows.
// A hold removes the rows that its backlog added, and so does a rejection. Those come first, since work may overrule them.
func (g *guesser) deletersIn(ctx context.Context, commits []*history.Commit) (deleters []deleter, err error) {
	graph := g.merger.Graph
	versions := newVersions(graph, g.Layout)
	var holds []*history.Commit
	for _, c := range commits {
		if c.Holding() != nil && !c.WaitsForReview() {
			holds = append(holds, c)
		}
		rejected, err := graph.Rejected(c)
		if err != nil {
			return nil, err
		}
		for _, own := range rejected {
			deleters = append(deleters, deleter{edits: rowops.Inverses(versions.editsOf(ctx, own))})
		}
	}
	work, err := graph.WorkIn(commits)
	for _, c := range append(holds, work...) {
		own := deleter{undoesImport: len(c.Fields.Tagged(history.TagImportUndone)) > 0}
		if c.MayDelete() {
			own.edits = versions.editsOf(ctx, c)
		}
		deleters = append(deleters, own)
	}
	return deleters, err
}

// findDeletions returns how some commits removed the keys in some lists.
func (g *guesser) findDeletions(work []deleter, sought map[string][]string) (map[string]*deletion, error) {
	found := map[string]*deletion{}
	for _, keys := range sought {
		for _, key := range keys {
			found[key] = nil
		}
	}
	for _, by := range work {
		if by.edits == nil {
			continue
		}
		if err := g.noteDeletes(by, found); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// extendDeletion adds to a row's deletion those that were found under some later keys of it, and returns its new successors.
func extendDeletion(deleted map[string]*deletion, row string, keys []string, found map[string]*deletion) (heirs []string) {
	for _, key := range keys {
		d := found[key]
		if d == nil || d.plain && deleted[row] != nil {
			continue
		}
		own := cmp.Or(deleted[row], &deletion{plain: true})
		deleted[row] = own
		own.plain = own.plain && d.plain
		own.undoesImport = own.undoesImport || d.undoesImport
		for _, heir := range d.successors {
			if !slices.Contains(own.successors, heir) {
				own.successors = append(own.successors, heir)
				heirs = append(heirs, heir)
			}
		}
	}
	return heirs
}

// noteDeletes fills in those of the first keys in deleted whose rows one commit ends.
func (g *guesser) noteDeletes(by deleter, deleted map[string]*deletion) error {
	removed := map[uint64][]*deletion{}
	for c, err := range table.DiffByID(by.edits) {
		if err != nil {
			return err
		}
		if _, wanted := deleted[c.ID().First]; !wanted || c.New != nil {
			continue
		}
		like, err := g.likeness(rowops.Row{Key: c.OldKey, Data: c.Old})
		if err != nil {
			return err
		}
		d := &deletion{plain: true, undoesImport: by.undoesImport}
		deleted[c.ID().First] = d
		for _, digest := range like.all() {
			removed[digest] = append(removed[digest], d)
		}
	}
	return g.noteInserts(by.edits, removed)
}

// noteInserts completes the deletions of one commit, which are given by their rows' likenesses, with the rows that it adds.
func (g *guesser) noteInserts(changes tree.Changes, removed map[uint64][]*deletion) error {
	var telling []uint64
	added := map[uint64][]string{}
	for c, err := range table.DiffByID(changes) {
		if err != nil || len(removed) == 0 {
			return err
		}
		if c.Old != nil {
			continue
		}
		like, err := g.likeness(rowops.Row{Key: c.NewKey, Data: c.New})
		if err != nil {
			return err
		}
		for n, digest := range like.all() {
			if removed[digest] == nil {
				continue
			}
			if added[digest] = append(added[digest], c.ID().First); len(added[digest]) == 1 && n < len(like.close) {
				telling = append(telling, digest)
			}
		}
	}
	noteSuccessors(removed, added, telling)
	return nil
}

// noteSuccessors is given one commit's deletions and new keys by their likenesses, and those that are close, in order.
func noteSuccessors(removed map[uint64][]*deletion, added map[uint64][]string, telling []uint64) {
	for digest := range added {
		for _, d := range removed[digest] {
			d.plain = false
		}
	}
	for _, digest := range telling {
		// Naming one of many new rows would only put that row at risk.
		for n := 0; n < len(added[digest]) && len(added[digest]) <= len(removed[digest]); n++ {
			removed[digest][n].successors = append(removed[digest][n].successors, added[digest][n])
		}
	}
}
