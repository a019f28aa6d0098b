package repo

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// ErrUnknownRevision means that a name stands for no commit.
var ErrUnknownRevision = errors.New("unknown revision")

// Resolve returns the commit that a revision stands for: HEAD, a branch, a tag, REMOTE/BRANCH, REMOTE/TAG, four
// or more digits of a hash, a date, or any of those with @ and a date, followed by any of ~N (N first parents back) and ^N (parent N).
func (w *Work) Resolve(revision string) (*history.Commit, error) {
	name, steps := revision, ""
	if at := strings.IndexAny(revision, "~^"); at >= 0 {
		name, steps = revision[:at], revision[at:]
	}
	c, err := w.named(name)
	for err == nil && steps != "" {
		end := 1 + strings.IndexAny(steps[1:]+"~", "~^")
		n := 1
		if end > 1 {
			if n, err = strconv.Atoi(steps[1:end]); err != nil || n < 0 {
				return nil, fmt.Errorf("%w %q: a number must follow %c", ErrUnknownRevision, revision, steps[0])
			}
		}
		times, parent := n, 0
		if steps[0] == '^' {
			times = min(n, 1)
			parent = n - 1
		}
		for ; err == nil && times > 0; times-- {
			if parent >= len(c.Parents) {
				return nil, fmt.Errorf("%w %q: commit %s has %d parents", ErrUnknownRevision, revision, c.Hash.Short(), len(c.Parents))
			}
			c, err = w.Repo.Graph.Load(c.Parents[parent])
		}
		steps = steps[end:]
	}
	return c, err
}

func (w *Work) named(name string) (*history.Commit, error) {
	if name == "HEAD" {
		return w.Head, nil
	}
	h, err := w.ref(name)
	switch {
	case err != nil:
		return nil, err
	case name == w.Branch:
		return w.Head, nil
	case !h.IsZero():
		return w.Repo.Graph.Load(h)
	}
	return w.byDateOrHash(name)
}

func (w *Work) byDateOrHash(name string) (*history.Commit, error) {
	if looksLikeDate.MatchString(name) {
		return w.atDate(w.Branch, w.Head, name)
	}
	if at := strings.LastIndex(name, "@"); at > 0 && looksLikeDate.MatchString(name[at+1:]) {
		head, err := w.named(name[:at])
		if err != nil {
			return nil, err
		}
		return w.atDate(name[:at], head, name[at+1:])
	}
	return w.byHash(name)
}

func (w *Work) byHash(name string) (found *history.Commit, err error) {
	prefix := strings.ToLower(name)
	unknown := fmt.Errorf("%w %q", ErrUnknownRevision, name)
	if len(prefix) < 4 || strings.Trim(prefix, "0123456789abcdef") != "" {
		return nil, unknown
	}
	if h := (chunk.Hash{}); h.UnmarshalText([]byte(prefix)) == nil {
		if c, err := w.Repo.Graph.Load(h); err == nil {
			return c, nil
		}
	}
	heads, err := w.Heads()
	if err != nil {
		return nil, err
	}
	for c, err := range w.Repo.Graph.LogOf(history.HashedBetween(padded(prefix, "0"), padded(prefix, "f")), heads...) {
		switch {
		case err != nil:
			return nil, err
		case !strings.HasPrefix(c.Hash.String(), prefix):
		case found != nil:
			return nil, fmt.Errorf("%w: it starts both %s and %s", unknown, found.Hash.Short(), c.Hash.Short())
		case len(prefix) >= len(c.Hash.Short()):
			return c, nil // too long to be shared by chance, so the rest of history need not be read
		default:
			found = c
		}
	}
	if found == nil {
		return nil, unknown
	}
	return found, nil
}

// padded returns the hash that has some digits, and then one digit over and over.
func padded(digits, filler string) (h chunk.Hash) {
	_ = h.UnmarshalText([]byte((digits + strings.Repeat(filler, 2*chunk.HashSize))[:2*chunk.HashSize])) // they are hexadecimal
	return h
}

// Heads returns the commits of every branch, tag and remote branch.
func (w *Work) Heads() ([]*history.Commit, error) {
	tags, err := w.AllTags()
	if err != nil {
		return nil, err
	}
	heads, lists := []*history.Commit{w.Head}, []history.Refs{w.Branches, w.Tags, tags}
	for remote := range w.Metadata.Remotes {
		branches, err := w.Metadata.RemoteBranches(remote)
		if err != nil {
			return nil, err
		}
		lists = append(lists, branches)
	}
	for _, refs := range lists {
		for _, h := range refs {
			c, err := w.Repo.Graph.Load(h)
			if err != nil {
				return nil, err
			}
			heads = append(heads, c)
		}
	}
	return heads, nil
}

// DataAt returns the tables at a revision, or the working set if revision is empty.
func (w *Work) DataAt(ctx context.Context, revision string) (table.Snapshot, error) {
	if revision == "" {
		return w.Data, nil
	}
	c, err := w.Resolve(revision)
	if err != nil {
		return table.Snapshot{}, err
	}
	return w.Repo.Graph.Snapshot(ctx, c)
}

// VersionAt is DataAt for a caller that needs only some of the tables.
func (w *Work) VersionAt(revision string) (*history.Version, error) {
	if revision == "" {
		return history.VersionOf(w.Data), nil
	}
	c, err := w.Resolve(revision)
	if err != nil {
		return nil, err
	}
	return w.Repo.Graph.Version(c)
}
