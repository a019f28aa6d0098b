package crypt

import (
	"context"
	"slices"

	"tabletrail/internal/repo"
)

// noteManifestKey records the key of a manifest that has been read, if it is another than before.
func (b *Bucket) noteManifestKey(ctx context.Context, id keyID) error {
	isNoted := func() bool { return b.known().notedKey == id.String() }
	if b.peeks || isNoted() {
		return nil
	}
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer b.turn.Release(1)
	if isNoted() {
		return nil
	}
	if err := followHome(ctx, b.repo); err != nil { // to the key that is about to be replaced
		return err
	}
	return b.mark(id)
}

// mark records that the remote is encrypted, and with which key. The laptop then takes no plain manifest from it.
func (b *Bucket) mark(id keyID) error {
	err := b.repo.ChangeMetadata(func(notes *repo.Metadata) error {
		if stored, ok := notes.Remotes[b.remote]; ok {
			stored.Encrypted = true
			stored.HostKey = id.String()
			notes.Remotes[b.remote] = stored
		}
		return nil
	})
	if err == nil {
		b.locked(func() {
			b.isMarked = true
			b.notedKey = id.String()
			b.writing = nil
		})
	}
	return err
}

// isHomesKey returns a test for the key that the home's manifest had when it was last read.
func isHomesKey(notes *repo.Metadata) func(hostKey) bool {
	home := notes.Remotes[notes.LatestHome()]
	return func(key hostKey) bool { return home.Role == repo.Home && key.id().String() == home.HostKey }
}

// followHome has a laptop write with a key that holds the home's, since a stick may have brought it a thief's. It does not
// if the home has left its own line of keys, as a forged one has, unless main shows that only the home's key is sound.
func followHome(ctx context.Context, r *repo.Repo) error {
	held, notes, err := ringOf(r)
	if err != nil {
		return err
	}
	isHomes := isHomesKey(notes)
	if len(held.Newest) == 1 && isHomes(held.AtHome) {
		return nil
	}
	rivals, err := held.grants(notes)
	at := slices.IndexFunc(rivals, func(g *grant) bool { return slices.ContainsFunc(g.keys(), isHomes) })
	if at < 0 || err != nil {
		return err
	}
	line := rivals[at].keys()
	last := slices.Index(line, held.AtHome)
	if at > 0 && last < 0 && held.AtHome != (hostKey{}) {
		people, err := rollOf(ctx, r)
		if err != nil || !people.isSound(rivals[at], rivals) || people.isSound(rivals[0], rivals) {
			return err
		}
	}
	latest := line[max(last, slices.IndexFunc(line, isHomes))]
	if at == 0 && latest == held.AtHome {
		return nil
	}
	return changeRing(r, func(held *ring, _ *repo.Metadata) error {
		held.AtHome = latest
		held.writeWith(rivals[at].key)
		return nil
	})
}

// writeWith puts one of the newest keys first.
func (held *ring) writeWith(key hostKey) {
	if at := slices.Index(held.Newest, key); at > 0 {
		held.Newest[0], held.Newest[at] = key, held.Newest[0]
	}
}
