package remote

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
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

// MayHaveDismissals reports whether a host that had these refs has rejected rescued work, or may have done so since.
func MayHaveDismissals(known history.Refs) bool {
	for ref := range known {
		if isDismissal(ref) || IsReview(ref) && IsRescued(ref) {
			return true
		}
	}
	return false
}

// DismissalsFor returns the rejections of rescued work that a tip for main shows to have been made there, on a host with
// these refs. Work that was merged in was made elsewhere. So was any that the laptop knows on another branch: a
// fast-forward leaves no other sign of that.
func (client *Client) DismissalsFor(refs history.Refs, tip *history.Commit) (rejections []*history.Commit, err error) {
	dismissals := refsWhere(refs, isDismissal)
	if len(dismissals) == 0 || refs[repo.MainBranch].IsZero() {
		return nil, nil
	}
	main, err := client.OnHost(history.Refs{repo.MainBranch: refs[repo.MainBranch]})
	if err != nil {
		return nil, err
	}
	commits, err := main.Missing(tip)
	if len(commits) == 0 || err != nil {
		return nil, err
	}
	onLine := linesIn(commits)
	for _, ref := range dismissals.Names() {
		rejection, err := client.Repo.Graph.Load(refs[ref])
		if err != nil {
			return nil, err
		}
		heads := rejection.RejectedHeads()
		if len(heads) != 1 || !onLine[heads[0]] || !Among(commits, heads[0]) {
			continue
		}
		others, err := client.sideBranches(refs, heads[0])
		if err != nil {
			return nil, err
		}
		if elsewhere, err := client.Reaches(others, heads[0]); err != nil {
			return nil, err
		} else if !elsewhere {
			rejections = append(rejections, rejection)
		}
	}
	return rejections, nil
}

// sideBranches returns the heads of the other branches than main on which a commit may have been made. Their names mean
// nothing. Those that a host with these refs has or has deleted always count. Those that it has lost, and those of the
// laptop's other remotes, count unless the lost main had the commit, since they may have been started from there.
func (client *Client) sideBranches(refs history.Refs, commit chunk.Hash) (history.Refs, error) {
	heads := history.Refs{}
	add := func(ref string, head chunk.Hash) {
		if ref != repo.MainBranch && format.IsShared(ref) || isDeletedHead(ref) {
			heads[head.String()] = head
		}
	}
	for ref, head := range refs {
		add(ref, head)
	}
	mains := history.Refs{}
	for _, head := range client.Mirror.lostMains() {
		mains[head.String()] = head
	}
	if wasOnMain, err := client.Reaches(mains, commit); wasOnMain || err != nil {
		return heads, err
	}
	for name, head := range client.Mirror.Lost {
		ref, _ := ParseLost(name)
		add(ref, head)
	}
	notes, err := client.Repo.Metadata()
	if err != nil {
		return nil, err
	}
	for _, name := range otherThanHome(notes) {
		branches, err := notes.RemoteBranches(name)
		if err != nil {
			return nil, err
		}
		for ref, head := range branches {
			add(ref, head)
		}
	}
	return heads, nil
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
