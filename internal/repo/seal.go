package repo

import (
	"errors"
	"path/filepath"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/storage/chunk"
)

// sealFile is written anew whenever commits are about to leave the laptop.
const sealFile = "seal"

// A seal is that file as the state last saw it. A copy of the folder has another file, and a state that was restored
// from a backup has seen an older one. Neither can know what has been sent since.
type seal struct {
	Path     string `json:"path"`
	Text     string `json:"text"`
	Identity string `json:"identity"`
}

// isSealed reports whether the list of unsent commits is this folder's own, and the latest.
func (r *Repo) isSealed(n *Metadata) bool {
	identity, err := r.FS.Identity(r.Path(sealFile))
	return err == nil && identity == n.Unsent.Seal.Identity && r.hasSealText(r.Path(sealFile), n.Unsent.Seal)
}

func (r *Repo) hasSealText(path string, s seal) bool {
	text, err := disk.ReadFile(r.FS, path)
	return err == nil && string(text) == s.Text
}

// checkSeal is isSealed, but marks all of a list that is not as copied. If this is a copy, and the original is within reach, that loses
// its seal too, since its commits may leave from here.
func (r *Repo) checkSeal(n *Metadata) (isSealed bool, _ error) {
	if r.isSealed(n) {
		return true, nil
	}
	original := n.Unsent.Seal
	if !n.Unsent.Newest.IsZero() && filepath.Base(original.Path) == sealFile && r.hasSealText(original.Path, original) {
		_ = r.FS.RemoveAll(original.Path) // it may be on a disk that can only be read
	}
	var copied []unsentCommit
	for c, err := range n.eachUnsent() {
		if err != nil {
			return false, err
		}
		copied = append(copied, unsentCommit{Commit: c.Commit, Replaced: c.Replaced, Copied: true})
	}
	n.Unsent.Newest = chunk.Hash{}
	return false, n.addUnsent(copied...)
}

// reseal writes a seal that the folder has never had. It is not synced: to lose it only makes the folder a copy.
func (r *Repo) reseal(n *Metadata, commit chunk.Hash) error {
	path := r.Path(sealFile)
	text := chunk.Sum(append(commit[:], n.Unsent.Seal.Text...)).String()
	if err := r.FS.RemoveAll(path); err != nil {
		return err
	}
	f, err := r.FS.Create(path)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte(text), 0)
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	n.Unsent.Seal.Text = text
	if n.Unsent.Seal.Identity, err = r.FS.Identity(path); err != nil {
		return err
	}
	n.Unsent.Seal.Path, err = filepath.Abs(path)
	return err
}
