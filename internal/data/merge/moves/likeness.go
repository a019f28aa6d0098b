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
}

func (l likeness) all() []uint64 { return slices.Concat(l.close, l.loose) }

func (g *guesser) likeness(row rowops.Row) (like likeness, err error) {
	if err := g.reader.Reset(row.Key, row.Data); err != nil {
		return like, err
	}
	like.close = rowops.Resemblances(g.Layout, g.reader)
	if key := g.KeyColumns; len(key) > 1 {
		last := g.reader.Raw(key[len(key)-1])
		like.loose = []uint64{xxh3.Hash(row.Key[:len(row.Key)-len(last)])}
	}
	return like, nil
}

// A deletion is what one commit did when it removed a row.
type deletion struct {
	// plain says that it added nothing like that row. A row that came in another commit is another row.
	plain bool
	// successors are the first keys of the rows that it may have typed in that row's place, whatever has become of them since.
	successors []string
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

// deletersIn returns the edits of each of the commits by which a side may have lost rows, or nil for one that removes none.
// A hold removes the rows that its backlog added, and so does a rejection. Those come first, since work may overrule them.
func (g *guesser) deletersIn(ctx context.Context, commits []*history.Commit) (edits []tree.Changes, err error) {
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
			edits = append(edits, rowops.Inverses(versions.editsOf(ctx, own)))
		}
	}
	work, err := graph.WorkIn(commits)
	for _, c := range append(holds, work...) {
		var own tree.Changes
		if c.MayDelete() {
			own = versions.editsOf(ctx, c)
		}
		edits = append(edits, own)
	}
	return edits, err
}

// findDeletions returns how some commits removed the keys in some lists.
func (g *guesser) findDeletions(work []tree.Changes, sought map[string][]string) (map[string]*deletion, error) {
	found := map[string]*deletion{}
	for _, keys := range sought {
		for _, key := range keys {
			found[key] = nil
		}
	}
	for _, edits := range work {
		if edits == nil {
			continue
		}
		if err := g.noteDeletes(edits, found); err != nil {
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
func (g *guesser) noteDeletes(changes tree.Changes, deleted map[string]*deletion) error {
	removed := map[uint64][]*deletion{}
	for c, err := range table.DiffByID(changes) {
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
		d := &deletion{plain: true}
		deleted[c.ID().First] = d
		for _, digest := range like.all() {
			removed[digest] = append(removed[digest], d)
		}
	}
	return g.noteInserts(changes, removed)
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
