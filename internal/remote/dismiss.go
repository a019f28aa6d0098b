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

// A Dismissal is the commits that turn down the head of one such branch, and no other.
type Dismissal struct {
	// Whole follows the shared branch.
	Whole *history.Commit
	// Rests follow each of EarlierHeads, and turn down only what came after that. A colleague who has part of the work may
	// put it back first, and no rejection takes back what main has.
	Rests []*history.Commit
}

// EarlierHeads returns the commits of the work that a rejection turns down which may have been a branch's head before its last.
func EarlierHeads(g *history.Graph, rejection *history.Commit) ([]*history.Commit, error) {
	work, err := g.Rejected(rejection)
	if len(work) == 0 || err != nil {
		return nil, err
	}
	onLine := linesIn(work)
	return slices.DeleteFunc(work[:len(work)-1], func(c *history.Commit) bool { return !onLine[c.Hash] || c.Holding() != nil }), nil
}

// Dismiss closes such branches.
func (client *Client) Dismiss(ctx context.Context, dismissals map[string]Dismissal) error {
	_, err := client.change(ctx, func(v *View, refs history.Refs) (*format.Record, error) {
		var moves []format.Move
		for _, review := range slices.Sorted(maps.Keys(dismissals)) {
			rejection := dismissals[review].Whole
			if !slices.Contains(rejection.RejectedHeads(), refs[review]) {
				return nil, fmt.Errorf("%w: %s has changed since it was fetched", ErrNotFastForward, review)
			}
			if err := client.admit(ctx, v, refs, []format.Move{{Ref: review, Head: rejection.Hash}}); err != nil {
				return nil, err
			}
			for _, c := range append([]*history.Commit{rejection}, dismissals[review].Rests...) {
				moves = append(moves, format.Move{Ref: format.DismissedPrefix + c.Hash.String(), Head: c.Hash})
			}
			moves = append(moves, format.Move{Ref: review})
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
	byHead, err := byRejectedHead(client.Repo.Graph, dismissals)
	if err != nil {
		return nil, err
	}
	for _, c := range commits {
		if !onLine[c.Hash] || len(byHead[c.Hash]) == 0 {
			continue
		}
		if elsewhere, err := client.mayBeFromElsewhere(refs, c.Hash); err != nil {
			return nil, err
		} else if elsewhere {
			continue
		}
		rejection, err := fitting(client.Repo.Graph, main, byHead[c.Hash])
		if err != nil {
			return nil, err
		}
		rejections = append(rejections, rejection)
	}
	return rejections, nil
}

// requireNoDismissal refuses a push to main of rescued work that has been rejected. Only a sync brings the rejection along.
func (client *Client) requireNoDismissal(ctx context.Context, v *View, refs history.Refs, tip *history.Commit) error {
	if client.Admit == nil || len(refsWhere(refs, isDismissal)) == 0 {
		return nil
	}
	if _, err := client.CatchUp(ctx, v); err != nil {
		return err
	}
	rejections, err := client.DismissalsFor(refs, tip)
	if len(rejections) == 0 || err != nil {
		return err
	}
	return fmt.Errorf("this has work that a recovery of %s rescued, and that %s has rejected: sync first, which leaves it out", client.Name, rejections[0].Author)
}

// notePushOfMain records a push whose packs a recovery could rescue. The laptop may never hear that its swap went through.
func (client *Client) notePushOfMain(v *View, ref string, tip *history.Commit, p Parcel) error {
	if ref != repo.MainBranch || len(p.Files) == 0 || v.Generation == 0 {
		return nil
	}
	return client.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		stored, ok := n.Remotes[client.Name]
		if !ok {
			return nil
		}
		pushed := map[string]chunk.Hash{}
		maps.Copy(pushed, stored.Pushed)
		pushed[v.Identity.String()] = tip.Hash
		stored.Pushed = pushed
		n.Remotes[client.Name] = stored
		return nil
	})
}

// byRejectedHead returns the rejections at some refs, by the head that each turns down.
func byRejectedHead(g *history.Graph, dismissals history.Refs) (map[chunk.Hash][]*history.Commit, error) {
	byHead := map[chunk.Hash][]*history.Commit{}
	for _, ref := range dismissals.Names() {
		rejection, err := g.Load(dismissals[ref])
		if err != nil {
			return nil, err
		}
		if heads := rejection.RejectedHeads(); len(heads) == 1 {
			byHead[heads[0]] = append(byHead[heads[0]], rejection)
		}
	}
	return byHead, nil
}

// fitting returns the one of some rejections of a head that turns down most, among those that take nothing back from
// main. If each does, it returns the one that turns down most of all, which will wait for a curator.
func fitting(g *history.Graph, main *history.Ancestry, rejections []*history.Commit) (*history.Commit, error) {
	sizes := map[*history.Commit]int{}
	var harmless []*history.Commit
	for _, rejection := range rejections {
		work, err := g.Rejected(rejection)
		if err != nil {
			return nil, err
		}
		sizes[rejection] = len(work)
		if takesBack, err := hasAny(main, work); err != nil {
			return nil, err
		} else if !takesBack {
			harmless = append(harmless, rejection)
		}
	}
	if len(harmless) > 0 {
		rejections = harmless
	}
	return slices.MaxFunc(rejections, func(a, b *history.Commit) int { return sizes[a] - sizes[b] }), nil
}

func hasAny(set *history.Ancestry, commits []*history.Commit) (bool, error) {
	for _, c := range commits {
		if has, err := set.Contains(c); has || err != nil {
			return has, err
		}
	}
	return false, nil
}

// mayBeFromElsewhere reports whether a commit may have been made on another branch than main. If the home's lost main
// had it, or the laptop pushed it there before a recovery, such a branch may have been started from there, and doesn't count.
func (client *Client) mayBeFromElsewhere(refs history.Refs, commit chunk.Hash) (bool, error) {
	notes, err := client.Repo.Metadata()
	if err != nil {
		return false, err
	}
	mains := history.Refs{}
	maps.Copy(mains, notes.Remotes[client.Name].Pushed)
	delete(mains, client.Identity.String())
	for _, head := range client.Mirror.lostMains() {
		mains[head.String()] = head
	}
	if wasOnMain, err := client.Reaches(mains, commit); wasOnMain || err != nil {
		return false, err
	}
	others, err := client.sideBranches(notes, refs)
	if err != nil {
		return false, err
	}
	return client.Reaches(others, commit)
}

// sideBranches returns the heads of the other branches than main that a host with these refs has, has deleted or has lost,
// and those of the laptop's other remotes. Their names mean nothing.
func (client *Client) sideBranches(notes *repo.Metadata, refs history.Refs) (history.Refs, error) {
	heads := history.Refs{}
	add := func(ref string, head chunk.Hash) {
		if ref != repo.MainBranch && format.IsShared(ref) || isDeletedHead(ref) {
			heads[head.String()] = head
		}
	}
	for ref, head := range refs {
		add(ref, head)
	}
	for name, head := range client.Mirror.Lost {
		ref, _ := ParseLost(name)
		add(ref, head)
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
