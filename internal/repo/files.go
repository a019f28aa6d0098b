package repo

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/extsort"
	"tabletrail/internal/storage/tree"
)

// A laptop owes the survey's home the bytes of each file that one of its commits brought in. That is recorded with the
// commit, in a tree whose keys are a file's hash and the commit's, and whose values are the cells. A file is due only
// once its commit has left, so one that was taken back never reaches a host. Its debt lasts as long as the commit can
// be read, since a merge or a new branch can bring that back.

// CacheSetting names the setting that bounds the cache of files, in megabytes, and DefaultCache is its value unless set.
const (
	CacheSetting = "files.cache"
	DefaultCache = 2000
)

// A Debt is a file that this laptop holds until the survey's home has it.
type Debt struct {
	value.File
	// Commit brought it in. It is zero for a file that is carried for someone else, or that a host has lost.
	Commit chunk.Hash
}

func (d Debt) key() []byte { return slices.Concat(d.Sum[:], d.Commit[:]) }

func (r *Repo) openFiles() {
	r.Files = filestore.New(r.FS, r.Path("files"), r.Store.TempDir, r.cacheLimit)
	r.Files.Ban = r.ban
	r.Env.KeepBlob = r.Files.AddBlob
	r.Env.NeedsCell = r.needsCell
}

func (r *Repo) cacheLimit() int64 {
	megabytes := int64(DefaultCache)
	if notes, err := r.Metadata(); err == nil {
		if set, err := strconv.ParseInt(notes.Config[CacheSetting], 10, 32); err == nil {
			megabytes = set
		}
	}
	return megabytes * 1e6
}

// Debts yields what is owed, in order of the files' hashes.
func (r *Repo) Debts(n *Metadata) iter.Seq2[Debt, error] {
	return func(yield func(Debt, error) bool) {
		cursor := r.Env.Trees.Open(n.Owed).Cursor()
		for cursor.Next() {
			f, ok := value.FileOf(value.TextBytes(cursor.Value()))
			if !ok || len(cursor.Key()) != 2*chunk.HashSize {
				yield(Debt{}, fmt.Errorf("%w: the list of files to send", chunk.ErrCorrupt))
				return
			}
			if !yield(Debt{File: f, Commit: chunk.Hash(cursor.Key()[chunk.HashSize:])}, nil) {
				return
			}
		}
		if err := cursor.Err(); err != nil {
			yield(Debt{}, err)
		}
	}
}

// Carries reports whether a file whose hash starts with prefix is owed whatever becomes of any commit.
func (r *Repo) Carries(n *Metadata, prefix []byte) (bool, error) {
	cursor := r.Env.Trees.Open(n.Owed).Cursor()
	found := cursor.Seek(prefix) && bytes.HasPrefix(cursor.Key(), prefix)
	return found && bytes.HasSuffix(cursor.Key(), make([]byte, chunk.HashSize)), cursor.Err()
}

// Owes is Carries for any debt, also one that ends if its commit is undone.
func (r *Repo) Owes(n *Metadata, prefix []byte) (bool, error) {
	cursor := r.Env.Trees.Open(n.Owed).Cursor()
	found := cursor.Seek(prefix) && bytes.HasPrefix(cursor.Key(), prefix)
	return found, cursor.Err()
}

// Owe records debts, durably. The files must be held.
func (r *Repo) Owe(ctx context.Context, debts []Debt) error { return r.changeDebts(ctx, debts, false) }

// Forgive drops debts.
func (r *Repo) Forgive(ctx context.Context, debts []Debt) error {
	return r.changeDebts(ctx, debts, true)
}

func (r *Repo) changeDebts(ctx context.Context, debts []Debt, drop bool) error {
	if len(debts) == 0 {
		return nil
	}
	return r.ChangeMetadata(r.editOfDebts(ctx, debts, drop))
}

