package ship

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/filestore"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// Nobody sends a file that a host's log names. So whoever finds one damaged takes back the log's word for it. A check
// that may not write can only remember it on the laptop.

// Disown reads every file of a host, and has its log call the damaged ones lost. The client must have read the manifest.
func Disown(ctx context.Context, client *remote.Client) error {
	entries, err := client.ShipmentsAfter(ctx, client.Current(), 0)
	if err != nil {
		return err
	}
	a, err := auditOf(ctx, client, entries, false)
	if err != nil {
		return err
	}
	return a.recordFaults(ctx, entries)
}

// recordFaults has a log call lost each damaged file that it still vouches for.
func (a *audit) recordFaults(ctx context.Context, entries []format.Shipment) error {
	var losses []format.Shipment
	for s, err := range distinct(withoutLosses(listed(entries)), anyShipment) {
		if err != nil {
			return err
		}
		keys := slices.DeleteFunc(slices.Clone(s.Keys), func(key format.FileKey) bool { return a.faults[key][s.List] == nil })
		if len(keys) > 0 {
			losses = append(losses, format.Shipment{List: s.List, Kind: format.Lost, Keys: keys})
		}
	}
	if err := addToLog(ctx, a.client, losses); !errors.Is(err, remote.ErrClosed) {
		return err
	}
	return nil
}

// damagedRecord names the list of the files that the laptop found damaged on a host, in its last check or since.
func damagedRecord(remoteName string) string { return "damaged/" + remoteName }

func rememberDamaged(r *repo.Repo, host string, keys []format.FileKey) error {
	n, err := r.Metadata()
	if err != nil || len(keys) == 0 && len(n.Recorded(damagedRecord(host))) == 0 {
		return err
	}
	slices.SortFunc(keys, compareKeys)
	return r.ChangeMetadata(func(n *repo.Metadata) error {
		if len(keys) == 0 {
			n.Forget(damagedRecord(host))
			return nil
		}
		return n.Remember(damagedRecord(host), keys)
	})
}

// addDamaged is rememberDamaged for a download, which says nothing of the host's other files.
func addDamaged(r *repo.Repo, host string, keys []format.FileKey) error {
	if len(keys) == 0 {
		return nil
	}
	return r.ChangeMetadata(func(n *repo.Metadata) error {
		var known []format.FileKey
		if _, err := n.Recall(damagedRecord(host), &known); err != nil {
			return err
		}
		known = append(known, keys...)
		slices.SortFunc(known, compareKeys)
		return n.Remember(damagedRecord(host), slices.Compact(known))
	})
}

func compareKeys(a, b format.FileKey) int { return slices.Compare(a[:], b[:]) }

// claimOriginals has the next sync send those of them that have been attached since.
func claimOriginals(ctx context.Context, r *repo.Repo) error {
	n, err := r.Metadata()
	if err != nil {
		return err
	}
	for _, host := range slices.Sorted(maps.Keys(n.Remotes)) {
		var damaged []format.FileKey
		found, err := n.Recall(damagedRecord(host), &damaged)
		if found {
			err = claimHeld(ctx, r, host, damaged)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func claimHeld(ctx context.Context, r *repo.Repo, host string, damaged []format.FileKey) error {
	isHeld := map[format.FileKey]bool{}
	for f, err := range r.Files.All(filestore.Held) {
		if err != nil {
			return err
		}
		isHeld[format.KeyOf(f)] = true
	}
	isOriginal := map[format.FileKey]bool{}
	var left []format.FileKey
	for _, key := range damaged {
		if isHeld[key] {
			isOriginal[key] = true
		} else {
			left = append(left, key)
		}
	}
	if len(isOriginal) == 0 {
		return nil
	}
	if err := keepLacking(ctx, r, host, func(key format.FileKey) bool { return isOriginal[key] }); err != nil {
		return err
	}
	return rememberDamaged(r, host, left)
}
