package remote

import (
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// A carrier must not bring back a branch that was deleted, but the same commits may be new work on another branch. So a
// deletion records the branch's name beside its head.

// deletion returns the moves that delete a branch. Its head stays reachable, since later packs may leave out its commits.
func deletion(branch string, head chunk.Hash) []format.Move {
	return []format.Move{{Ref: branch}, {Ref: format.HiddenPrefix + head.String(), Head: head}, {Ref: deletedAs(head, branch), Head: head}}
}

// deletedAs returns the hidden ref which records that a head was a branch's when that was deleted.
func deletedAs(head chunk.Hash, branch string) string {
	return format.DeletedPrefix + head.String() + "/" + chunk.Sum([]byte(branch)).Short()
}

func isDeletedHead(ref string) bool {
	return strings.HasPrefix(ref, format.HiddenPrefix) && !strings.HasPrefix(ref, format.HeardPrefix) && !isDismissal(ref)
}

// deletedNames has those refs of a host, by their heads.
type deletedNames map[chunk.Hash][]string

func deletedNamesIn(refs history.Refs) deletedNames {
	names := deletedNames{}
	for ref, head := range refs {
		if strings.HasPrefix(ref, format.DeletedPrefix) {
			names[head] = append(names[head], ref)
		}
	}
	return names
}

// mayBeOf reports whether a hidden head may have been a branch's. One that has no record may have been any's.
func (names deletedNames) mayBeOf(head chunk.Hash, branch string) bool {
	return names[head] == nil || slices.Contains(names[head], deletedAs(head, branch))
}