func (r *Repo) editOfDebts(ctx context.Context, debts []Debt, drop bool) func(*Metadata) error {
	return func(n *Metadata) error {
		editor := r.Env.Trees.Open(n.Owed).Edit()
		var err error
		for _, d := range debts {
			if drop {
				err = cmp.Or(err, editor.Delete(d.key()))
			} else {
				err = cmp.Or(err, editor.Put(d.key(), d.Value().Bytes()))
			}
		}
		if err != nil {
			return err
		}
		owed, err := editor.Flush(ctx)
		n.Owed = owed.Root()
		return err
	}
}

// oweFiles records, with a new commit, the files that it brings in and that this laptop has.
func (w *Work) oweFiles(ctx context.Context, commit *history.Commit) error {
	r := w.Repo
	if r.Files.IsUnused() {
		return nil
	}
	added, err := w.newFiles(ctx, commit.Hash, r.Files.Hold)
	if added.Root().IsZero() || err != nil {
		return err
	}
	w.ChangeMetadata(func(n *Metadata) error {
		owed, err := r.Env.Trees.Open(n.Owed).Apply(ctx, entriesOf(added))
		n.Owed = owed.Root()
		return err
	})
	return nil
}

// OweLost records that the head owes some files which the laptop has lost, so that no sync calls it saved without them.
func (w *Work) OweLost(ctx context.Context, files []value.File) {
	if len(files) == 0 {
		return
	}
	var debts []Debt
	for _, f := range files {
		debts = append(debts, Debt{File: f, Commit: w.Head.Hash})
	}
	w.ChangeMetadata(w.Repo.editOfDebts(ctx, debts, false))
}

func entriesOf(t tree.Tree) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		cursor := t.Cursor()
		for cursor.Next() {
			if !yield(tree.Edit{Key: cursor.Key(), Value: cursor.Value()}, nil) {
				return
			}
		}
		if err := cursor.Err(); err != nil {
			yield(tree.Edit{}, err)
		}
	}
}

// newFiles returns, as a tree of debts to a commit, those of the working set's uncommitted files that are wanted.
func (w *Work) newFiles(ctx context.Context, commit chunk.Hash, wanted func(value.File) (bool, error)) (tree.Tree, error) {
	const sortMemory = 16 << 20
	empty := w.Repo.Env.Trees.Open(chunk.Hash{})
	holdsAny, err := w.Repo.Files.HoldsAny()
	if !holdsAny && !w.Data.Catalog.Uses(value.KindFile) || err != nil {
		return empty, err
	}
	committed, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return empty, err
	}
	sorter := extsort.New(w.Repo.Env.TempDir(), sortMemory)
	defer sorter.Close()
	add := func(f value.File) error {
		if ok, err := wanted(f); !ok || err != nil {
			return err
		}
		return sorter.Add(Debt{File: f, Commit: commit}.key(), f.Value().Bytes())
	}
	for cell, err := range table.Written(ctx, committed, w.Data, value.KindFile) {
		if f, ok := value.FileOf(cell.Value); ok {
			err = add(f)
		}
		if err != nil {
			return empty, err
		}
	}
	if holdsAny {
		if err := w.eachHeldInText(ctx, committed, add); err != nil {
			return empty, err
		}
	}
	return empty.Apply(ctx, withoutRepeats(sorter.Sorted()))
}

// eachHeldInText calls found for the held files whose cells were written in columns of other types. A statement may put
// one there while a commit owes the file, but that commit may be taken back, or never be sent.
func (w *Work) eachHeldInText(ctx context.Context, committed table.Snapshot, found func(value.File) error) error {
	for _, kind := range []value.Kind{value.KindText, value.KindJSON, value.KindBlob} {
		for cell, err := range table.Written(ctx, committed, w.Data, kind) {
			if err != nil {
				return err
			}
			for _, named := range value.FilesIn(cell.Value.Bytes()) {
				f, held, err := w.Repo.Files.HeldAs(named.Sum)
				if held {
					err = found(f)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func withoutRepeats(sorted tree.Edits) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		var last []byte
		for e, err := range sorted {
			if (err != nil || !slices.Equal(e.Key, last)) && !yield(e, err) {
				return
			}
			last = append(last[:0], e.Key...)
		}
	}
}
