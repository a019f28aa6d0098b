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

// A carrier's log records each tip that was synced to it. A laptop keeps those that it has fetched as cargo, until it
// knows that home has them, and its syncs with other hosts send them along.

// withTips adds a record's tips to a carrier's cargo.
func withTips(cargo []repo.Tip, tips []format.Move) []repo.Tip {
	for _, m := range tips {
		cargo = append(cargo, repo.Tip{Branch: m.Ref, Commit: m.Head})
	}
	return cargo
}

// tipsIn returns the tips that a push brings to a carrier: the cargo that its commit builds on, and then that commit.
func (client *Client) tipsIn(branch string, tip *history.Commit) (tips []format.Move, err error) {
	notes, err := client.Repo.Metadata()
	if err != nil {
		return nil, err
	}
	cargo, err := Undelivered(client.Repo, notes)
	if err != nil {
		return nil, err
	}
	within := client.Repo.Graph.Ancestry(tip)
	for _, l := range cargo {
		has, err := within.Contains(l.Tip)
		if err != nil {
			return nil, err
		}
		if has && l.Branch == branch && l.Carrier != client.Name && l.Tip.Hash != tip.Hash {
			tips = append(tips, format.Move{Ref: branch, Head: l.Tip.Hash})
		}
	}
	return append(tips, format.Move{Ref: branch, Head: tip.Hash}), nil
}

// RecordTip has a carrier record the tip of a sync that sent nothing, if it had only been pushed there.
func (client *Client) RecordTip(ctx context.Context, branch string, tip *history.Commit) error {
	notes, err := client.Repo.Metadata()
	if err != nil || branch == repo.MainBranch { // a push of main records its tip
		return err
	}
	known, err := notes.RemoteBranches(repo.Survey)
	if err != nil {
		return err
	}
	recorded := history.Refs{branch: known[branch]}
	for i, t := range notes.Remotes[client.Name].Cargo {
		if t.Branch == branch {
			recorded[fmt.Sprint(format.HiddenPrefix, i)] = t.Commit
		}
	}
	if has, err := client.Reaches(recorded, tip.Hash); has || err != nil {
		return err
	}
	_, err = client.change(ctx, func(_ *View, refs history.Refs) (*format.Record, error) {
		if has, err := client.Reaches(history.Refs{branch: client.Mirror.Refs[branch]}, tip.Hash); !has || refs[branch].IsZero() {
			return nil, err
		}
		return &format.Record{Tips: []format.Move{{Ref: branch, Head: tip.Hash}}}, nil
	})
	return err
}

// A Load is one tip of the cargo, and the remote that it came from.
type Load struct {
	Carrier, Branch string
	Tip             *history.Commit
}

// Cargo returns, oldest first, the tips that a laptop has from carriers, and that a host with these refs lacks.
func Cargo(r *repo.Repo, n *repo.Metadata, refs history.Refs) (cargo []Load, err error) {
	host := newHoldings(r, refs)
	for _, name := range slices.Sorted(maps.Keys(n.Remotes)) { // the home's name may have been a carrier's
		for _, tip := range n.Remotes[name].Cargo {
			if cargo, err = host.addIfLacking(cargo, name, tip); err != nil {
				return nil, err
			}
		}
	}
	return cargo, nil
}

func otherThanHome(n *repo.Metadata) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.Remotes)), func(name string) bool { return n.Remotes[name].Role == repo.Home })
}

// CargoFor is Cargo for this host, which has these refs. For a carrier, it leaves out what came from there. For home,
// it adds the work that carriers hold without a record of its tips: that of an earlier format, or of an earlier home.
func (client *Client) CargoFor(notes *repo.Metadata, refs history.Refs, atHome bool) ([]Load, error) {
	cargo, err := Cargo(client.Repo, notes, refs)
	host := newHoldings(client.Repo, refs)
	for _, name := range otherThanHome(notes) {
		stored := notes.Remotes[name]
		if atHome && name != client.Name && stored.Branches != stored.Delivered && err == nil {
			cargo, err = host.addUnrecorded(cargo, notes, name)
		}
	}
	if err != nil {
		return nil, err
	}
	cargo, err = withoutRejected(client.Repo.Graph, slices.DeleteFunc(cargo, func(l Load) bool { return l.Carrier == client.Name && !atHome }))
	if !atHome || err != nil {
		return cargo, err
	}
	return host.keepWaiting(cargo, notes)
}

// withoutRejected leaves out the tips that another has turned down on their own carrier. They travel inside that
// rejection. Sent before it, they would land, and a rejection takes nothing back from main.
func withoutRejected(g *history.Graph, cargo []Load) ([]Load, error) {
	type place struct {
		carrier, branch string
		commit          chunk.Hash
	}
	rejected := map[place]bool{}
	for _, l := range cargo {
		work, err := g.Rejected(l.Tip)
		if err != nil {
			return nil, err
		}
		for _, c := range work {
			rejected[place{l.Carrier, l.Branch, c.Hash}] = true
		}
	}
	return slices.DeleteFunc(cargo, func(l Load) bool {
		branch := l.Branch
		if IsReview(branch) { // rescued work travels under that name
			branch = sharedOf(branch)
		}
		return rejected[place{l.Carrier, branch, l.Tip.Hash}]
	}), nil
}

