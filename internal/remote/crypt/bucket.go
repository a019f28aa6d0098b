package crypt

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Bucket is one command's way to a host, which may be encrypted or plain. Its manifest says which.
type Bucket struct {
	inner bucket.Bucket
	// repo may be nil if peeks is set. remote is the laptop's name for the host.
	repo   *repo.Repo
	remote string
	random io.Reader
	// peeks says that nothing is written, on the host or the laptop. invited is then used beside the ring.
	peeks   bool
	invited Invited
	// isWary says that the laptop has an encrypted host, so that a plain one may have to be refused.
	isWary bool

	// turn is held while a key is fetched, made, chosen or sent. It guards lacked and sent.
	turn   *semaphore.Weighted
	lacked map[keyID]error
	sent   map[keyID]bool

	mu sync.Mutex
	host
	// keys is nil until the ring has been read.
	keys map[keyID]*hostKey
	// writing is the key to write with, once it has been chosen and the host has its file.
	writing *hostKey
	// proposed is a new key for the manifest. The laptop keeps it only once a swap has stored that.
	proposed *grant
	unlogged map[keyID]sentKey
}

// host is what a command knows of its host.
type host struct {
	// isEncrypted is presumed until isSeen, which is set once the manifest has been read.
	isEncrypted, isSeen bool
	// isMarked says that the laptop has recorded the remote as encrypted.
	isMarked bool
	// manifestKey is that of the last manifest that was read, and notedKey the one that the laptop has recorded.
	manifestKey keyID
	notedKey    string
}

// Wrap returns a laptop's way to one of its remotes. It makes no request. New keys come from random, or if that is nil
// from the system.
func Wrap(inner bucket.Bucket, r *repo.Repo, remote string, random io.Reader) (*Bucket, error) {
	notes, err := r.Metadata()
	if err != nil {
		return nil, err
	}
	b := newBucket(inner, r)
	b.remote = remote
	if random != nil {
		b.random = random
	}
	stored := notes.Remotes[remote]
	b.isWary = notes.Encrypts()
	b.isMarked = stored.Encrypted
	b.notedKey = stored.HostKey
	b.isEncrypted = notes.IsEncrypted(remote)
	return b, nil
}

// Peek returns a way to read a host that need not be a remote, with the keys of a laptop, which may be nil, and of an
// invitation. It keeps nothing.
func Peek(inner bucket.Bucket, r *repo.Repo, invited Invited) *Bucket {
	b := newBucket(inner, r)
	b.peeks = true
	b.invited = invited
	return b
}

func newBucket(inner bucket.Bucket, r *repo.Repo) *Bucket {
	return &Bucket{
		inner:    inner,
		repo:     r,
		random:   rand.Reader,
		turn:     semaphore.NewWeighted(1),
		lacked:   map[keyID]error{},
		sent:     map[keyID]bool{},
		unlogged: map[keyID]sentKey{},
	}
}

// Unwrap returns the bucket that has the files as they are stored.
func (b *Bucket) Unwrap() bucket.Bucket { return b.inner }

// Grain implements bucket.Grained.
func (b *Bucket) Grain() int64 {
	if b.known().isEncrypted {
		return blockText
	}
	return 0
}

func (b *Bucket) known() host {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.host
}

func (b *Bucket) locked(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
}

// Get implements bucket.Bucket.
func (b *Bucket) Get(ctx context.Context, name string, opt bucket.GetOptions) (bucket.Object, error) {
	if err := opt.Check(name); err != nil {
		return bucket.Object{}, err
	}
	if name == format.ManifestName {
		return b.getManifest(ctx, opt)
	}
	if !b.known().isEncrypted {
		return b.inner.Get(ctx, name, opt)
	}
	wide := widened(opt)
	got, err := b.inner.Get(ctx, name, wide)
	if err != nil { // the blocks that came whole are of use
		got.Data = got.Data[:len(got.Data)/blockSize*blockSize]
	}
	got, unopened := b.open(ctx, got, blocks{name: name, data: got.Data, first: wide.Offset / blockSize, size: got.Size}, opt)
	if err != nil {
		return got, err
	}
	return got, unopened
}

// widened returns the range of whole blocks that hold a range of text.
func widened(opt bucket.GetOptions) bucket.GetOptions {
	first := min(opt.Offset, bucket.MaxFileSize) / blockText
	wide := bucket.GetOptions{Offset: first * blockSize, IfNot: opt.IfNot}
	if opt.Length > 0 {
		last := min(opt.Offset+opt.Length-1, bucket.MaxFileSize) / blockText
		wide.Length = (last + 1 - first) * blockSize
	}
	return wide
}

// open returns an answer with the wanted range of the text of some blocks.
func (b *Bucket) open(ctx context.Context, got bucket.Object, sealed blocks, wanted bucket.GetOptions) (bucket.Object, error) {
	text, _, err := sealed.open(func(id keyID) (*hostKey, error) { return b.keyToRead(ctx, sealed.name, id) })
	wanted.Offset -= sealed.first * blockText
	start, end := wanted.Clip(int64(len(text)))
	got.Data = text[start:end]
	got.Size = textSize(sealed.size)
	return got, err
}

