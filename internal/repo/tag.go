package repo

import (
	"fmt"
	"maps"
	"slices"

	"tabletrail/internal/history"
)

// RemoteTags returns the tags that a remote had when it was last fetched from.
func (n *Notes) RemoteTags(remote string) (history.Refs, error) {
	return history.LoadRefs(n.store, n.Remotes[remote].Tags)
}

// AllTags returns this laptop's tags and its remotes'. Where they share a name, the laptop's own counts.
func (w *Work) AllTags() (history.Refs, error) {
	all := history.Refs{}
	for _, remote := range slices.Sorted(maps.Keys(w.Notes.Remotes)) {
		tags, err := w.Notes.RemoteTags(remote)
		if err != nil {
			return nil, err
		}
		maps.Copy(all, tags)
	}
	maps.Copy(all, w.Tags)
	return all, nil
}

// AddTag gives c a name that never moves.
func (w *Work) AddTag(name string, c *history.Commit) error {
	if err := w.checkNewName(name); err != nil {
		return err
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
