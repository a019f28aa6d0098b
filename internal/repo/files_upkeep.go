package repo

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// LockFiles waits until no other command sends or carries files, or decides which are held.
func (r *Repo) LockFiles(ctx context.Context) (unlock func(), err error) {
	if err := r.Writable(); err != nil {
		return nil, err
	}
	return r.FS.Lock(ctx, r.Path(filesLock))
}

const filesLock = "files.lock"

// DraftsFolder has a file for each thing that a person has typed and the tables have not taken.
const DraftsFolder = "drafts"

// ReleaseFiles moves to the cache the held files that no commit, uncommitted change or draft needs, as after undo. It
// does nothing while a merge is open, or another command writes or sends.
func (r *Repo) ReleaseFiles(ctx context.Context) error {
	if r.Files.IsUnused() {
		return nil
	}
	for _, name := range []string{filesLock, editLock} {
		unlock, err := r.FS.TryLock(r.Path(name))
		if err != nil {
			return ignoring(err, disk.ErrLocked)
		}
		defer unlock()
	}
	w, err := r.View()
	if err != nil || !w.Merge.IsZero() {
		return err
	}
	if err := r.forgiveGone(ctx, w.Metadata); err != nil {
		return err
	}
	return w.releaseUnneeded(ctx)
}

func ignoring(err, harmless error) error {
	if errors.Is(err, harmless) {
		return nil
	}
	return err
}

// forgiveGone drops the debts of commits that cleanup has removed.
func (r *Repo) forgiveGone(ctx context.Context, n *Metadata) error {
	var gone []Debt
	for d, err := range r.Debts(n) {
		if err != nil {
			return err
		}
		if !d.Commit.IsZero() && !r.Store.Has(d.Commit) {
			gone = append(gone, d)
		}
	}
	return r.Forgive(ctx, gone)
}

func (w *Work) releaseUnneeded(ctx context.Context) error {
	r := w.Repo
	uncommitted, err := w.newFiles(ctx, chunk.Hash{}, func(value.File) (bool, error) { return true, nil })
	if err != nil {
		return err
	}
	notes, err := r.Metadata()
	if err != nil {
		return err
	}
	drafts, err := r.readDrafts()
	if err != nil {
		return err
	}
	for f, err := range r.Files.All(filestore.Held) {
		needed := bytes.Contains(drafts, hex.AppendEncode(nil, f.Sum[:]))
		if !needed && err == nil {
			needed, err = anyHasFile(f, uncommitted, r.Env.Trees.Open(notes.Owed))
		}
		if !needed && err == nil {
			needed, err = r.anyoneAttaches() // asked once the file is listed, since the lock comes before the file
		}
		if !needed && err == nil {
			err = r.Files.Release(f)
		}
		if err != nil {
			return err
		}
	}
	return r.Files.Trim()
}

// readDrafts returns the contents of all drafts, one after another.
func (r *Repo) readDrafts() (all []byte, err error) {
	names, err := r.FS.ReadDir(r.Path(DraftsFolder))
	if err != nil {
		return nil, ignoring(err, fs.ErrNotExist)
	}
	for _, name := range names {
		content, err := disk.ReadFile(r.FS, filepath.Join(r.Path(DraftsFolder), name))
		if ignoring(err, fs.ErrNotExist) != nil {
			return nil, err
		}
		all = append(all, content...)
	}
	return all, nil
}

func anyHasFile(f value.File, debts ...tree.Tree) (bool, error) {
	for _, t := range debts {
		cursor := t.Cursor()
		if found := cursor.Seek(f.Sum[:]) && bytes.HasPrefix(cursor.Key(), f.Sum[:]); found || cursor.Err() != nil {
			return found, cursor.Err()
		}
	}
	return false, nil
}

// A BadFile is one that the laptop should have whole, and doesn't.
type BadFile struct {
	value.File
	Place filestore.Place
	// Debts are those that it leaves unpaid.
	Debts []Debt
}

func (b BadFile) Error() string {
	state := "damaged"
	if b.Place == filestore.Absent {
		state = "missing"
	}
	if len(b.Debts) > 0 {
		return fmt.Sprintf("%s, which has not been sent, is %s", b.Debts[0].File, state)
	}
	return fmt.Sprintf("%s is %s", b.File, state)
}

// VerifyFiles checks every file against its hash, and that each debt has its file. It counts the sound ones.
func (r *Repo) VerifyFiles(ctx context.Context) (sound int, bad []BadFile, err error) {
	for _, place := range []filestore.Place{filestore.Held, filestore.Cached} {
		for f, err := range r.Files.All(place) {
			if err == nil {
				err = r.Files.Check(ctx, place, f)
			}
			switch {
			case err == nil:
				sound++
			case errors.Is(err, filestore.ErrDamaged):
				bad = append(bad, BadFile{File: f, Place: place})
			case !errors.Is(err, fs.ErrNotExist):
				return 0, nil, err
			}
		}
	}
	bad, err = r.addUnpaid(bad)
	return sound, bad, err
}

// addUnpaid gives damaged files their debts, and adds the files that are owed and missing.
func (r *Repo) addUnpaid(bad []BadFile) ([]BadFile, error) {
	notes, err := r.Metadata()
	if err != nil {
		return nil, err
	}
	at := map[chunk.Hash]int{}
	for i, b := range bad {
		at[b.Sum] = i
	}
	for d, err := range r.Debts(notes) {
		var place filestore.Place
		if err == nil {
			place, err = r.Files.Find(d.File)
		}
		if err != nil {
			return bad, err
		}
		if _, known := at[d.Sum]; !known && place == filestore.Absent {
			at[d.Sum] = len(bad)
			bad = append(bad, BadFile{File: d.File})
		}
		if i, known := at[d.Sum]; known {
			bad[i].Debts = append(bad[i].Debts, d)
		}
	}
	return bad, nil
}

func (r *Repo) canReadShipments(known Remote) bool {
	chains := append([]chunk.Hash{known.Shipments}, known.LostShipments...)
	return !slices.ContainsFunc(chains, func(h chunk.Hash) bool { return !r.canRead(h, math.MaxInt) })
}

// mendDebts replaces a list of debts that can't be read by one of every held file.
func (r *Repo) mendDebts(n *Metadata) {
	if r.canRead(n.Owed, math.MaxInt) {
		return
	}
	owed, err := r.Env.Trees.Open(chunk.Hash{}).Apply(context.Background(), func(yield func(tree.Edit, error) bool) {
		for f, err := range r.Files.All(filestore.Held) {
			if !yield(tree.Edit{Key: Debt{File: f}.key(), Value: f.Value().Bytes()}, err) {
				return
			}
		}
	})
	if err == nil { // or else the damage stays, and is reported
		n.Owed = owed.Root()
	}
}
