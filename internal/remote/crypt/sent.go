package crypt

import (
	"context"
	"maps"
	"time"
)

// A sentKey is a key's file that a restore could take away unnoticed, since no manifest had that key when it was sent.
type sentKey struct {
	file []byte
	// seenAfter is when its last upload began, by the wall clock, which runs while a laptop sleeps.
	seenAfter time.Time
}

// sendKey gives the host a key's file, unless it has that.
func (b *Bucket) sendKey(ctx context.Context, id keyID, file []byte) error {
	began := time.Now().Round(0)
	if err := b.inner.Put(ctx, id.fileName(), file); err != nil {
		return err
	}
	b.locked(func() { b.unlogged[id] = sentKey{file, began} })
	return nil
}

// ConfirmUploads implements remote.Uploader, for the files of new keys.
func (b *Bucket) ConfirmUploads(ctx context.Context, age time.Duration) error {
	var sent map[keyID]sentKey
	var logged keyID
	b.locked(func() { sent, logged = maps.Clone(b.unlogged), b.manifestKey })
	for id, key := range sent {
		if time.Since(key.seenAfter).Abs() < age {
			continue
		}
		if err := b.sendKey(ctx, id, key.file); err != nil {
			return err
		}
		if id == logged { // no later backup has that manifest without the file
			b.locked(func() { delete(b.unlogged, id) })
		}
	}
	return nil
}
