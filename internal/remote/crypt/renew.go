package crypt

import (
	"bytes"
	"context"
	"io"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// IsDue reports whether an author's laptop should make a new key, by main as it has last checked it. That is so if it is a
// curator's, and the newest key lets a revoked laptop in, leaves an admitted one out, has a rival or is no curator's.
func IsDue(ctx context.Context, r *repo.Repo, author string) (bool, error) {
	if trusted, _, err := trustedRules(ctx, r); !trusted.NamesProved || !trusted.Trusts(author) || err != nil {
		return false, err
	}
	next, err := nextKey(ctx, r, "")
	return next != nil, err
}

// A renewal is what a new key is made from.
type renewal struct {
	survey chunk.Hash
	wish
}

// nextKey returns nil if no key is due. For a guest, any member makes one.
func nextKey(ctx context.Context, r *repo.Repo, guest signature.Key) (*renewal, error) {
	own, err := r.OwnKey()
	if err != nil {
		return nil, err
	}
	people, err := rollOf(ctx, r)
	if err != nil || !people.curators[own] && guest == "" {
		return nil, err
	}
	return people.nextKey(ctx, r, guest)
}

func (people *roll) nextKey(ctx context.Context, r *repo.Repo, guest signature.Key) (*renewal, error) {
	if err := followHome(ctx, r); err != nil {
		return nil, err
	}
	held, notes, err := ringOf(r)
	if err != nil {
		return nil, err
	}
	newest, err := held.grants(notes)
	if len(newest) == 0 || err != nil {
		return nil, err
	}
	wanted, err := people.wish(ctx, newest)
	if guest != "" {
		if slices.ContainsFunc(people.seats, func(s seat) bool { return s.Laptop() == guest }) {
			return nil, err // it has the key, or must not get it
		}
		row := members.Row{Key: guest, Kind: members.Admitted}
		wanted.seats = append(wanted.seats, seat{Row: row, through: row})
	}
	isTrusted := people.curators[newest[0].maker] || guest != ""
	hasRival := len(wanted.follows) > 1 || !slices.ContainsFunc(newest[0].keys(), isHomesKey(notes))
	if !hasRival && isTrusted && wanted.isMetBy(newest[0]) || err != nil {
		return nil, err
	}
	return &renewal{held.Survey, wanted}, nil
}

// isMetBy reports whether a grant that was made for an earlier try will still do.
func (next *renewal) isMetBy(g *grant) bool {
	return g != nil && slices.Equal(g.earlier, next.earlier()) && next.wish.isMetBy(g)
}

func (b *Bucket) newGrant(survey chunk.Hash, wanted wish) (*grant, error) {
	own, err := b.repo.SigningKey()
	if err != nil {
		return nil, err
	}
	g := &grant{survey: survey, earlier: wanted.earlier(), shutOut: wanted.shutOut}
	if _, err := io.ReadFull(b.random, g.key[:]); err != nil {
		return nil, err
	}
	return g, g.issue(own, seq.Map(wanted.seats, func(s seat) signature.Key { return s.Laptop() }))
}

// Renew gives an encrypted host a new key, if one is due, by a swap that changes nothing else. A guest, unless it is empty,
// is a laptop that gets the key though it is no member's. The laptop should have just fetched and checked main.
func Renew(ctx context.Context, client *remote.Client, guest signature.Key) (renewed bool, err error) {
	b, ok := bucket.As[*Bucket](client.Bucket)
	if !ok || !b.known().isEncrypted {
		return false, nil
	}
	if _, err := client.ReadManifest(ctx); err != nil { // another curator may have been quicker
		return false, err
	}
	defer b.locked(func() { b.proposed = nil })
	g, err := b.propose(ctx, nil, guest) // ahead of the swap, which would otherwise lose to every lander's
	if g == nil || err != nil {
		return false, err
	}
	renewed, err = client.Amend(ctx, func(v *remote.View, _ history.Refs) (_ *format.Manifest, err error) {
		if g, err = b.propose(ctx, g, guest); g == nil || err != nil {
			return nil, err
		}
		return client.Successor(ctx, v, &format.Record{})
	})
	if !renewed {
		return false, err
	}
	if err := b.keep(g); err != nil {
		return true, err
	}
	return true, b.noteManifestKey(ctx, g.key.id())
}

// propose returns the grant for the next swap, once the host has its file, or nil if none is due. last may be nil.
func (b *Bucket) propose(ctx context.Context, last *grant, guest signature.Key) (*grant, error) {
	next, err := nextKey(ctx, b.repo, guest)
	if next == nil || err != nil {
		return nil, err
	}
	if next.isMetBy(last) {
		return last, nil
	}
	g, err := b.newGrant(next.survey, next.wish)
	if err == nil {
		err = b.sendKey(ctx, g.key.id(), g.file)
	}
	if err != nil {
		return nil, err
	}
	b.locked(func() { b.proposed = g })
	return g, nil
}

// CheckKeyFile returns what is wrong with the file of the manifest's key, which laptops that were away need. With repair, it
// puts this laptop's copy in its place, if there is one. A laptop that has lost its copy takes the host's.
func CheckKeyFile(ctx context.Context, client *remote.Client, repair bool) (damage, repaired []error, err error) {
	b, ok := bucket.As[*Bucket](client.Bucket)
	if !ok || !b.known().isEncrypted {
		return nil, nil, nil
	}
	_, err = b.getManifest(ctx, bucket.GetOptions{Length: format.MaxManifest})
	key := b.key(b.known().manifestKey)
	if key == nil || err != nil {
		return nil, nil, remote.UnlessUnusable(err)
	}
	name := key.id().fileName()
	stored, own, err := b.bothCopies(ctx, *key)
	if err != nil || stored != nil && (own == nil || bytes.Equal(stored, own)) {
		return nil, nil, err
	}
	found := []error{format.Damagef("%w: %s is missing, or is not as it was made", chunk.ErrCorrupt, name)}
	if own == nil || !repair {
		return found, nil, nil
	}
	if _, err = b.inner.Get(ctx, name, bucket.GetOptions{Length: 1}); err == nil { // a write replaces nothing
		err = b.inner.Delete(ctx, name)
	}
	if err = remote.UnlessUnusable(err); err == nil {
		err = b.inner.Put(ctx, name, own)
	}
	return nil, found, err
}

// bothCopies returns the host's and the laptop's copies of a key's file. Either is nil if it can't be read.
func (b *Bucket) bothCopies(ctx context.Context, key hostKey) (stored, own []byte, err error) {
	held, notes, err := b.ring()
	if err != nil {
		return nil, nil, err
	}
	if _, stored, err = b.fetchKeyFile(ctx, key.id()); err != nil {
		return nil, nil, err
	}
	g, err := grantOf(notes, key)
	if g != nil {
		return stored, g.file, nil
	}
	if err == nil && stored != nil && slices.Contains(held.Newest, key) {
		err = b.repo.ChangeMetadata(func(notes *repo.Metadata) error { return notes.Remember(key.id().fileName(), stored) })
	}
	return stored, nil, err
}