// Unload drops from the cargo what home is known to have. If sent is not nil, home has been sent all that the
// carriers had as of those notes.
func (client *Client) Unload(sent *repo.Metadata) error {
	notes, err := client.Repo.Metadata()
	if err != nil {
		return err
	}
	delivered, err := delivered(client.Repo, notes)
	if err != nil {
		return err
	}
	unload := func(n *repo.Metadata) (changed bool) {
		for name, stored := range n.Remotes {
			before := stored
			stored.Cargo = slices.DeleteFunc(slices.Clone(stored.Cargo), func(tip repo.Tip) bool {
				return delivered[tip] || sent != nil && slices.Contains(sent.Remotes[name].Cargo, tip)
			})
			if sent != nil && stored.Role != repo.Home {
				stored.Delivered = sent.Remotes[name].Branches
			}
			changed = changed || len(stored.Cargo) != len(before.Cargo) || stored.Delivered != before.Delivered
			n.Remotes[name] = stored
		}
		return changed
	}
	if !unload(notes) {
		return nil
	}
	return client.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		unload(n)
		return nil
	})
}

// delivered returns the tips of the cargo that need no more carrying.
func delivered(r *repo.Repo, n *repo.Metadata) (map[repo.Tip]bool, error) {
	tips := map[repo.Tip]bool{}
	for _, stored := range n.Remotes {
		for _, tip := range stored.Cargo {
			tips[tip] = true
		}
	}
	if len(tips) == 0 {
		return nil, nil
	}
	left, err := Undelivered(r, n)
	for _, l := range left {
		delete(tips, repo.Tip{Branch: l.Branch, Commit: l.Tip.Hash})
	}
	return tips, err
}

// Undelivered is Cargo for the survey's home, as the laptop last heard of it.
func Undelivered(r *repo.Repo, n *repo.Metadata) ([]Load, error) {
	heard, err := n.HeardOfHome()
	if len(heard) > 0 {
		heard, err = n.RemoteBranches(repo.Survey)
	}
	if err != nil {
		return nil, err
	}
	return Cargo(r, n, heard)
}

// OnlyCarriedFrom returns the undelivered tips of a carrier that the laptop's main lacks. A sync sends only one branch,
// so the others can't be counted on.
func OnlyCarriedFrom(w *repo.Work, carrier string) (only []Load, err error) {
	cargo, err := Undelivered(w.Repo, w.Metadata)
	if stored := w.Metadata.Remotes[carrier]; stored.Role == repo.Carrier && stored.Branches != stored.Delivered && err == nil {
		var home history.Refs
		if home, err = w.Metadata.RemoteBranches(repo.Survey); err == nil {
			cargo, err = newHoldings(w.Repo, home).addUnrecorded(cargo, w.Metadata, carrier)
		}
	}
	own := newHoldings(w.Repo, history.Refs{repo.MainBranch: w.Branches[repo.MainBranch]})
	for _, l := range cargo {
		if l.Carrier == carrier && err == nil {
			only, err = own.addIfLacking(only, carrier, repo.Tip{Branch: l.Branch, Commit: l.Tip.Hash})
		}
	}
	return only, err
}

// holdings says which tips a host has.
type holdings struct {
	repo *repo.Repo
	refs history.Refs
	// byBranch has, for each shared branch that was asked about, all that has landed on it or waits for it.
	byBranch map[string]*history.Ancestry
}

func newHoldings(r *repo.Repo, refs history.Refs) holdings {
	return holdings{repo: r, refs: refs, byBranch: map[string]*history.Ancestry{}}
}

// of returns what the host has for a shared branch. If it has no such branch, that may have been merged into main, or
// deleted, and the work must not bring it back.
func (h holdings) of(branch string) (*history.Ancestry, error) {
	if set := h.byBranch[branch]; set != nil {
		return set, nil
	}
	reviews := Reviews(h.refs, branch)
	heads := refsWhere(h.refs, func(ref string) bool {
		mayHaveTakenIt := h.refs[branch].IsZero() && (ref == repo.MainBranch || isDeletedHead(ref))
		return ref == branch || mayHaveTakenIt || slices.Contains(reviews, ref) || IsRescued(branch) && isDismissal(ref)
	})
	h.byBranch[branch] = h.repo.Graph.Ancestry()
	return h.byBranch[branch], h.repo.AddHeads(h.byBranch[branch], heads)
}

// WasReviewed reports whether a ref is a review branch that a host lacks because it has merged that head, or has it waiting on another.
// A tag or a hidden ref that only keeps the commit readable doesn't count. Stray work may belong on any shared branch.
func (client *Client) WasReviewed(refs history.Refs, review string, head *history.Commit) (bool, error) {
	if !IsReview(review) || !refs[review].IsZero() {
		return false, nil
	}
	settled, err := client.Reaches(refsWhere(refs, func(ref string) bool {
		isBranch := format.IsShared(ref) || IsReview(ref) || isDeletedHead(ref)
		return IsStray(review) && isBranch || IsRescued(review) && isDismissal(ref)
	}), head.Hash)
	if settled || err != nil {
		return settled, err
	}
	set, err := newHoldings(client.Repo, refs).of(sharedOf(review))
	if err != nil {
		return false, err
	}
	return set.Contains(head)
}

func isDeletedHead(ref string) bool {
	return strings.HasPrefix(ref, format.HiddenPrefix) && !strings.HasPrefix(ref, format.HeardPrefix) && !isDismissal(ref)
}

func (h holdings) addIfLacking(cargo []Load, carrier string, tip repo.Tip) ([]Load, error) {
	listed := slices.ContainsFunc(cargo, func(l Load) bool { return l.Branch == tip.Branch && l.Tip.Hash == tip.Commit })
	if listed || !h.repo.Store.Has(tip.Commit) { // it may have gone with a recovery
		return cargo, nil
	}
	c, err := h.repo.Graph.Load(tip.Commit)
	if err != nil {
		return nil, err
	}
	set, err := h.of(tip.Branch)
	if err != nil {
		return nil, err
	}
	if has, err := set.Contains(c); has || err != nil {
		return cargo, err
	}
	return append(cargo, Load{Carrier: carrier, Branch: tip.Branch, Tip: c}), nil
}
