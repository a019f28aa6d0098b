package remote

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

const (
	// checklistLife is how long after its start a check may be gone on with. A later one begins again.
	checklistLife = 7 * 24 * time.Hour
	// A checklist is written whole, so it is saved less often as it grows: after one part in savingShare of the time so far.
	savingShare = 20
)

// A Checklist has what an unfinished check of a host has found to be sound, so that the next need not download it again.
// A nil one has nothing. It is safe for concurrent use.
type Checklist struct {
	repo *repo.Repo
	note string

	mu            sync.Mutex
	began         time.Time
	sound         map[uint64]bool
	opened, saved time.Time
	// stored says that the laptop has a note of it.
	stored bool
}

// A storedChecklist has a digest of each name.
type storedChecklist struct {
	Began time.Time
	Sound []uint64
}

// Checklist returns the list of one kind of check. The caller must End it.
func (client *Client) Checklist(kind string) *Checklist {
	now := time.Now()
	l := &Checklist{repo: client.Repo, note: "checked " + kind + " of " + client.Name, began: now, sound: map[uint64]bool{}, opened: now, saved: now}
	var earlier storedChecklist
	if notes, err := client.Repo.Metadata(); err == nil {
		l.stored, _ = notes.Recall(l.note, &earlier) // without it, all is checked
	}
	if l.stored && now.Sub(earlier.Began).Abs() < checklistLife {
		l.began = earlier.Began
		for _, digest := range earlier.Sound {
			l.sound[digest] = true
		}
	}
	return l
}

func digestOf(name string) uint64 {
	h := chunk.Sum([]byte(name))
	return binary.BigEndian.Uint64(h[:])
}

// Has reports whether something was found to be sound. Its name must stand for the same bytes in the same file for ever.
func (l *Checklist) Has(name string) bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sound[digestOf(name)]
}

// Add notes that something is sound.
func (l *Checklist) Add(name string) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sound[digestOf(name)] = true
	if time.Since(l.saved) > max(checkpointEvery, time.Since(l.opened)/savingShare) {
		l.save()
	}
}

func (l *Checklist) save() {
	stored := storedChecklist{l.began, slices.Sorted(maps.Keys(l.sound))}
	_ = l.repo.ChangeMetadata(func(n *repo.Metadata) error { return n.Remember(l.note, stored) }) // at worst, they are checked again
	l.saved = time.Now()
	l.stored = true
}

// End keeps the list if an error has cut the check short, and otherwise drops it. It returns that error, or its own.
func (l *Checklist) End(err error) error {
	if l == nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil && len(l.sound) > 0 {
		l.save()
		return err
	}
	if !l.stored {
		return err
	}
	return cmp.Or(err, l.repo.ChangeMetadata(func(n *repo.Metadata) error {
		n.Forget(l.note)
		return nil
	}))
}