func (b *Bucket) getManifest(ctx context.Context, opt bucket.GetOptions) (bucket.Object, error) {
	fromStart := bucket.GetOptions{IfNot: opt.IfNot}
	if wide := widened(opt); wide.Length > 0 {
		fromStart.Length = wide.Offset + wide.Length + manifestFrame
	}
	got, err := b.inner.Get(ctx, format.ManifestName, fromStart)
	if errors.Is(err, bucket.ErrNotFound) {
		b.locked(func() { b.isSeen, b.manifestKey = true, keyID{} })
	}
	if err != nil {
		got.Data = nil
		return got, err
	}
	isPlain, err := b.isPlain(got.Data)
	if err != nil {
		return bucket.Object{}, err
	}
	if isPlain {
		b.locked(func() { b.isSeen, b.isEncrypted = true, b.isMarked })
		start, end := opt.Clip(int64(len(got.Data)))
		got.Data = got.Data[start:end]
		return got, nil
	}
	b.locked(func() { b.isEncrypted = true })
	sealed := unframed(got.Data, got.Size)
	id := idIn(sealed.data)
	if got, err = b.open(ctx, got, sealed, opt); err == nil && id.isSound() {
		err = b.noteManifestKey(ctx, id)
	}
	if err != nil {
		return bucket.Object{}, err
	}
	b.locked(func() { b.isSeen, b.manifestKey = true, id })
	return got, nil
}

// LeftAside serves bucket.LeftAside, for the manifest.
func (b *Bucket) LeftAside(ctx context.Context, name string) (opened []bucket.Displaced, _ error) {
	stored, err := bucket.LeftAside(ctx, b.inner, name)
	for _, aside := range stored {
		if isFramed(aside.Data) != b.known().isEncrypted {
			continue
		}
		if isFramed(aside.Data) {
			got, err := b.open(ctx, bucket.Object{}, unframed(bytes.Clone(aside.Data), int64(len(aside.Data))), bucket.GetOptions{})
			if chunk.IsDamage(err) {
				continue
			} else if err != nil {
				return nil, err
			}
			aside.Data = got.Data
		}
		opened = append(opened, aside)
	}
	return opened, err
}

// isPlain reports whether a manifest is to be read as it is. A damaged one is taken for what the host was known to be.
func (b *Bucket) isPlain(manifest []byte) (bool, error) {
	known := b.known()
	if isFramed(manifest) || !known.isEncrypted {
		return !isFramed(manifest), nil
	}
	_, err := format.DecodeManifest(manifest)
	switch {
	case errors.Is(err, chunk.ErrNewerFormat):
		return false, err
	case err == nil && known.isMarked:
		return false, fmt.Errorf("%w, though %s should be. A host can be encrypted only while it is empty: check the address, or move the survey's home to a new one", ErrPlain, b.remote)
	}
	return err == nil, nil
}

// List implements bucket.Bucket. It leaves out the key files.
func (b *Bucket) List(ctx context.Context, prefix string) (bucket.Listing, error) {
	stored, err := b.inner.List(ctx, prefix)
	if !b.known().isEncrypted {
		return stored, err
	}
	listing := bucket.Listing{Now: stored.Now}
	for _, f := range stored.Files {
		if f.Name == format.ManifestName {
			f.Size = max(f.Size-manifestFrame, 0)
		}
		f.Size = textSize(f.Size)
		if !strings.HasPrefix(f.Name, keysFolder) {
			listing.Files = append(listing.Files, f)
		}
	}
	return listing, err
}

// Delete implements bucket.Bucket.
func (b *Bucket) Delete(ctx context.Context, name string) error { return b.inner.Delete(ctx, name) }

// Put implements bucket.Bucket.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	stored, err := b.asStored(ctx, name, data, nil)
	if err != nil {
		return err
	}
	return b.inner.Put(ctx, name, stored)
}

// Swap implements bucket.Bucket.
func (b *Bucket) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	var proposed *grant
	if name == format.ManifestName {
		b.locked(func() { proposed = b.proposed })
	}
	stored, err := b.asStored(ctx, name, data, proposed)
	if err != nil {
		return "", err
	}
	return b.inner.Swap(ctx, name, expect, stored)
}

// asStored returns a file's bytes as the host is to have them. proposed, unless it is nil, has the key to use.
func (b *Bucket) asStored(ctx context.Context, name string, data []byte, proposed *grant) ([]byte, error) {
	if err := bucket.CheckWrite(name, data); err != nil {
		return nil, err
	}
	key, err := b.keyToWrite(ctx)
	switch {
	case errors.Is(err, ErrNoKey) || errors.Is(err, ErrPlain) || repo.IsOwnFault(err):
		return nil, refusal{err}
	case err != nil:
		return nil, err
	case key == nil:
		return data, nil
	case proposed != nil:
		key = &proposed.key
	}
	return key.seal(name, data), nil
}

// mayWritePlain refuses a plain host once the laptop has an encrypted one, unless it is the home, which has yet to move.
func (b *Bucket) mayWritePlain(ctx context.Context) error {
	if !b.isWary || bucket.IsPublic(ctx) {
		return nil
	}
	notes, err := b.repo.Metadata()
	if err != nil || !notes.Encrypted && notes.Remotes[b.remote].Role == repo.Home {
		return err
	}
	return fmt.Errorf("%w, and this survey is. So %s takes no more work: fetch from it, sync with the home, and then empty it and add it anew", ErrPlain, b.remote)
}
