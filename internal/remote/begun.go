package remote

import (
	"slices"
	"sync"

	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// The laptop notes the name that it gives each large pack, before it sends any of it. A later command that has the same
// chunks to send gives them the same name, and sends only what a listing lacks.
//
// A note proves nothing. The listing says what the host has, and the fence whether a swap may name it.

const (
	begunNote = "uploads"
	// mostBegun is how many unfinished uploads are remembered.
	mostBegun = 8
)

// A begunUpload is the note of one.
type begunUpload struct {
	// Host and First, its first chunk, tell it from others. Later commits only add chunks at the end.
	Host  format.ID
	First chunk.Hash
	// Epoch is that of all its files.
	Epoch uint64
	Packs []begunPack
	// Entries are the requests for which it was once whole, and which may have been queued.
	Entries []format.ID
}

// A begunPack has Count chunks from First on, whose hashes have the digest Sum, and then Trimmings.
type begunPack struct {
	First chunk.Hash
	Count int
	Sum   format.Digest
	// Trimmings are the signatures and the request that end an upload. A later commit has others in their place.
	Trimmings [][]byte
	File      format.File
}

func sumOfNames(names []chunk.Hash) format.Digest {
	all := make([]byte, 0, len(names)*chunk.HashSize)
	for _, name := range names {
		all = append(all, name[:]...)
	}
	return format.Checksum(all)
}

// covers returns how many of the first of some chunks the pack stands for, or 0 if it is of other chunks.
func (p begunPack) covers(names []chunk.Hash) int {
	if p.First != names[0] || p.Count > len(names) || sumOfNames(names[:p.Count]) != p.Sum {
		return 0
	}
	if slices.EqualFunc(names[p.Count:], p.Trimmings, func(name chunk.Hash, data []byte) bool { return name == chunk.Sum(data) }) {
		return len(names)
	}
	return p.Count
}

func (b begunUpload) isSame(other begunUpload) bool {
	return b.Host == other.Host && b.First == other.First
}

// mayGoOn reports whether its files are still of use. Cleanup may have taken those below the floor, and those of an
// entry that was set aside may be damaged.
func (b begunUpload) mayGoOn(m *format.Manifest) bool {
	wasSetAside := slices.ContainsFunc(m.Unread, func(e format.Entry) bool { return slices.Contains(b.Entries, e.Request) })
	return m.Floor <= b.Epoch && b.Epoch <= m.Epoch && !wasSetAside
}

// A notebook keeps the note of one upload. Without a repo it keeps it only in memory.
type notebook struct {
	repo *repo.Repo
	mu   sync.Mutex
	begunUpload
}

// openNotebook returns the note of the upload that starts with a chunk, or a new one for an epoch.
func (client *Client) openNotebook(first chunk.Hash, epoch uint64) (*notebook, error) {
	v := client.Current()
	book := &notebook{repo: client.Repo, begunUpload: begunUpload{Host: v.Identity, First: first, Epoch: epoch}}
	notes, err := client.Repo.Metadata()
	if err != nil {
		return nil, err
	}
	all := begunIn(notes)
	if i := slices.IndexFunc(all, book.isSame); i >= 0 && all[i].mayGoOn(v.Manifest) {
		book.begunUpload = all[i]
	}
	return book, nil
}

func begunIn(notes *repo.Metadata) (all []begunUpload) {
	if _, err := notes.Recall(begunNote, &all); err != nil {
		return nil // which costs only time
	}
	return all
}

// write changes the note, durably. One without packs is dropped.
func (book *notebook) write(change func(*begunUpload)) error {
	book.mu.Lock()
	hadPacks := len(book.Packs) > 0
	change(&book.begunUpload)
	isKept := book.repo != nil && (hadPacks || len(book.Packs) > 0)
	book.mu.Unlock()
	if !isKept {
		return nil
	}
	return book.repo.ChangeMetadata(func(notes *repo.Metadata) error {
		book.mu.Lock()
		defer book.mu.Unlock()
		all := slices.DeleteFunc(begunIn(notes), book.isSame)
		if len(book.Packs) > 0 {
			all = append(all, book.begunUpload)
		}
		if len(all) == 0 {
			notes.Forget(begunNote)
			return nil
		}
		return notes.Remember(begunNote, all[max(0, len(all)-mostBegun):])
	})
}

// MayBeQueued reports whether an earlier command may have saved some of the parcel's packs, in an entry of its own.
func (p Parcel) MayBeQueued() bool { return p.book != nil && len(p.book.Entries) > 0 }

// Forget drops the laptop's note of the parcel's upload, once the log has decided it. Another gets new names.
func (p Parcel) Forget() {
	if p.book != nil {
		_ = p.book.write(func(b *begunUpload) { b.Packs = nil }) // if it stays, later notes push it out
	}
}
