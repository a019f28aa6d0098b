package ui

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io/fs"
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

// reasonsGiven spells those for the work that stands turned down. An answer may have been taken back, or its merge aborted.
func reasonsGiven(ctx context.Context, db *tabletrail.DB, state *tabletrail.State, status *tabletrail.Status) (string, error) {
	kept, err := readReasons(db, status)
	if err != nil {
		return "", err
	}
	var reasons []string
	for name, why := range kept.Why {
		id, _ := base64.StdEncoding.DecodeString(name) // no clash has any other
		stands, err := state.IsTurnedDown(ctx, id)
		if err != nil {
			return "", err
		}
		if stands {
			reasons = append(reasons, why)
		}
	}
	slices.Sort(reasons)
	return strings.Join(slices.Compact(reasons), "; "), nil
}

// noteReason keeps Why the work of a clash is turned down.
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
	content, err := json.Marshal(kept)
	if err != nil {
		return nothing{}, err
	}
	return nothing{}, db.Drafts().Keep(reasonsDraft, content)
}
