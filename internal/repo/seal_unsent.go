package repo

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// A laptop may commit plain values before it hears that their column is private. Before those commits leave, it writes them
// again with the values sealed. They keep their parents and their definitions, so they merge with whatever they had not seen.

// SealUnsent does that for a commit that is about to be sent. It returns the commit that takes its place, or else the same one.
// The branches, the tags and the working set follow. onto is the head with which the host will merge it, or zero.
func (r *Repo) SealUnsent(ctx context.Context, tip *history.Commit, onto chunk.Hash) (*history.Commit, error) {
	if due, err := r.MayHavePlainValues(ctx); !due {
		return tip, err
	}
	err := r.Edit(ctx, func(w *Work) error {
		s, err := w.planSealing(ctx)
		if s == nil {
			return err
		}
		if err := s.rewriteFor(ctx, tip); len(s.replaced) == 0 || err != nil {
			return err
		}
		if err := s.requireFit(tip, onto); err != nil {
			return err
		}
		tip = cmp.Or(s.replaced[tip.Hash], tip)
		return s.moveNames(ctx)
	})
	return tip, err
}

// MayHavePlainValues reports whether an unsent commit has a plain column that has been made private beside it.
func (r *Repo) MayHavePlainValues(ctx context.Context) (bool, error) {
	w, err := r.View()
	if err != nil {
		return false, err
	}
	s, err := w.planSealing(ctx)
	return s != nil, err
}

// A lateSealing is one call of SealUnsent.
type lateSealing struct {
	work *Work
	// unsent has parents before their children.
	unsent []*history.Commit
	// bared has, by commit, the plain columns that have been made private beside it.
	bared    map[chunk.Hash][]baredColumn
	replaced map[chunk.Hash]*history.Commit
	// cells gives a value the same cell in each commit, so that only the first has edited it.
	cells map[plainCell]value.Value
}

// planSealing returns nil unless an unsent commit has such a column.
func (w *Work) planSealing(ctx context.Context) (*lateSealing, error) {
	versions, err := w.versionsWithPrivate()
	if len(versions) == 0 || err != nil {
		return nil, err
	}
	s := &lateSealing{work: w, bared: map[chunk.Hash][]baredColumn{}, replaced: map[chunk.Hash]*history.Commit{}, cells: map[plainCell]value.Value{}}
	if s.unsent, err = w.neverSent(); err != nil {
		return nil, err
	}
	for _, c := range s.unsent {
		for _, version := range versions {
			columns, err := w.sealedBeside(ctx, c, version)
			if err != nil {
				return nil, err
			}
			for _, column := range columns {
				if !slices.Contains(s.bared[c.Hash], column) {
					s.bared[c.Hash] = append(s.bared[c.Hash], column)
				}
			}
		}
	}
	if len(s.bared) == 0 {
		return nil, nil
	}
	return s, nil
}

// versionsWithPrivate returns those of otherVersions that have a private column, unless there is nothing to send.
func (w *Work) versionsWithPrivate() (versions []*history.Commit, err error) {
	if w.Metadata.Unsent.Newest.IsZero() {
		return nil, nil
	}
	mains, waiting, err := w.otherVersions()
	for _, h := range slices.Concat(mains, waiting, []chunk.Hash{cmp.Or(w.Branches[MainBranch], w.Head.Hash)}) {
		c, err := w.Repo.Graph.Load(h)
		if err != nil {
			return nil, err
		}
		catalog, err := w.Repo.Graph.Catalog(c)
		if err != nil {
			return nil, err
		}
		if catalog.Uses(value.KindPrivate) {
			versions = append(versions, c)
		}
	}
	return versions, err
}

// neverSent returns, oldest first, the commits on the list of Unsent that no remote has got from a copy of this folder.
func (w *Work) neverSent() (commits []*history.Commit, err error) {
	onHosts, err := w.onHosts()
	if err != nil {
		return nil, err
	}
	for listed, err := range w.Metadata.eachUnsent() {
		if err != nil {
			return nil, err
		}
		if !w.Repo.Store.Has(listed.Commit) { // it has gone with its branch
			continue
		}
		c, err := w.Repo.Graph.Load(listed.Commit)
		if err != nil {
			return nil, err
		}
		if isSent, err := onHosts.Contains(c); err != nil {
			return nil, err
		} else if !isSent {
			commits = append(commits, c)
		}
	}
	slices.SortFunc(commits, func(a, b *history.Commit) int { return cmp.Compare(a.Height, b.Height) })
	return commits, nil
}

// sealedBeside returns the plain columns of a commit that another version has made private, without either knowing of the other.
func (w *Work) sealedBeside(ctx context.Context, c, version *history.Commit) (columns []baredColumn, err error) {
	g := w.Repo.Graph
	then := &Work{Repo: w.Repo, Metadata: w.Metadata, Branches: w.Branches, Head: w.Head}
	if then.Data.Catalog, err = g.Catalog(c); err != nil {
		return nil, err
	}
	private, err := g.Catalog(version)
	if err != nil {
		return nil, err
	}
	bared := baredColumns(private, then.Data.Catalog)
	if len(bared) == 0 {
		return nil, nil
	}
	base, err := g.Ancestry(c).FirstBase(version)
	if base == nil || base.Hash == c.Hash {
		return nil, err
	}
	onceHad, err := then.baredSince(base)
	for _, column := range slices.DeleteFunc(bared, func(column baredColumn) bool { return slices.Contains(onceHad, column.name()) }) {
		if binds, err := then.sealingBinds(ctx, column.name(), version); err != nil {
			return nil, err
		} else if binds {
			columns = append(columns, column)
		}
	}
	return columns, err
}

