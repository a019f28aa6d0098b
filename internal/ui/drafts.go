package ui

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"tabletrail"
)

// keptDrafts are the typed values that were refused, in any tab and any run. Only the page's script reads them.
type keptDrafts struct {
	// Names are those of all, and Unknown has the ones that the caller lacks.
	Names   []string                   `json:"names"`
	Unknown map[string]json.RawMessage `json:"unknown"`
}

// receiptPrefix starts the name of a draft that lists those which one handover brought.
const receiptPrefix = "taken-in-"

// draftChanges are the drafts to keep, and the names of those to forget.
type draftChanges struct {
	Keep   map[string]json.RawMessage
	Forget []string
}

func (c draftChanges) apply(ctx context.Context, db *tabletrail.DB) error {
	drafts := db.Drafts()
	for name, content := range c.Keep {
		content, err := sealDraft(ctx, db, content)
		if err != nil {
			return err
		}
		if err := drafts.Keep(name, content); err != nil {
			return err
		}
	}
	for _, name := range c.Forget {
		if err := drafts.Forget(name); err != nil {
			return err
		}
	}
	return nil
}

// takeInDrafts takes over from a tab of an earlier run. It leaves out any that was taken in before, which may have been saved since.
func takeInDrafts(ctx context.Context, db *tabletrail.DB, in draftChanges) (nothing, error) {
	drafts := db.Drafts()
	names, err := drafts.Names()
	if err != nil {
		return nothing{}, err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, receiptPrefix) {
			continue
		}
		receipt, err := drafts.Read(name)
		if err != nil {
			return nothing{}, err
		}
		for taken := range strings.FieldsSeq(string(receipt)) {
			delete(in.Keep, taken)
		}
	}
	if err := in.apply(ctx, db); err != nil || len(in.Keep) == 0 {
		return nothing{}, err
	}
	fresh := slices.Sorted(maps.Keys(in.Keep))
	return nothing{}, drafts.Keep(receiptPrefix+digest(fresh), []byte(strings.Join(fresh, "\n")))
}

// exchangeDrafts keeps and forgets some, and says which there are then. Known names those that the caller has.
func exchangeDrafts(ctx context.Context, db *tabletrail.DB, in struct {
	draftChanges
	Known []string
}) (kept keptDrafts, err error) {
	drafts := db.Drafts()
	if err := in.apply(ctx, db); err != nil {
		return kept, err
	}
	names, err := drafts.Names()
	names = slices.DeleteFunc(names, func(name string) bool { return name == reasonsDraft || strings.HasPrefix(name, receiptPrefix) })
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
