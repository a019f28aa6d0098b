package repo

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// A commit owes only the cells that it changes. But a laptop may also have the only copy of a file that others' cells
// name, as when it was attached again to its own cell, or fetched from a host that has since lost it.

// Unowed are some of the laptop's files that are owed for no commit which a branch still has, by hash.
type Unowed map[chunk.Hash]value.File

// UnowedIn returns those in some places.
func (w *Work) UnowedIn(places ...filestore.Place) (Unowed, error) {
	r := w.Repo
	files := Unowed{}
	for _, place := range places {
		for f, err := range r.Files.All(place) {
			if err != nil {
				return nil, err
			}
			files[f.Sum] = f
		}
	}
	isKept := w.KeptCommits()
	for d, err := range r.Debts(w.Metadata) {
		kept := false
		if err == nil {
			kept, err = isKept(d.Commit)
		}
		if err != nil {
			return nil, err
		}
		if kept {
			delete(files, d.Sum)
		}
	}
	return files, nil
}

// KeptCommits returns a function that reports whether a branch still has a debt's commit, or that is zero.
func (w *Work) KeptCommits() func(chunk.Hash) (bool, error) {
	g := w.Repo.Graph
	branches := sync.OnceValues(func() (*history.Ancestry, error) {
		heads, err := w.branchHeads()
		if err != nil {
			return nil, err
		}
		return g.Ancestry(heads...), nil
	})
	known := map[chunk.Hash]bool{{}: true}
	return func(commit chunk.Hash) (bool, error) {
		if kept, ok := known[commit]; ok {
			return kept, nil
		}
		kept, err := branches()
		if err != nil {
			return false, err
		}
		found, err := kept.Find(commit)
		known[commit] = found != nil
		return found != nil, err
	}
}

// oweHeld is OweNamed for the held files, which cleanup would otherwise move to the cache.
func (r *Repo) oweHeld(ctx context.Context) error {
	if r.Files.IsUnused() {
		return nil
	}
	w, err := r.View()
	if err != nil {
		return err
	}
	files, err := w.UnowedIn(filestore.Held)
	if err != nil {
		return err
	}
	depth, err := w.Metadata.DepthDue()
	if err != nil {
		return err
	}
	return w.OweNamed(ctx, files, depth)
}

// A Depth says which of a branch's commits are searched for files.
type Depth int

const (
	// SinceShared is the branch's head, and the commits that its next sync sends.
	SinceShared Depth = iota
	// WholeHistory is also every earlier commit, and the columns of other types.
	WholeHistory
)

// OweNamed owes and holds those of some files that a cell names in a commit of a branch. The debt is that of the
// earliest such commit, so it outlasts the undoing of later ones.
func (w *Work) OweNamed(ctx context.Context, files Unowed, depth Depth) error {
	if len(files) == 0 {
		return nil
	}
	r := w.Repo
	debts, err := w.takeNamedEarlier(ctx, files, depth)
	if err != nil {
		return err
	}
	// Earlier tables are built in memory, since a sync must work on a full disk.
	g := history.New(table.NewEnv(newReplayMemory(r.Store), r.Env.TempDir, nil))
	g.Anchor(w.Head.Hash)
	for _, name := range slices.Sorted(maps.Keys(w.Branches)) {
		commits, err := w.toSearch(name)
		if err != nil {
			return err
		}
		was, err := g.Env.Assemble(nil, nil)
		if err != nil {
			return err
		}
		for _, c := range commits {
			data, err := g.Snapshot(ctx, c)
			if err != nil {
				return err
			}
			named, err := files.namedSince(ctx, was, data)
			if err != nil {
				return err
			}
			for _, f := range named {
				debts = append(debts, Debt{File: f, Commit: c.Hash})
			}
			was = data
		}
	}
	return r.OweAndHold(ctx, debts)
}

