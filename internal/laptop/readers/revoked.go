package readers

import (
	"context"
	"slices"

	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/repo"
)

// Any laptop may have got a group's keys from a spare, so no key may outlast a revocation. The commit that revokes makes a
// new one, but that misses a key which another curator has made meanwhile. Up to 0.5.0 it made one only for a reader's laptop.

// olderThanRevocations returns the IDs of the generations that were made without knowing of some revocation.
// It counts those that have landed and been merged here, since a new key's commit follows only them.
func olderThanRevocations(ctx context.Context, w *repo.Work) (map[string]bool, error) {
	_, merged, err := fetchedAndMerged(ctx, w)
	if err != nil {
		return nil, err
	}
	revoked, err := revokedKeys(merged.rules.Members)
	if len(revoked) == 0 || err != nil {
		return nil, err
	}
	past, err := pastVersions(ctx, w)
	if err != nil {
		return nil, err
	}
	older := map[string]bool{}
	for _, then := range past {
		known, err := revokedKeys(then.rules.Members)
		if err != nil {
			return nil, err
		}
		isUnknown := func(key signature.Key) bool { return !slices.Contains(known, key) }
		if !slices.ContainsFunc(revoked, isUnknown) {
			continue
		}
		for _, g := range then.groups.List() {
			older[g.Newest().ID()] = true
		}
	}
	return older, nil
}

func revokedKeys(all members.Roster) (keys []signature.Key, _ error) {
	for row, err := range all.All() {
		if err != nil {
			return nil, err
		}
		if row.Revoked {
			keys = append(keys, row.Key)
		}
	}
	return keys, nil
}
