package crypt

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/bucket"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// keyToRead returns the key that a block of a file names.
func (b *Bucket) keyToRead(ctx context.Context, name string, id keyID) (*hostKey, error) {
	key, err := b.learn(ctx, id)
	if errors.Is(err, ErrNoKey) && name != format.ManifestName {
		return nil, fmt.Errorf("%s %w: %w", name, remote.ErrOtherKey, err)
	}
	return key, err
}

func (b *Bucket) key(id keyID) *hostKey {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.keys[id]
}

// hold adds to the keys that this command reads with. With a new one, it chooses again which to write with.
func (b *Bucket) hold(keys []hostKey) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.keys == nil {
		b.keys = map[keyID]*hostKey{}
	}
	for _, key := range keys {
		if id := key.id(); b.keys[id] == nil {
			b.keys[id] = &key
			b.writing = nil
		}
	}
}

// ring reads the laptop's, to which another command may have added.
func (b *Bucket) ring() (held *ring, notes *repo.Metadata, err error) {
	held = &ring{}
	if b.repo != nil {
		if held, notes, err = ringOf(b.repo); err != nil {
			return nil, nil, err
		}
	}
	if b.peeks {
		held.Invited = append(held.Invited, b.invited)
	}
	b.hold(held.Keys)
	return held, notes, nil
}

// learn returns a key from the ring, or else from its file on the host.
func (b *Bucket) learn(ctx context.Context, id keyID) (*hostKey, error) {
	if key := b.key(id); key != nil {
		return key, nil
	}
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	defer b.turn.Release(1)
	if key := b.key(id); key != nil {
		return key, nil
	}
	if err := b.lacked[id]; err != nil {
		return nil, err
	}
	held, _, err := b.ring()
	if key := b.key(id); key != nil || err != nil {
		return key, err
	}
	g, err := b.fetchGrant(ctx, held, id)
	if err == nil {
		err = b.requireOurs(ctx, held, g)
	}
	if errors.Is(err, ErrNoKey) {
		b.lacked[id] = err
	}
	if err == nil {
		err = b.keep(g)
	}
	return b.key(id), err
}

// keep adds a grant to the laptop's ring.
func (b *Bucket) keep(g *grant) (err error) {
	if !b.peeks {
		err = changeRing(b.repo, func(held *ring, notes *repo.Metadata) error { return held.add(g, notes) })
	}
	if err == nil {
		b.hold(g.keys())
	}
	return err
}

func (b *Bucket) ownKey() (ed25519.PrivateKey, error) {
	if b.repo == nil {
		return members.UsersKey()
	}
	return b.repo.SigningKey()
}

// fetchKeyFile returns nil for one that is missing or damaged. One answer of a link or a proxy proves no damage.
func (b *Bucket) fetchKeyFile(ctx context.Context, id keyID) (f keyFile, data []byte, err error) {
	for range 2 {
		got, err := b.inner.Get(ctx, id.fileName(), bucket.GetOptions{})
		if errors.Is(err, bucket.ErrNotFound) {
			break
		}
		if err != nil {
			return f, nil, err
		}
		if f, ok := decodeKeyFile(id, got.Data); ok {
			return f, got.Data, nil
		}
	}
	return f, nil, nil
}

func (b *Bucket) fetchGrant(ctx context.Context, held *ring, id keyID) (*grant, error) {
	own, err := b.ownKey()
	if err != nil {
		return nil, err
	}
	f, data, err := b.fetchKeyFile(ctx, id)
	if err != nil {
		return nil, err
	}
	lost := fmt.Errorf("%w: its file %s is missing or can't be read. A laptop that has synced since the last revocation can recover the host", ErrNoKey, id.fileName())
	if data == nil {
		return nil, lost
	}
	key, ok := held.unlock(f, own)
	if !ok {
		return nil, fmt.Errorf("%w: it has been revoked, or was never invited to the survey that is there. Ask a curator for an invitation. This laptop's own key is %s",
			ErrNoKey, signature.KeyOf(own))
	}
	g, ok := f.open(key)
	if !ok {
		return nil, lost
	}
	g.file = data
	return g, nil
}

// requireOurs refuses a grant that is not of this survey, since anybody can wrap a key for a laptop. One that holds a key
// which the laptop has is from a member. A clone that has none takes the survey as it finds it.
func (b *Bucket) requireOurs(ctx context.Context, held *ring, g *grant) error {
	had := slices.Concat(held.Keys, held.given())
	if b.peeks || len(had) == 0 && b.repo.IsUnfinished() {
		return nil
	}
	other := fmt.Errorf("%w: it holds another survey, or no curator whom this laptop knows has made the key. Check the address, or ask a curator for an invitation", ErrNoKey)
	if len(held.Keys) > 0 && g.survey != held.Survey {
		return other
	}
	if seq.Overlap(g.keys(), had) {
		return nil
	}
	people, err := rollOf(ctx, b.repo)
	if err != nil || people.curators[g.maker] && b.repo.Store.Has(g.survey) {
		return err
	}
	return other
}