// rewriteFor writes again the ancestors of tip that have plain values, and all that descends from those.
func (s *lateSealing) rewriteFor(ctx context.Context, tip *history.Commit) error {
	leaving := s.work.Repo.Graph.Ancestry(tip)
	for _, c := range s.unsent {
		leaves, err := leaving.Contains(c)
		if err == nil && (s.followsReplaced(c) || leaves && len(s.bared[c.Hash]) > 0) {
			err = s.rewrite(ctx, c)
		}
		if err != nil {
			return fmt.Errorf("%s has values of a column that has been made private, and can't leave until they are sealed: %w", describeCommit(c), err)
		}
	}
	return nil
}

func (s *lateSealing) followsReplaced(c *history.Commit) bool {
	return slices.ContainsFunc(c.Parents, func(h chunk.Hash) bool { return s.replaced[h] != nil })
}

func (s *lateSealing) rewrite(ctx context.Context, c *history.Commit) error {
	g := s.work.Repo.Graph
	parents, errParents := g.LoadAll(c.Parents)
	plain, err := g.Snapshot(ctx, c)
	if err := errors.Join(errParents, err); err != nil {
		return err
	}
	d := history.Draft{Author: c.Author, Time: c.Time, Message: c.Message}
	for _, parent := range parents {
		d.Parents = append(d.Parents, cmp.Or(s.replaced[parent.Hash], parent))
	}
	columns := s.bared[c.Hash]
	if d.Data, err = s.sealTables(ctx, plain, columns, d.Parents); err != nil || d.Data.Hash() == plain.Hash() && !s.followsReplaced(c) {
		return err
	}
	if d.Fields, err = s.sealFields(ctx, c.Fields, columns); err != nil {
		return err
	}
	// A copy of the folder may yet send the first commit, whose additions must not count twice.
	if d.Fields, err = counts.Confirm(ctx, counts.Disown(d.Fields), d.Data, d.Data); err != nil {
		return err
	}
	if d.Resolutions, err = s.sealNotes(ctx, c.Resolutions); err != nil {
		return err
	}
	s.replaced[c.Hash], err = g.Write(ctx, d)
	return err
}

// requireFit refuses to leave a shared branch with sealed cells in a column that can't hold text, where a sum would pass them over.
func (s *lateSealing) requireFit(tip *history.Commit, onto chunk.Hash) error {
	g := s.work.Repo.Graph
	merged, err := g.Load(cmp.Or(onto, tip.Hash))
	if err != nil {
		return err
	}
	private, errPrivate := g.Catalog(merged)
	plain, err := g.Catalog(tip)
	if err := errors.Join(errPrivate, err); err != nil {
		return err
	}
	for _, column := range s.bared[tip.Hash] {
		if slices.Contains(table.MadePublic(private, plain), column.name()) {
			continue
		}
		declared := column.table.Columns[column.at]
		for at, cell := range s.cells {
			if _, err := declared.Type.Coerce(cell); at.column == declared.ID && err != nil {
				return fmt.Errorf("%s has been made private by work that this branch doesn't have yet, so its new values would be sent in the clear: "+
					"first merge that work, as soon as it is on the survey's main", column.name())
			}
		}
	}
	return nil
}

// renamed returns some bytes with the hash of each replaced commit changed to that of its replacement.
func (s *lateSealing) renamed(data []byte) []byte {
	for was, now := range s.replaced {
		data = bytes.ReplaceAll(data, was[:], now.Hash[:])
	}
	return data
}

// moveNames has all that named the old commits name the new ones.
func (s *lateSealing) moveNames(ctx context.Context) error {
	w := s.work
	merging, err := w.MergeHeads()
	isReplaced := func(c *history.Commit) bool { return s.replaced[c.Hash] != nil }
	if err != nil || !w.Merge.IsZero() && slices.ContainsFunc(append(merging, w.Head), isReplaced) {
		return cmp.Or(err, w.RequireClean())
	}
	for _, refs := range []history.Refs{w.Branches, w.Tags} {
		for name, h := range refs {
			if now := s.replaced[h]; now != nil {
				refs[name] = now.Hash
			}
		}
	}
	sealed := w.Metadata.Unsent.Seal
	w.ChangeMetadata(func(n *Metadata) error {
		if n.Unsent.Seal != sealed {
			return remedy.Retry.For(fmt.Errorf("another sync or push has begun meanwhile, so %w", ErrStale), ": try again")
		}
		old := slices.DeleteFunc(slices.Clone(s.unsent), func(c *history.Commit) bool { return !isReplaced(c) })
		err := n.noteTakenBack(old)
		for _, c := range old {
			err = cmp.Or(err, n.addUnsent(unsentCommit{Commit: s.replaced[c.Hash].Hash}))
		}
		return err
	})
	return s.moveWorkingSet(ctx)
}

func (s *lateSealing) moveWorkingSet(ctx context.Context) (err error) {
	w := s.work
	head := s.replaced[w.Head.Hash]
	if head == nil {
		return nil
	}
	columns := s.bared[w.Head.Hash]
	if w.Data, err = s.sealTables(ctx, w.Data, columns, []*history.Commit{head}); err != nil {
		return err
	}
	w.Head = head
	w.Facts, err = s.sealFields(ctx, w.Facts, columns)
	return err
}
