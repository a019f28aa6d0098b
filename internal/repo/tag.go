package repo

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// RemoteTags returns the tags that a remote had when it was last fetched from.
func (n *Metadata) RemoteTags(remote string) (history.Refs, error) {
	return history.LoadRefs(n.store, n.Remotes[remote].Tags)
}

// AllTags returns this laptop's tags and its remotes'. Where they share a name, the remote's is listed.
func (w *Work) AllTags() (history.Refs, error) {
	all := maps.Clone(w.Tags)
	for _, remote := range slices.Sorted(maps.Keys(w.Metadata.Remotes)) {
		tags, err := w.Metadata.RemoteTags(remote)
		if err != nil {
			return nil, err
		}
		maps.Copy(all, tags)
	}
	return all, nil
}

// TagsLeftOn returns those of a carrier's tags whose names the survey's home is not known to have.
func (n *Metadata) TagsLeftOn(carrier string) (history.Refs, error) {
	if n.Remotes[carrier].Role != Carrier || len(n.RemotesThatAre(Home)) == 0 {
		return nil, nil
	}
	tags, err := n.RemoteTags(carrier)
	if len(tags) == 0 || err != nil {
		return nil, err
	}
	atHome, err := n.RemoteTags(n.LatestHome())
	maps.DeleteFunc(tags, func(name string, _ chunk.Hash) bool { return !atHome[name].IsZero() })
	return tags, err
}

// ErrAmbiguousRevision is what an AmbiguousNameError wraps.
var ErrAmbiguousRevision = errors.New("ambiguous revision")

// An AmbiguousNameError means that a tag which came from a host has the name of something else on this laptop.
type AmbiguousNameError struct {
	Name, Remote string
	// Shared is the commit of that remote's tag. Other is that of what else has the name, which Rival describes.
	Shared, Other chunk.Hash
	Rival         string
}

// Unwrap returns ErrAmbiguousRevision.
func (e *AmbiguousNameError) Unwrap() error { return ErrAmbiguousRevision }

func (e *AmbiguousNameError) Error() string {
	return fmt.Sprintf("%s is ambiguous: the shared tag, %s/%[1]s, is at %[3]s, and %s is at %s", e.Name, e.Remote, e.Shared.Short(), e.Rival, e.Other.Short())
}

// ref returns the commit of the branch or tag with this name, or zero if there is none.
// A shared tag is for good, so none may take the place of main or of REMOTE/NAME.
func (w *Work) ref(name string) (chunk.Hash, error) {
	if name == MainBranch {
		return cmp.Or(w.Branches[name], w.Tags[name]), nil
	}
	if _, own := w.Branches[name]; !own && w.Tags[name].IsZero() {
		if h, err := w.remoteRef(name); err != nil || !h.IsZero() {
			return h, err
		}
	}
	return w.branchOrTag(name)
}

// shortestCitedHash is the length from which a tag's name may be meant as a hash. A year would often start one by chance.
const shortestCitedHash = 7

// branchOrTag returns the commit of the branch or tag with this name, or zero if there is none. A name that a shared
// tag has must mean the same on every laptop, so it is an error if it could also mean something else.
func (w *Work) branchOrTag(name string) (chunk.Hash, error) {
	found, rival := w.Tags[name], "this laptop's own tag"
	if head, ok := w.Branches[name]; ok {
		found, rival = head, "this laptop's branch"
	}
	for _, remote := range slices.Sorted(maps.Keys(w.Metadata.Remotes)) {
		tags, err := w.Metadata.RemoteTags(remote)
		if err != nil {
			return chunk.Hash{}, err
		}
		shared, ok := tags[name]
		if !ok {
			continue
		}
		if (found.IsZero() || found == shared) && len(name) >= shortestCitedHash {
			if c, err := w.byDateOrHash(name); err == nil {
				found, rival = c.Hash, "the date or hash"
			}
		}
		if !found.IsZero() && found != shared {
			return chunk.Hash{}, &AmbiguousNameError{Name: name, Remote: remote, Shared: shared, Other: found, Rival: rival}
		}
		found, rival = shared, remote+"'s tag"
	}
	return found, nil
}

// remoteRef returns the commit that REMOTE/BRANCH or REMOTE/TAG stands for, or zero. A host can have a branch and a
// tag of one name, since two laptops may make them offline. That is an error, except for main and review branches.
func (w *Work) remoteRef(name string) (chunk.Hash, error) {
	remote, ref, _ := strings.Cut(name, "/")
	branches, err := w.Metadata.RemoteBranches(remote)
	if err != nil {
		return chunk.Hash{}, err
	}
	tags, err := w.Metadata.RemoteTags(remote)
	head, shared := branches[ref], tags[ref]
	isReserved := ref == MainBranch || strings.HasPrefix(ref, reviewPrefix)
	if !head.IsZero() && !shared.IsZero() && head != shared && !isReserved {
		return chunk.Hash{}, &AmbiguousNameError{Name: ref, Remote: remote, Shared: shared, Other: head, Rival: "the shared branch"}
	}
	return cmp.Or(head, shared), err
}

// AddTag gives c a name that never moves.
func (w *Work) AddTag(name string, c *history.Commit) error {
	if err := w.checkNewName(name); err != nil {
		return err
	}
	if name == MainBranch {
		return fmt.Errorf("%s is the name of the shared branch, and can't be a tag's", name)
	}
	w.Tags[name] = c.Hash
	return nil
}

// DeleteTag removes one of this laptop's tags. It refuses one that a host has, which would stay in sight.
func (w *Work) DeleteTag(name string) error {
	own, made := w.Tags[name]
	delete(w.Tags, name)
	others, err := w.AllTags()
	if err != nil {
		return err
	}
	switch shared, ok := others[name]; {
	case ok && (!made || shared == own):
		return fmt.Errorf("tag %s is on the host, where a tag is never moved or deleted", name)
	case !made:
		return fmt.Errorf("there is no tag %s", name)
	}
	return nil
}
