package repo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A late value is one that was committed in the clear, in a column which somebody has made private meanwhile. A commit's hash
// covers its values. So the commit is either replaced by one that has them sealed, or sent as it is because a person says so.
// This file finds such commits, and replace.go replaces them.

// ErrPlainValues means that work was not sent, since it has plain values of a column that has become private.
var ErrPlainValues = errors.New("this work was not sent")

// A Sending is what a sync or a push is about to give a remote.
type Sending struct {
	Remote, Author string
	// Tip is the laptop's own work, and Carried are the tips from carriers that go along.
	Tip     *history.Commit
	Carried []*history.Commit
}

// LateWork is the part of a Sending that must not go as it is.
type LateWork struct {
	// Unsealable refuses the late values that can't be sealed, if there are any. It wraps ErrPlainValues.
	Unsealable error
	// HasReplacement says that an unsent one goes along. A copy of the folder may have landed another, which only a fetch shows.
	HasReplacement bool
	// rival is the main that has such another, if any does.
	rival Source
	// commits are those to be replaced, oldest first. They end with the tip.
	commits []*history.Commit
	// values are the late ones among them. With none, some have been replaced before.
	values []lateValue
}

// A lateValue names a commit that has some, their column as TABLE.COLUMN, and the main in which that is private.
type lateValue struct {
	commit *history.Commit
	column string
	main   Source
	// private is the newest catalog of that main's which has the column. isDropped says that main has dropped it since.
	private   *table.Catalog
	isDropped bool
}

func (v lateValue) refusal(rest string, args ...any) error {
	return fmt.Errorf("%w: %s has been made private, and anybody could read its values in %s%s",
		ErrPlainValues, v.column, describeCommit(v.commit), fmt.Sprintf(rest, args...))
}

// NeedsReplacing reports whether Work.SealLate has anything to do.
func (late LateWork) NeedsReplacing() bool { return len(late.commits) > 0 || late.rival.Commit != nil }

// Err returns nil if the work may be sent, and otherwise an error that wraps ErrPlainValues.
func (late LateWork) Err() error {
	if !late.NeedsReplacing() {
		return late.Unsealable
	}
	return remedy.SealBySync.For(late.cause(), ". A sync of a branch that has this work seals them")
}

func (late LateWork) cause() error {
	if len(late.values) > 0 {
		return late.values[0].refusal("")
	}
	return fmt.Errorf("%w: it had plain values of a private column, and some of it has been sent before, from another copy or branch", ErrPlainValues)
}

// FindLateWork looks at the commits that neither the remote nor the survey's home is known to have. It asks no host.
func (w *Work) FindLateWork(ctx context.Context, s Sending) (late LateWork, err error) {
	var errRival error
	late.HasReplacement, late.rival, errRival = w.findRival(s)
	values, errValues := w.lateValues(ctx, s)
	replaced, errReplaced := w.replacedBefore(s.Tip)
	if err := errors.Join(errRival, errValues, errReplaced); err != nil || len(values)+len(replaced) == 0 {
		return late, err
	}
	sent, err := w.sentTo(s.Remote)
	if err != nil {
		return late, err
	}
	unsent, err := sent.Missing(s.Tip)
	if err != nil {
		return late, err
	}
	bars, err := w.barsToReplacing(unsent, replaced, s.Author)
	if err != nil {
		return late, err
	}
	first := slices.DeleteFunc(replaced, func(c *history.Commit) bool { return !includes(unsent, c) || bars[c.Hash] != "" })
	for _, v := range values {
		isSent, err := sent.Contains(v.commit)
		switch {
		case err != nil:
			return late, err
		case isSent:
		case includes(unsent, v.commit) && bars[v.commit.Hash] == "":
			first = append(first, v.commit)
			late.values = append(late.values, v)
		case late.Unsealable == nil:
			const carried = "that was shared through a carrier. To sync without that work, remove the carrier's remote by force"
			why := v.refusal(". They can't be sealed, since %s", cmp.Or(bars[v.commit.Hash], carried))
			late.Unsealable = remedy.SendPlain.For(why, ". If they may stay readable in the history, have a sync send them as they are")
		}
	}
	late.commits = withDescendants(first, unsent)
	return late, nil
}

// lateValues returns those that are new to some main in which their column is private, or was until it was dropped.
func (w *Work) lateValues(ctx context.Context, s Sending) (values []lateValue, err error) {
	g := w.Repo.Graph
	mains, err := w.namedMains()
	if err != nil {
		return nil, err
	}
	for _, main := range mains {
		catalog, err := g.Catalog(main.Commit)
		if err != nil {
			return nil, err
		}
		if catalog.Table(table.RulesTable) == nil { // and so no group of readers
			continue
		}
		commits, err := g.Ancestry(mains[0].Commit, main.Commit).Missing(append([]*history.Commit{s.Tip}, s.Carried...)...)
		if err != nil {
			return nil, err
		}
		for _, c := range commits {
			column, errColumn := w.lateColumn(ctx, c, main.Commit, catalog)
			dropped, errDropped := w.lateInDropped(ctx, c, main, catalog)
			if err := errors.Join(errColumn, errDropped); err != nil {
				return nil, err
			}
			if column != "" {
				values = append(values, lateValue{commit: c, column: column, main: main, private: catalog})
			}
			values = append(values, dropped...)
		}
	}
	return values, nil
}

