package repo

import (
	"math/rand/v2"
	"path/filepath"
)

// Saving work on a host takes a little room on the laptop: for a last commit, a new host key, and the note of what was
// sent. Other programs may take the disk's last byte, so a file keeps that room.
const (
	spareRoomName = "spare-room"
	spareRoomSize = 1 << 20
)

func (r *Repo) spareRoom() string { return filepath.Join(r.Dir, Folder, spareRoomName) }

// KeepSpareRoom sets that room aside, or as much of it as the disk has.
func (r *Repo) KeepSpareRoom() {
	size, _, err := r.FS.Stat(r.spareRoom())
	if size >= spareRoomSize || r.Writable() != nil {
		return
	}
	open := r.FS.Edit
	if err != nil {
		open = r.FS.Create
	}
	f, err := open(r.spareRoom())
	if err != nil { // the next sync tries again
		return
	}
	noise := make([]byte, spareRoomSize-size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // a disk that compresses would keep no room for zeros
	_, _ = f.WriteAt(noise, size)
	_ = f.Close()
}

// FreeSpareRoom gives it up, and reports whether there was any.
func (r *Repo) FreeSpareRoom() bool {
	size, _, _ := r.FS.Stat(r.spareRoom())
	return size > 0 && r.FS.RemoveAll(r.spareRoom()) == nil
}
