package remote

import (
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// KnownIdentity returns the identity of the database that a remote held when it was last reached, or zero.
func KnownIdentity(r *repo.Repo, stored repo.Remote) (format.ID, error) {
	m, err := loadMirror(r.Store, stored)
	if err != nil {
		return format.ID{}, err
	}
	return m.Identity, nil
}

// KnownRefs returns all that a remote had when it was last reached, the hidden refs too.
func KnownRefs(r *repo.Repo, stored repo.Remote) (history.Refs, error) {
	m, err := loadMirror(r.Store, stored)
	if err != nil {
		return nil, err
	}
	return m.Refs, nil
}

// Peek returns a host's manifest, or ErrEmpty. It changes nothing, there or here.
func Peek(ctx context.Context, b bucket.Bucket) (*format.Manifest, error) {
	got, err := (&Client{Bucket: b}).GetManifest(ctx, "")
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, ErrEmpty
	}
	if err != nil {
		return nil, err
	}
	return format.DecodeManifest(got.Data)
}

// Holds is Peek that returns ErrOtherDatabase unless the host has or had each of these identities, or has taken the
// place of a home that had.
func Holds(ctx context.Context, b bucket.Bucket, identities ...format.ID) error {
	m, err := Peek(ctx, b)
	if err != nil {
		return err
	}
	for _, identity := range identities {
		if !m.Holds(identity) && !m.Succeeds(identity) {
			return ErrOtherDatabase
		}
	}
	return nil
}

// A survey is known by its commits, which outlast any host: all copies of it share the first.

// IsRelated reports whether refs share a commit with any of some heads, as far as the laptop has their commits.
func (client *Client) IsRelated(refs history.Refs, heads ...*history.Commit) (bool, error) {
	onHost, err := client.OnHost(refs)
	for i := 0; i < len(heads) && err == nil; i++ {
		var base *history.Commit
		if base, err = onHost.FirstBase(heads[i]); base != nil {
			return true, nil
		}
	}
	return false, err
}

// RequireRelated refuses to mix two surveys. It must come before any of tip's commits is sent to a host with these refs.
func (client *Client) RequireRelated(refs history.Refs, tip *history.Commit) error {
	if related, err := client.IsRelated(refs, tip); related || len(refs) == 0 || err != nil {
		return err
	}
	return remedy.CloneOrPull.For(fmt.Errorf("%w: it shares no commit with this one", ErrOtherDatabase), ". Clone it, or pull to merge the two on purpose")
}

// requireRelatedAt is RequireRelated for a manifest whose commits the laptop may not have fetched.
func (client *Client) requireRelatedAt(ctx context.Context, v *View, tip *history.Commit) error {
	if related, err := client.IsRelated(client.Mirror.Refs, tip); related || err != nil {
		return err
	}
	refs, err := client.CatchUp(ctx, v)
	if err != nil {
		return err
	}
	return client.RequireRelated(refs, tip)
}

// isForeign reports whether the mirror is of another survey's host, as after a fetch from the wrong stick. Nothing may
// be put back or recovered from such a one. If the laptop can't tell, or has yet to become a copy of any survey, it is not.
func (client *Client) isForeign() bool {
	if len(client.Mirror.Refs) == 0 {
		return false
	}
	w, err := client.Repo.View()
	if err != nil || len(w.Head.Parents) == 0 {
		return false
	}
	refs := client.Mirror.Refs
	if main := refs[repo.MainBranch]; !main.IsZero() {
		refs = history.Refs{repo.MainBranch: main}
	}
	for _, branch := range w.Branches.Names() {
		head, err := client.Repo.Graph.Load(w.Branches[branch])
		if err != nil {
			return false
		}
		if related, err := client.IsRelated(refs, head); related || err != nil {
			return false
		}
	}
	return true
}
