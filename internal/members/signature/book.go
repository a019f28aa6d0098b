package signature

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A Book is the signatures that a laptop has. It is safe for concurrent use.
//
// They are kept in a tree, in order of their commits' heights, so that new ones go in at its end:
//
//	key    height (8) | first 8 bytes of the commit's hash | 1 if this laptop made it | 15 bytes of the chunk's hash
//	value  the chunk
//
// Anybody can send a signature of any commit, so the book keeps all, and a false one displaces no true one.
type Book struct {
	trees *tree.Store
	// Root, if it is set before first use, returns the tree as it was last saved.
	Root func() (chunk.Hash, error)

	mu sync.Mutex
	// unsaved has the entries that the tree may lack, by the start of their keys that names the commit.
	unsaved map[string]map[string]Entry
	derived map[chunk.Hash]bool
}

// An Entry is a signature in a book.
type Entry struct {
	Signature
	// Own says that this laptop made it.
	Own bool
}

const (
	heightSize = 8
	placeSize  = heightSize + 8
)

// NewBook returns an empty book.
func NewBook(trees *tree.Store) *Book {
	return &Book{trees: trees, unsaved: map[string]map[string]Entry{}, derived: map[chunk.Hash]bool{}}
}

func heightKey(height uint64) string { return string(binary.BigEndian.AppendUint64(nil, height)) }

func placeOf(height uint64, commit chunk.Hash) string {
	return heightKey(height) + string(commit[:placeSize-heightSize])
}

// Add enters a signature of a commit that has this height.
func (b *Book) Add(height uint64, e Entry) {
	place := placeOf(height, e.Commit)
	own := "\x00"
	if e.Own {
		own = "\x01"
	}
	sum := chunk.Sum(e.Encode())
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unsaved[place] == nil {
		b.unsaved[place] = map[string]Entry{}
	}
	b.unsaved[place][place+own+string(sum[:15])] = e
}

// On returns the signatures whose newest commit is this one.
func (b *Book) On(height uint64, commit chunk.Hash) ([]Entry, error) {
	place := placeOf(height, commit)
	b.mu.Lock()
	found := maps.Clone(b.unsaved[place])
	b.mu.Unlock()
	entries, err := b.withSaved(found, place, place+"\x02")
	return slices.DeleteFunc(entries, func(e Entry) bool { return e.Commit != commit }), err
}

// Between returns the signatures whose newest commit is at least as high as low, and lower than high.
func (b *Book) Between(low, high uint64) ([]Entry, error) {
	from, to := heightKey(low), heightKey(high)
	found := map[string]Entry{}
	b.mu.Lock()
	for place, entries := range b.unsaved {
		if from <= place && place < to {
			maps.Copy(found, entries)
		}
	}
	b.mu.Unlock()
	return b.withSaved(found, from, to)
}

// withSaved returns in order some unsaved entries, and those in a range of the tree. The tree must be read after the
// unsaved ones, since an entry leaves those only once it is in the tree.
func (b *Book) withSaved(found map[string]Entry, from, to string) (entries []Entry, err error) {
	var root chunk.Hash
	if b.Root != nil {
		if root, err = b.Root(); err != nil {
			return nil, err
		}
	}
	cursor := b.trees.Open(root).Cursor()
	for more := cursor.Seek([]byte(from)); more && string(cursor.Key()) < to; more = cursor.Next() {
		s, err := Decode(cursor.Value())
		if err != nil {
			return nil, err
		}
		if found == nil {
			found = map[string]Entry{}
		}
		found[string(cursor.Key())] = Entry{Signature: s, Own: cursor.Key()[placeSize] == 1}
	}
	for _, key := range slices.Sorted(maps.Keys(found)) {
		entries = append(entries, found[key])
	}
	return entries, cursor.Err()
}

// Save adds the unsaved entries to the tree with a root, and returns the new one. Call saved once Root gives that.
func (b *Book) Save(ctx context.Context, root chunk.Hash) (_ chunk.Hash, saved func(), err error) {
	all := map[string]Entry{}
	b.mu.Lock()
	for _, entries := range b.unsaved {
		maps.Copy(all, entries)
	}
	b.mu.Unlock()
	if len(all) == 0 {
		return root, func() {}, nil
	}
	t, err := b.trees.Open(root).Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(all)) {
			if !yield(tree.Edit{Key: []byte(key), Value: all[key].Encode()}, nil) {
				return
			}
		}
	})
	return t.Root(), func() { b.forget(all) }, err
}

func (b *Book) forget(saved map[string]Entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key := range saved {
		place := key[:placeSize]
		delete(b.unsaved[place], key)
		if len(b.unsaved[place]) == 0 {
			delete(b.unsaved, place)
		}
	}
}

// Salvage reports whether the tree with a root is damaged. If so, it enters anew all of it that can still be read.
func (b *Book) Salvage(root chunk.Hash) (damaged bool, err error) {
	found := map[string]Entry{}
	if damaged, err = b.collect(root, found); !damaged || err != nil {
		return damaged, err
	}
	for key, e := range found {
		b.Add(binary.BigEndian.Uint64([]byte(key)), e)
	}
	return true, nil
}

// Adopt enters the signatures in the tree of another laptop's book, as far as its chunks are here.
func (b *Book) Adopt(root chunk.Hash) error {
	found := map[string]Entry{}
	_, err := b.collect(root, found)
	for key, e := range found {
		b.Add(binary.BigEndian.Uint64([]byte(key)), Entry{Signature: e.Signature})
	}
	return err
}

// collect reads the entries under a node, and passes over the nodes that are damaged.
func (b *Book) collect(h chunk.Hash, found map[string]Entry) (damaged bool, err error) {
	if h.IsZero() {
		return false, nil
	}
	refs, payload, err := chunk.Load(b.trees.Chunks(), h, chunk.KindNode)
	if errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, chunk.ErrMissing) {
		return true, nil
	}
	for i := 0; i < refs.Len() && err == nil; i++ {
		var below bool
		below, err = b.collect(refs.At(i), found)
		damaged = damaged || below
	}
	if refs.Len() > 0 || err != nil {
		return damaged, err
	}
	leaf, err := tree.ReadNode(h, refs, payload)
	if err != nil {
		return false, err
	}
	for entry := range leaf.Entries() {
		if s, err := Decode(entry.Value); err == nil && len(entry.Key) > placeSize {
			found[string(entry.Key)] = Entry{Signature: s, Own: entry.Key[placeSize] == 1}
		}
	}
	return false, nil
}

// NoteDerived records that this process has worked out a commit that follows from its parents. Such a commit is the
// same whoever writes it, so it gets no signature.
func (b *Book) NoteDerived(commit chunk.Hash) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.derived[commit] = true
}

// HasDerived reports whether NoteDerived has been told of a commit.
func (b *Book) HasDerived(commit chunk.Hash) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.derived[commit]
}