// namedMains returns the survey's main, this laptop's and those of its carriers, in that order, as far as there are any.
func (w *Work) namedMains() (mains []Source, err error) {
	add := func(name string, head chunk.Hash) {
		if err == nil && !head.IsZero() && !slices.ContainsFunc(mains, func(s Source) bool { return s.Commit.Hash == head }) {
			var c *history.Commit
			c, err = w.Repo.Graph.Load(head)
			mains = append(mains, Source{Name: name, Commit: c})
		}
	}
	branches, err := w.Metadata.RemoteBranches(Survey)
	add(w.Metadata.HomeRemote()+"/"+MainBranch, branches[MainBranch])
	add(MainBranch, w.Branches[MainBranch])
	for _, carrier := range w.Metadata.RemotesThatAre(Carrier) {
		if err == nil {
			branches, err = w.Metadata.RemoteBranches(carrier)
		}
		add(carrier+"/"+MainBranch, branches[MainBranch])
	}
	return mains, err
}

// lateColumn checks a commit as if it were made now, against a main that has a catalog. It names a column with late values, if any.
func (w *Work) lateColumn(ctx context.Context, c, main *history.Commit, private *table.Catalog) (string, error) {
	g := w.Repo.Graph
	if catalog, err := g.Catalog(c); err != nil || len(table.MadePublic(private, catalog)) == 0 {
		return "", err
	}
	then, parents, err := w.asIfCommitting(ctx, c)
	if err != nil {
		return "", err
	}
	return baredBy(then.requirePrivateAsIn(ctx, main.Hash, false, parents))
}

// asIfCommitting returns a commit's parents, and a working set that has its tables and its facts.
func (w *Work) asIfCommitting(ctx context.Context, c *history.Commit) (*Work, []*history.Commit, error) {
	data, errData := w.Repo.Graph.Snapshot(ctx, c)
	parents, errParents := w.Repo.Graph.LoadAll(c.Parents)
	then := *w
	then.Data = data
	then.Facts = c.Fields
	return &then, parents, errors.Join(errData, errParents)
}

// baredBy returns the column that a baredError names, and any other error as it is.
func baredBy(err error) (column string, _ error) {
	if bared, is := errors.AsType[baredError](err); is {
		return bared.column, nil
	}
	return "", err
}

// sentTo returns what a remote or the survey's home is known to have, on a branch or in its queue.
func (w *Work) sentTo(remote string) (*history.Ancestry, error) {
	sent := w.Repo.Graph.Ancestry()
	for _, name := range append(w.Metadata.RemotesThatAre(Home), Survey, remote) {
		heads, err := w.Metadata.RemoteBranches(name)
		if err == nil {
			err = w.Repo.AddHeads(sent, heads)
		}
		for _, s := range w.Metadata.Remotes[name].Sent {
			if err == nil && (s.Saved || s.SetAside != "") && w.Repo.Store.Has(s.Tip) {
				err = w.Repo.AddHeads(sent, history.Refs{s.Request: s.Tip})
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return sent, nil
}

// barsToReplacing says why some of a branch's newest commits, which are given oldest first, can't be replaced.
// What bars a commit bars its ancestors.
func (w *Work) barsToReplacing(commits, replaced []*history.Commit, author string) (map[chunk.Hash]string, error) {
	// A copy of the folder learns from a fetch what the home has got since. It can't ask a stick, but a commit that the
	// original has replaced was on none.
	trustsCopies := len(w.Metadata.RemotesThatAre(Carrier)) == 0
	isSealed := w.Repo.isSealed(w.Metadata)
	onlyHere := map[chunk.Hash]bool{}
	for listed, err := range w.Metadata.eachUnsent() {
		if err != nil {
			return nil, err
		}
		isReplaced := slices.ContainsFunc(replaced, func(c *history.Commit) bool { return c.Hash == listed.Commit })
		onlyHere[listed.Commit] = isSealed && !listed.Copied || trustsCopies || isReplaced
	}
	self := w.Metadata.Self(author)
	bars := map[chunk.Hash]string{}
	for _, c := range slices.Backward(commits) {
		switch {
		case !onlyHere[c.Hash]:
			bars[c.Hash] = "that may have left this laptop, for a carrier or in an upload that was cut short"
		case !self.Is(c.Author):
			bars[c.Hash] = fmt.Sprintf("only %s can replace %s", c.Author, describeCommit(c))
		case slices.ContainsFunc(c.Fields, standsAlone):
			bars[c.Hash] = describeCommit(c) + ", a review or a change to the members, would have to be taken back first"
		}
		for _, parent := range c.Parents {
			bars[parent] = cmp.Or(bars[parent], bars[c.Hash])
		}
	}
	return bars, nil
}

// standsAlone reports whether a field marks a commit that counts only as what it is: a review, or a change to the members.
func standsAlone(f history.Field) bool {
	return slices.Contains([]history.Tag{history.TagReviewed, history.TagMembers, history.TagJoins, history.TagSettles}, f.Tag)
}

// withDescendants returns those of all, which are given oldest first, that are among some commits or follow one.
func withDescendants(some, all []*history.Commit) (found []*history.Commit) {
	has := map[chunk.Hash]bool{}
	for _, c := range some {
		has[c.Hash] = true
	}
	for _, c := range all {
		if has[c.Hash] || slices.ContainsFunc(c.Parents, func(parent chunk.Hash) bool { return has[parent] }) {
			has[c.Hash] = true
			found = append(found, c)
		}
	}
	return found
}

func includes(commits []*history.Commit, c *history.Commit) bool {
	return slices.ContainsFunc(commits, func(other *history.Commit) bool { return other.Hash == c.Hash })
}
