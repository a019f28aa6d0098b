package remote

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// A rejection that is in a branch's history takes its work out of whatever is merged there later. Rescued work may belong
// on another branch than the one that it waits for, so its rejection is kept beside the branches, under a hidden ref. It lands
// only if the work comes back as main's own.

// MayBelongElsewhere reports whether a review branch has rescued work that is not known to be meant for a shared branch.
// If its head is no longer the one in its name, a sync of that branch has built on the work.
func MayBelongElsewhere(review string, head chunk.Hash, shared string) bool {
	inDoubt := IsStray(review) || IsRescued(review) && sharedOf(review) != shared
	return inDoubt && strings.Contains(review, head.Short())
}

// Dismiss closes such branches, each by a commit that turns down its head alone.
func (client *Client) Dismiss(ctx context.Context, rejections map[string]*history.Commit) error {
	_, err := client.change(ctx, func(v *View, refs history.Refs) (*format.Record, error) {
		var moves []format.Move
		for _, review := range slices.Sorted(maps.Keys(rejections)) {
			rejection := rejections[review]
			if !slices.Contains(rejection.RejectedHeads(), refs[review]) {
				return nil, fmt.Errorf("%w: %s has changed since it was fetched", ErrNotFastForward, review)
			}
			if err := client.admit(ctx, v, refs, []format.Move{{Ref: review, Head: rejection.Hash}}); err != nil {
				return nil, err
			}
			moves = append(moves, format.Move{Ref: format.DismissedPrefix + rejection.Hash.String(), Head: rejection.Hash}, format.Move{Ref: review})
		}
		p, err := client.shipFor(ctx, client.Mirror.Refs, moves, v.Epoch)
		return &format.Record{Packs: p.Files, Inline: p.Rest, Moves: moves}, err
	})
	return err
}

// DismissalsFor returns the rejections of rescued work that some commits, given oldest first, show to have been made on main.
// They are all that main lacks of a tip. Work that was merged in, or that is on another branch of the host, was made there.
func (client *Client) DismissalsFor(refs history.Refs, commits []*history.Commit) (rejections []*history.Commit, err error) {
	dismissals := refsWhere(refs, isDismissal)
	if len(dismissals) == 0 {
		return nil, nil
	}
	onLine := linesIn(commits)
	others := refsWhere(refs, func(ref string) bool { return format.IsShared(ref) || isDeletedHead(ref) })
	for _, ref := range dismissals.Names() {
		rejection, err := client.Repo.Graph.Load(refs[ref])
		if err != nil {
			return nil, err
		}
		heads := rejection.RejectedHeads()
		if len(heads) != 1 || !onLine[heads[0]] {
			continue
		}
		if elsewhere, err := client.Reaches(others, heads[0]); err != nil {
			return nil, err
		} else if !elsewhere {
			rejections = append(rejections, rejection)
		}
	}
	return rejections, nil
}

// linesIn returns the commits that have been the head of a branch, on a laptop or on the host, among some that lead to its tip.
func linesIn(commits []*history.Commit) map[chunk.Hash]bool {
	onLine := map[chunk.Hash]bool{commits[len(commits)-1].Hash: true}
	for _, c := range slices.Backward(commits) {
		if onLine[c.Hash] {
			onLine[c.FirstParent()] = true
			onLine[c.OnSharedLine()] = true
		}
	}
	return onLine
}

// closeDismissed returns the moves that remove the rescued branches which a rejection turned down.
func closeDismissed(refs history.Refs, rejection *history.Commit) (moves []format.Move) {
	for _, name := range refs.Names() {
		if IsReview(name) && IsRescued(name) && slices.Contains(rejection.Parents, refs[name]) {
			moves = append(moves, format.Move{Ref: name})
		}
	}
	return moves
}

func isDismissal(ref string) bool { return strings.HasPrefix(ref, format.DismissedPrefix) }

// refsWhere returns those of some refs whose names pass a test.
func refsWhere(refs history.Refs, wanted func(ref string) bool) history.Refs {
	some := maps.Clone(refs)
	maps.DeleteFunc(some, func(ref string, _ chunk.Hash) bool { return !wanted(ref) })
	return some
}
