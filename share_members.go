package tabletrail

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
	"tabletrail/internal/storage/chunk"
)

// isAboutMembers reports whether a commit is one of those that change the members and nothing else.
func isAboutMembers(c *history.Commit) bool {
	return members.IsJoining(c) || len(c.Fields.Tagged(history.TagMembers)) > 0
}

// ShareMembers lands this copy's changes to the members on the survey's home, so that they count at once. It sends no
// other work, and uncommitted changes stay as they are. It reports whether all such changes have landed. If not, they
// go with the next Sync.
func (db *DB) ShareMembers(ctx context.Context) (shared bool, err error) {
	if _, err := db.landMembersApart(ctx); err != nil {
		return false, err
	}
	w, err := db.repo.View()
	if err != nil {
		return false, err
	}
	home := w.Metadata.HomeRemote()
	who, err := db.sign(w)
	if err != nil {
		return false, err
	}
	self := w.Metadata.Self(who.Author)
	isOwnChange := func(c *history.Commit) bool { return isAboutMembers(c) && self.Is(c.Author) } // others' may be lost, or from a stick
	unsaved, _, err := inspect.Unsaved(w, repo.Survey)
	if err != nil || !slices.ContainsFunc(unsaved, isOwnChange) {
		return err == nil, err
	}
	if slices.ContainsFunc(unsaved, func(c *history.Commit) bool { return !isAboutMembers(c) }) {
		return false, nil
	}
	report, err := db.Sync(ctx, SyncOptions{Remote: home, KeepEdits: true})
	if errors.Is(err, ErrFilesUnsent) { // the members are rows
		err = nil
	}
	return err == nil && report.Home && (report.RowsOutcome == Landed || report.RowsOutcome == NothingToSave), err
}

// membersSent is what a sync has done about the members, ahead of its other work.
type membersSent struct {
	mayHaveLanded bool
}

func (db *DB) sendMembersFirst(ctx context.Context, w *repo.Work, remoteName string) (sent membersSent) {
	if remoteName == w.Metadata.HomeRemote() {
		sent.mayHaveLanded, _ = db.landMembersApart(ctx) // or else they go with the rest
	}
	return sent
}

// explain words the failure of the rest of the sync, which can't say that nothing was saved if the members were.
func (sent membersSent) explain(err error) error {
	if !sent.mayHaveLanded || errors.Is(err, ErrUnknownOutcome) {
		return err
	}
	return fmt.Errorf("%w: the changes to the members were sent, and the rest was not: %s", ErrUnknownOutcome, err.Error())
}

// commitMembers commits a change to the members. Other work that main lacks may have to wait for review, and a
// revocation must not wait with it. So the commit is made beside such work, and merged into it.
func (db *DB) commitMembers(ctx context.Context, w *repo.Work, who repo.Authorship, message string, rows []members.Row) error {
	put := func(data table.Snapshot) (table.Snapshot, error) { return members.Put(ctx, data, rows...) }
	field := history.Field{Tag: history.TagMembers}
	base, err := db.baseForMembers(ctx, w, who.Author)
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

// baseForMembers returns the newest commit of the branch that has no work which main lacks, or the head if the author
// could not change the members there.
func (db *DB) baseForMembers(ctx context.Context, w *repo.Work, author string) (*history.Commit, error) {
	shared, err := w.RemoteHead(repo.Survey, repo.MainBranch)
	if shared == nil {
		return w.Head, err
	}
	base, err := db.membersApart(w, shared)
	if base == nil && err == nil {
		base, err = w.Repo.Graph.Ancestry(shared).FirstBase(w.Head)
	}
	if base == nil {
		return w.Head, err
	}
	inForce, err := rules.At(ctx, w.Repo.Graph, base, base)
	if err != nil || !inForce.NamesProved || db.requireCuratorUnder(inForce, "", author) != nil {
		return w.Head, err
	}
	return base, nil
}

// membersApart returns the last of this laptop's changes to the members that shared lacks, and that bring no other work
// along. It returns nil if there is none.
func (db *DB) membersApart(w *repo.Work, shared *history.Commit) (last *history.Commit, err error) {
	missing, err := w.Repo.Graph.Ancestry(shared).Missing(w.Head)
	if err != nil {
		return nil, err
	}
	bringsWork := map[chunk.Hash]bool{}
	for _, c := range missing {
		if len(c.Fields.Tagged(history.TagMembers)) == 0 || len(c.Parents) != 1 || bringsWork[c.Parents[0]] {
			bringsWork[c.Hash] = true
			continue
		}
		key, err := db.repo.OwnKey()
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

// membersToLand returns the commit that landMembersApart has to land, or nil. One that is the head goes with a sync.
func (db *DB) membersToLand(w *repo.Work) (apart, shared *history.Commit, err error) {
	if w.Branch != repo.MainBranch || w.Data.Catalog.Table(table.KeysTable) == nil {
		return nil, nil, nil
	}
	if shared, err = w.RemoteHead(w.Metadata.HomeRemote(), repo.MainBranch); shared == nil {
		return nil, nil, err
	}
	if apart, err = db.membersApart(w, shared); apart == nil || apart.Hash == w.Head.Hash {
		return nil, nil, err
	}
	return apart, shared, nil
}

// landMembersApart pushes the changes to the members that were committed beside other work. Those that clash with
// another curator's, or that a rule would hold, are left to go with that work. It reports whether the host may have changed.
func (db *DB) landMembersApart(ctx context.Context) (sent bool, err error) {
	w, err := db.repo.View()
	if err != nil {
		return false, err
	}
	home := w.Metadata.HomeRemote()
	if apart, _, err := db.membersToLand(w); apart == nil || w.Metadata.Remotes[home].Role == repo.Carrier {
		return false, err
	}
	for range rejectTries {
		if sent, err = db.pushMembersApart(ctx, home); !errors.Is(err, ErrNotFastForward) {
			break
		}
	}
	return sent, err
}

func (db *DB) pushMembersApart(ctx context.Context, home string) (sent bool, err error) {
	if _, err := db.fetch(ctx, home); err != nil {
		return false, err
	}
	w, err := db.repo.View()
	if err != nil {
		return false, err
	}
	apart, shared, err := db.membersToLand(w)
	if apart == nil || w.Metadata.Remotes[home].Role == repo.Carrier { // the fetch may have told of a move
		return false, err
	}
	who, err := db.sign(w)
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
	err = db.onRemote(ctx, home, func(client *remote.Client) (err error) {
		sent, err = client.Push(ctx, repo.MainBranch, tip)
		return err
	})
	return sent || errors.Is(err, ErrUnknownOutcome), err
}

// carriedDoubts returns a note if a carrier has brought work for which the branch would wait whole at home.
func (s *State) carriedDoubts(ctx context.Context) []string {
	shared, _ := s.work.RemoteHead(repo.Survey, s.work.Branch) // it only chooses a note
	if shared == nil || s.work.Data.Catalog.Table(table.KeysTable) == nil {
		return nil
	}
	breaches, _ := s.work.Breaches(ctx, shared, s.work.Head)
	for _, b := range breaches {
		if b.Rule == rules.Names {
			return []string{"this laptop now " + b.Reason + ". What it syncs with the survey's home will wait until a curator has looked at that"}
		}
	}
	return nil
}
