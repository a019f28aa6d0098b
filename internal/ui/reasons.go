package ui

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"tabletrail"
)

// reasonsDraft names the draft that says why a curator turned work down. Those reasons become the message of the commit
// that ends the merge, which is what the authors are shown.
const reasonsDraft = "reasons"

type keptReasons struct {
	// Merge names the open merge that they were given in, and Why has them by the ID of each clash.
	Merge string
	Why   map[string]string
}

func readReasons(db *tabletrail.DB, status *tabletrail.Status) (keptReasons, error) {
	none := keptReasons{Merge: digest(status.Head, status.Merging), Why: map[string]string{}}
	content, err := db.Drafts().Read(reasonsDraft)
	if errors.Is(err, fs.ErrNotExist) {
		return none, nil
	}
	var kept keptReasons
	if err != nil || json.Unmarshal(content, &kept) != nil || kept.Merge != none.Merge || kept.Why == nil {
		return none, err
	}
	return kept, nil
}

func reasonsGiven(db *tabletrail.DB, status *tabletrail.Status) (string, error) {
	kept, err := readReasons(db, status)
	return strings.Join(slices.Compact(slices.Sorted(maps.Values(kept.Why))), "; "), err
}

// noteReason keeps Why the work of a clash is turned down. That is empty for work that is accepted after all.
func noteReason(ctx context.Context, db *tabletrail.DB, in struct{ ID, Why string }) (nothing, error) {
	status, err := db.Status(ctx)
	if err != nil {
		return nothing{}, err
	}
	kept, err := readReasons(db, status)
	if err != nil {
		return nothing{}, err
	}
	kept.Why[in.ID] = in.Why
	maps.DeleteFunc(kept.Why, func(_, why string) bool { return why == "" })
	content, err := json.Marshal(kept)
	if err != nil {
		return nothing{}, err
	}
	return nothing{}, db.Drafts().Keep(reasonsDraft, content)
}

// dropOpenReasons forgets the reasons for the clashes that are open again, since those may get another answer.
func dropOpenReasons(ctx context.Context, db *tabletrail.DB) error {
	state, err := db.State()
	if err != nil {
		return err
	}
	for c, err := range state.Conflicts(ctx) {
		if err == nil && c.Kind == "rule" {
			_, err = noteReason(ctx, db, struct{ ID, Why string }{ID: base64.StdEncoding.EncodeToString(c.ID)})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
