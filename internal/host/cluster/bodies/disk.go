package bodies

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tabletrail/internal/host"
	"tabletrail/internal/host/folder"
)

const randomDigits = 32

var (
	errNotHeld = errors.New("it has no copy of that body")
	errDamaged = errors.New("the copy is damaged")
)

// NewID returns a name for a body that no other will ever have. born is the
// index that this node's log has reached.
func NewID(born uint64) string {
	var random [randomDigits / 2]byte
	_, _ = rand.Read(random[:]) // never fails
	return hex.EncodeToString(random[:]) + "-" + strconv.FormatUint(born, 10)
}

// Born returns what was given to NewID, and false if id is not one of its names.
func Born(id string) (uint64, bool) {
	random, number, _ := strings.Cut(id, "-")
	born, err := strconv.ParseUint(number, 10, 64)
	return born, err == nil && len(random) == randomDigits && strings.Trim(random, "0123456789abcdef") == ""
}

// A disk holds this node's copies, one file each.
type disk struct {
	folder *folder.Folder

	mu   sync.RWMutex
	held map[string]struct{}
	// damaged are the held copies in which a read has met a bad piece.
	damaged map[string]bool
}

func pathOf(id string) string { return "bodies/" + id[:1] + "/" + id }

func openDisk(f *folder.Folder) (*disk, error) {
	d := &disk{folder: f, damaged: map[string]bool{}}
	if err := f.MakeDirs("bodies", folder.Shards()); err != nil {
		return nil, err
	}
	// A process that was killed may have left a rename that is not yet durable.
	for _, shard := range folder.Shards() {
		if err := f.SyncDir("bodies/" + shard); err != nil {
			return nil, err
		}
	}
	var err error
	d.held, err = d.scan()
	return d, err
}

// scan returns the copies whose files are there.
func (d *disk) scan() (map[string]struct{}, error) {
	found := map[string]struct{}{}
	for _, shard := range folder.Shards() {
		dir, err := d.folder.Open("bodies/" + shard)
		if err != nil {
			return nil, err
		}
		names, err := dir.Readdirnames(0)
		if err = errors.Join(err, dir.Close()); err != nil {
			return nil, err
		}
		for _, name := range names {
			if _, ok := Born(name); ok {
				found[name] = struct{}{}
			}
		}
	}
	return found, nil
}

func (d *disk) has(id string) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	_, ok := d.held[id]
	return ok
}

// hasSound is has without the copies that are known to be damaged.
func (d *disk) hasSound(id string) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	_, ok := d.held[id]
	return ok && !d.damaged[id]
}

func (d *disk) count() int {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return len(d.held)
}

// inventory returns the copies that this node believed it held, and forgets
// those whose files have gone.
func (d *disk) inventory() []string {
	d.mu.RLock()
	held := slices.Collect(maps.Keys(d.held))
	d.mu.RUnlock()
	found, err := d.scan()
	if err != nil {
		slog.Error("can't list the bodies", "err", err)
		return held
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, id := range held {
		if _, ok := found[id]; !ok {
			delete(d.held, id)
		}
	}
	return held
}

// keep durably makes a draft this node's copy.
func (d *disk) keep(id string, size int64, draft *folder.Draft) error {
	if err := appendSums(draft.File, size); err != nil {
		return err
	}
	if err := draft.Publish(pathOf(id)); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held[id] = struct{}{}
	delete(d.damaged, id)
	return nil
}

// store keeps body, if it has the given MD5.
func (d *disk) store(id, etag string, body io.Reader) error {
	if _, ok := Born(id); !ok {
		return fmt.Errorf("%q is not a body's name", id)
	}
	draft, err := d.folder.NewDraft()
	if err != nil {
		return err
	}
	defer draft.Discard()
	size, got, err := draft.Fill(io.LimitReader(body, host.MaxObjectSize))
	if err != nil {
		return err
	} else if got != etag {
		return errDamaged
	}
	return d.keep(id, size, draft)
}

// read returns a piece of this node's copy. A copy that proves to be gone or
// damaged is marked, so that Tidy makes it again. Its other pieces stay, since
// they may be the only sound ones.
func (d *disk) read(p piece) (data []byte, err error) {
	if !d.has(p.id) {
		return nil, errNotHeld
	}
	file, err := d.folder.Open(pathOf(p.id))
	if err == nil {
		data, err = readPiece(file, p)
		_ = file.Close()
	}
	if (errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged)) && d.hasSound(p.id) {
		slog.Warn("found a damaged copy", "file", pathOf(p.id))
		d.mu.Lock()
		d.damaged[p.id] = true
		d.mu.Unlock()
	}
	return data, err
}

func (d *disk) drop(id string) {
	d.mu.Lock()
	delete(d.held, id)
	delete(d.damaged, id)
	d.mu.Unlock()
	_ = d.folder.Remove(pathOf(id)) // or it is found again at the next start
}
