package roster

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// IsAboutMembers reports whether a commit is one of those that change the members and nothing else.
func IsAboutMembers(c *history.Commit) bool {
	return members.IsJoining(c) || len(c.Fields.Tagged(history.TagMembers)) > 0
}

// CommitMembers commits a change to the members, with new keys for the groups of readers in which it revokes anybody.
func CommitMembers(ctx context.Context, l *laptop.Laptop, w *repo.Work, who repo.Authorship, message string, rows []members.Row) error {
	renewed, err := renewedKeys(ctx, w, rows)
	if err != nil {
		return err
	}
	put := func(data table.Snapshot) (table.Snapshot, error) {
		data, err := members.Put(ctx, data, rows...)
		if err != nil {
			return data, err
		}
		return renewed.Apply(ctx, data)
	}
	return CommitFirst(ctx, l, w, who, message, put, rows...)
}

// CommitFirst commits a change to the members or the readers, which puts these rows if any. Other work that main lacks may have to
// wait for review, and a revocation must not wait with it. So the commit is made beside such work, and merged into it.
func CommitFirst(ctx context.Context, l *laptop.Laptop, w *repo.Work, who repo.Authorship, message string,
	put func(table.Snapshot) (table.Snapshot, error), rows ...members.Row) error {
	field := history.Field{Tag: history.TagMembers}
	base, err := BaseForMembers(ctx, l, w, who.Author)
	if err != nil {
		return err
	}
	follows, err := grantsAfterRevocation(ctx, w, base, rows)
	if err != nil {
		return err
	}
	if follows || base.Hash == w.Head.Hash {
		return w.CommitApart(ctx, who, message, put, field)
	}
	return w.CommitBeside(ctx, base, who, message, put, field)
}

// grantsAfterRevocation reports whether some rows let in a person who has been revoked since base. Their commit must then
// follow that revocation, or it would be taken for one that had not heard of it.
func grantsAfterRevocation(ctx context.Context, w *repo.Work, base *history.Commit, rows []members.Row) (bool, error) {
	for _, row := range rows {
		if !grants(row) || base.Hash == w.Head.Hash {
			continue
		}
		atBase, err := rules.At(ctx, w.Repo.Graph, base, base)
		if err != nil {
			return false, err
		}
		was, err := atBase.Members.Person(row.Address)
		if err != nil {
			return false, err
		}
		person, err := members.RosterOf(w.Data).Person(row.Address)
		if err != nil {
			return false, err
		}
		for _, now := range person {
			if old, _ := was.Row(now.Key); now.Revoked && !old.Revoked {
				return true, nil
			}
		}
	}
	return false, nil
}

// BaseForMembers returns the newest commit of the branch that has no work which main lacks, or the head if the author
// could not change the members there.
func BaseForMembers(ctx context.Context, l *laptop.Laptop, w *repo.Work, author string) (*history.Commit, error) {
	shared, err := w.RemoteHead(repo.Survey, repo.MainBranch)
	if shared == nil {
		return w.Head, err
	}
	base, err := membersApart(l, w, shared, w.Head)
	if base == nil && err == nil {
		base, err = w.Repo.Graph.Ancestry(shared).FirstBase(w.Head)
	}
	if base == nil {
		return w.Head, err
	}
	inForce, err := rules.At(ctx, w.Repo.Graph, base, base)
	if err != nil || !inForce.NamesProved || gate.RequireCuratorUnder(l, inForce, "", author) != nil {
		return w.Head, err
	}
	return base, nil
}

// membersApart returns the last of this laptop's changes to the members that head has and shared lacks, and that bring no
// other work along. It returns nil if there is none.
func membersApart(l *laptop.Laptop, w *repo.Work, shared, head *history.Commit) (last *history.Commit, err error) {
	missing, err := w.Repo.Graph.Ancestry(shared).Missing(head)
	if err != nil {
		return nil, err
	}
	bringsWork := map[chunk.Hash]bool{}
	for _, c := range missing {
		if len(c.Fields.Tagged(history.TagMembers)) == 0 || len(c.Parents) != 1 || bringsWork[c.Parents[0]] {
			bringsWork[c.Hash] = true
			continue
		}
		key, err := l.Repo.OwnKey()
		if err != nil {
			return nil, err
		}
		proof, err := members.NewProver(w.Repo.Graph).By(c, key)
		if err != nil {
			return nil, err
		}
		if bringsWork[c.Hash] = proof.Key == ""; !bringsWork[c.Hash] {
			last = c
		}
	}
	return last, nil
}

// membersToLand returns the commit of main that LandMembersApart has to land, or nil, whichever branch is the current one.
// On main, one that is the head goes with a sync.
func membersToLand(l *laptop.Laptop, w *repo.Work) (apart, shared *history.Commit, err error) {
	if w.Branches[repo.MainBranch].IsZero() {
		return nil, nil, nil
	}
	main, err := w.Repo.Graph.Load(w.Branches[repo.MainBranch])
	if err != nil {
		return nil, nil, err
	}
	if catalog, err := w.Repo.Graph.Catalog(main); err != nil || catalog.Table(table.KeysTable) == nil {
		return nil, nil, err
	}
	if shared, err = w.RemoteHead(w.Metadata.LatestHome(), repo.MainBranch); shared == nil {
		return nil, nil, err
	}
	if apart, err = membersApart(l, w, shared, main); apart == nil || apart.Hash == main.Hash && w.Branch == repo.MainBranch {
		return nil, nil, err
	}
	return apart, shared, nil
}

// LandMembersApart pushes the changes to the members that were committed beside other work. Those that clash with
// another curator's, or that a rule would hold, are left to go with that work. It reports whether the host may have changed.
func LandMembersApart(ctx context.Context, l *laptop.Laptop) (sent bool, err error) {
	w, err := l.Repo.View()
	if err != nil {
		return false, err
	}
	home := w.Metadata.HomeRemote()
	if apart, _, err := membersToLand(l, w); apart == nil || w.Metadata.Remotes[home].Role == repo.Carrier {
		return false, err
	}
	for range laptop.PushTries {
		if sent, err = pushMembersApart(ctx, l, home); !errors.Is(err, remote.ErrNotFastForward) {
			break
		}
	}
	return sent, err
}

func pushMembersApart(ctx context.Context, l *laptop.Laptop, home string) (sent bool, err error) {
	if _, err := l.Fetch(ctx, home); err != nil {
		return false, err
	}
	w, err := l.Repo.View()
	if err != nil {
		return false, err
	}
	apart, shared, err := membersToLand(l, w)
	if apart == nil || w.Metadata.Remotes[home].Role == repo.Carrier { // the fetch may have told of a move
		return false, err
	}
	who, err := l.Sign(w)
	if err != nil {
		return false, err
	}
	tip, err := w.MergeElsewhere(ctx, shared, apart, who)
	if tip == nil {
		return false, err
	}
	if breaches, err := w.Breaches(ctx, shared, tip); len(breaches) > 0 || err != nil {
		return false, err
	}
	err = l.OnRemote(ctx, home, func(client *remote.Client) (err error) {
		sent, err = client.Push(ctx, repo.MainBranch, tip)
		return err
	})
	return sent || errors.Is(err, remote.ErrUnknown), err
}