// toSearch returns a branch's commits since it was shared, oldest first. It leaves out those whose tables would have to be built,
// but for the current branch's head and the last commit that it has in common with the survey's.
func (w *Work) toSearch(branch string) (commits []*history.Commit, err error) {
	g := w.Repo.Graph
	head, err := g.Load(w.Branches[branch])
	if err != nil {
		return nil, err
	}
	shared, err := w.RemoteHead(Survey, branch)
	if shared == nil && err == nil {
		shared, err = w.RemoteHead(Survey, MainBranch)
	}
	left := g.Ancestry()
	var base *history.Commit
	if shared != nil {
		left.Add(shared)
		base, err = g.Ancestry(shared).FirstBase(head)
	}
	if err == nil {
		commits, err = left.Missing(head)
	}
	if base != nil {
		commits = slices.Insert(commits, 0, base)
	}
	return slices.DeleteFunc(commits, func(c *history.Commit) bool {
		isEnd := c.Hash == head.Hash || base != nil && c.Hash == base.Hash
		return !g.Built(c) && (branch != w.Branch || !isEnd)
	}), err
}

// NamedIn returns, with their names, those that a FILE cell of a snapshot has.
func (files Unowed) NamedIn(ctx context.Context, data table.Snapshot) (Unowed, error) {
	empty, err := data.Env.Assemble(nil, nil)
	if err != nil {
		return nil, err
	}
	return files.namedSince(ctx, empty, data)
}

// namedSince is NamedIn for the cells that another snapshot lacks.
func (files Unowed) namedSince(ctx context.Context, was, data table.Snapshot) (Unowed, error) {
	named := Unowed{}
	for cell, err := range table.Written(ctx, was, data, value.KindFile) {
		if err != nil {
			return nil, err
		}
		sum := value.SumOfCell(cell.Value)
		if _, wanted := files[sum]; wanted {
			named[sum], _ = value.FileOf(cell.Value) // the column has only such
		}
	}
	return named, nil
}

// OweAndHold is Owe for files that may be in the cache. The debts come first: a file that is held without one would
// be taken for unneeded.
func (r *Repo) OweAndHold(ctx context.Context, debts []Debt) error {
	err := r.Owe(ctx, debts)
	for i := 0; i < len(debts) && err == nil; i++ {
		_, err = r.Files.Hold(debts[i].File)
	}
	return err
}

// AbsentUncommitted returns the files that uncommitted cells bring in, and that the laptop lacks.
func (w *Work) AbsentUncommitted(ctx context.Context) (Unowed, error) {
	absent := Unowed{}
	_, err := w.newFiles(ctx, chunk.Hash{}, func(f value.File) (bool, error) {
		place, err := w.Repo.Files.Find(f)
		if place == filestore.Absent {
			absent[f.Sum] = f
		}
		return false, err
	})
	if len(absent) == 0 || err != nil {
		return absent, err
	}
	committed, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return nil, err
	}
	copied, err := absent.NamedIn(ctx, committed)
	for sum := range copied {
		delete(absent, sum)
	}
	return absent, err
}

// needsCell reports whether a file is held, and owed for no commit that a branch still has.
func (r *Repo) needsCell(f value.File) (bool, error) {
	if place, err := r.Files.Find(f); place != filestore.Held || err != nil {
		return false, err
	}
	w, err := r.View()
	if err != nil {
		return false, err
	}
	isKept := w.KeptCommits()
	cursor := r.Env.Trees.Open(w.Metadata.Owed).Cursor()
	for more := cursor.Seek(f.Sum[:]); more && bytes.HasPrefix(cursor.Key(), f.Sum[:]); more = cursor.Next() {
		var commit chunk.Hash
		copy(commit[:], cursor.Key()[len(f.Sum):])
		if kept, err := isKept(commit); kept || err != nil {
			return false, err
		}
	}
	return true, cursor.Err()
}

// RemoteWithLosses returns one that has lost changes which the laptop has yet to look into, or nothing. Until it has,
// the cache may have the only copy of a file.
func (n *Metadata) RemoteWithLosses() string {
	for _, name := range slices.Sorted(maps.Keys(n.Remotes)) {
		if n.Remotes[name].hasLosses() {
			return name
		}
	}
	if removed, _ := n.LastHome(); removed.hasLosses() { // verify tells of a record that can't be read
		return removed.URL
	}
	return ""
}

func (r Remote) hasLosses() bool { return r.Rewound || len(r.LostShipments) > 0 }
