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
// on another branch than the one that it waits for, so its rejection is kept beside the branches, under a hidden ref.

// MayBelongElsewhere reports whether a review branch has rescued work that is not known to be meant for a shared branch.
// If its head is no longer the one in its name, a sync of that branch has built on the work.
func MayBelongElsewhere(review string, head chunk.Hash, shared string) bool {
	inDoubt := IsStray(review) || IsRescued(review) && sharedOf(review) != shared
	return inDoubt && strings.Contains(review, head.Short())
}

// Dismiss closes such branches, which are at these heads, by a commit that turns them down.
func (client *Client) Dismiss(ctx context.Context, heads history.Refs, rejection *history.Commit) error {
	_, err := client.change(ctx, func(v *View, refs history.Refs) (*format.Record, error) {
		moves := []format.Move{{Ref: format.DismissedPrefix + rejection.Hash.String(), Head: rejection.Hash}}
		for _, review := range heads.Names() {
			if refs[review] != heads[review] {
				return nil, fmt.Errorf("%w: %s has changed since it was fetched", ErrNotFastForward, review)
			}
			moves = append(moves, format.Move{Ref: review})
		}
		if err := client.admit(ctx, v, refs, []format.Move{{Ref: moves[1].Ref, Head: rejection.Hash}}); err != nil {
			return nil, err
		}
		p, err := client.shipFor(ctx, client.Mirror.Refs, moves, v.Epoch)
		return &format.Record{Packs: p.Files, Inline: p.Rest, Moves: moves}, err
	})
	return err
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
