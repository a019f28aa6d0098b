package ui

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"

	"tabletrail"
)

// keptDrafts are the typed values that were refused, in any tab and any run. Only the page's script reads them.
type keptDrafts struct {
	// Names are those of all, and Unknown has the ones that the caller lacks.
	Names   []string                   `json:"names"`
	Unknown map[string]json.RawMessage `json:"unknown"`
}

// exchangeDrafts keeps and forgets some, and says which there are then. Known names those that the caller has.
func exchangeDrafts(_ context.Context, db *tabletrail.DB, in struct {
	Keep          map[string]json.RawMessage
	Forget, Known []string
}) (kept keptDrafts, err error) {
	drafts := db.Drafts()
	for name, content := range in.Keep {
		if err := drafts.Keep(name, content); err != nil {
			return kept, err
		}
	}
	for _, name := range in.Forget {
		if err := drafts.Forget(name); err != nil {
			return kept, err
		}
	}
	names, err := drafts.Names()
	names = slices.DeleteFunc(names, func(name string) bool { return name == reasonsDraft })
	kept = keptDrafts{Names: append([]string{}, names...), Unknown: map[string]json.RawMessage{}}
	for _, name := range names {
		if slices.Contains(in.Known, name) {
			continue
		}
		content, err := drafts.Read(name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // another program may have forgotten it just now
			return kept, err
		}
		if json.Valid(content) {
			kept.Unknown[name] = content
		}
	}
	return kept, err
}
