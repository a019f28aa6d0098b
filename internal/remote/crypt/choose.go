package crypt

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// keyToWrite returns the key to write with, once the host has its file. It is nil for a plain host.
func (b *Bucket) keyToWrite(ctx context.Context) (key *hostKey, err error) {
	if b.peeks {
		return nil, fmt.Errorf("%w: the host was opened only to be read", bucket.ErrInvalid)
	}
	if known := b.known(); known.isEncrypted && !known.isSeen {
		if _, err := b.getManifest(ctx, bucket.GetOptions{Length: format.MaxManifest}); err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
	}
	if !b.known().isEncrypted {
		return nil, b.mayWritePlain(ctx)
	}
	if key = b.chosen(); key != nil {
		return key, nil
	}
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	defer b.turn.Release(1)
	if key = b.chosen(); key != nil {
		return key, nil
	}
	if key, err = b.choose(ctx); err == nil && !b.known().isMarked {
		err = b.mark(key.id())
	}
	if err == nil {
		err = b.supply(ctx, *key)
	}
	if err == nil {
		b.locked(func() { b.writing = key })
	}
	return key, err
}

func (b *Bucket) chosen() *hostKey {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.writing
}

func (b *Bucket) choose(ctx context.Context) (*hostKey, error) {
	if err := followHome(ctx, b.repo); err != nil {
		return nil, err
	}
	held, notes, err := b.ring()
	switch {
	case err != nil:
		return nil, err
	case len(held.Newest) == 0:
		return b.found(ctx, notes)
	}
	if g, err := b.joinWithHomes(ctx, held, notes); g != nil {
		return &g.key, b.keep(g)
	} else if err != nil {
		return nil, err
	}
	return &held.Newest[0], nil
}

// joinWithHomes returns a new key if the laptop's own would let in somebody whom a curator has shut out of the home, as after
// a restore with a revocation on each side. Neither of the two is safe then, so any member makes one that holds both.
func (b *Bucket) joinWithHomes(ctx context.Context, held *ring, notes *repo.Metadata) (*grant, error) {
	if len(held.Newest) == 1 {
		return nil, nil
	}
	rivals, err := held.grants(notes)
	at := slices.IndexFunc(rivals, func(g *grant) bool { return slices.ContainsFunc(g.keys(), isHomesKey(notes)) })
	if at <= 0 || err != nil {
		return nil, err
	}
	own, homes := rivals[0], rivals[at]
	people, err := rollOf(ctx, b.repo)
	isLetIn := func(s seat) bool { return s.isAmong(homes.shutOut) && !s.isAmong(own.shutOut) }
	if err != nil || !people.curators[homes.maker] || !slices.ContainsFunc(people.seats, isLetIn) {
		return nil, err
	}
	wanted, err := people.wish(ctx, []*grant{own, homes})
	if err != nil {
		return nil, err
	}
	g, err := b.newGrant(held.Survey, wanted)
	if err != nil {
		return nil, err
	}
	return g, nil
}

// found makes the survey's first key. Only a new host that was asked to be encrypted gets one: on any other, it would
// shut out the laptops that have the true keys.
func (b *Bucket) found(ctx context.Context, notes *repo.Metadata) (*hostKey, error) {
	if stored := notes.Remotes[b.remote]; !stored.Branches.IsZero() || notes.Encrypted && !stored.Encrypted {
		return nil, fmt.Errorf("%w: sync with the survey's home first, or take an invitation", ErrNoKey)
	}
	w, err := b.repo.View()
	if err != nil {
		return nil, err
	}
	first, err := w.FirstCommit()
	if err != nil {
		return nil, err
	}
	people, err := firstRoll(ctx, w)
	if err != nil {
		return nil, err
	}
	wanted, err := people.wish(ctx, nil)
	if err != nil {
		return nil, err
	}
	g, err := b.newGrant(first.Hash, wanted)
	if err != nil {
		return nil, err
	}
	return &g.key, b.keep(g)
}

// supply gives the host the file of one of the newest keys, unless its manifest has that key.
func (b *Bucket) supply(ctx context.Context, key hostKey) error {
	if b.sent[key.id()] || b.known().manifestKey == key.id() {
		return nil
	}
	notes, err := b.repo.Metadata()
	if err != nil {
		return err
	}
	g, err := grantOf(notes, key)
	if err != nil {
		return err
	}
	if g == nil {
		return fmt.Errorf("%w: its copy of %s is gone. Check the survey's home, which brings that back", ErrNoKey, key.id().fileName())
	}
	err = b.sendKey(ctx, key.id(), g.file)
	b.sent[key.id()] = err == nil
	return err
}
