package remote

import (
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// Saved work may have no sure place: a recovery has found it and can't tell its branch, or its side branch has gone
// another way. It becomes a plain side branch, which anybody may merge where it belongs, or delete.

const rescuedPrefix = "rescued/"

// RescuedBranch returns the name of the branch for such work.
func RescuedBranch(tip *history.Commit) string { return rescuedPrefix + tip.Hash.Short() }

// IsRescued reports whether a branch has such a name.
func IsRescued(branch string) bool { return strings.HasPrefix(branch, rescuedPrefix) }

// HasRescued reports whether the host has a commit on such a branch, or had one for it that has been deleted.
func (client *Client) HasRescued(tip *history.Commit) (bool, error) {
	deleted := format.HiddenPrefix + tip.Hash.String()
	return client.Reaches(refsWhere(client.Mirror.Refs, func(ref string) bool { return IsRescued(ref) || ref == deleted }), tip.Hash)
}

// Unplaced returns, in order, those of a host's rescued branches that no other shared branch has merged.
func Unplaced(r *repo.Repo, branches history.Refs) (names []string, err error) {
	rescued := refsWhere(branches, IsRescued)
	if len(rescued) == 0 {
		return nil, nil
	}
	placed := r.Graph.Ancestry()
	if err := r.AddHeads(placed, refsWhere(branches, func(name string) bool { return format.IsShared(name) && !IsRescued(name) })); err != nil {
		return nil, err
	}
	for _, name := range rescued.Names() {
		found, err := placed.Find(rescued[name])
		if err != nil {
			return nil, err
		}
		if found == nil {
			names = append(names, name)
		}
	}
	return names, nil
}
