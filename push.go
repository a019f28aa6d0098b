package tabletrail

import (
	"cmp"
	"context"
	"fmt"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// A PushResult is what a push did.
type PushResult struct {
	Remote string `json:"remote"`
	// Branch is the name of the branch or tag, and Commit its hash.
	Branch string `json:"branch"`
	Commit string `json:"commit"`
	// Moved is false if the host had the commit there already.
	Moved bool `json:"moved"`
	// FilesSent counts the files of FILE cells that followed the commits.
	FilesSent int `json:"files_sent,omitempty"`
}

// Push saves a branch or a tag on a remote, without merging; an empty name stands for the current branch. The error
// may wrap ErrNotFastForward, ErrNotCurator, ErrUnknownOutcome, ErrUnreachable or ErrFilesUnsent.
func (db *DB) Push(ctx context.Context, remoteName, name string) (PushResult, error) {
	if err := db.prepareToSend(ctx); err != nil {
		return PushResult{}, err
	}
	w, err := db.repo.View()
	if err != nil {
		return PushResult{}, err
	}
	result := PushResult{Remote: cmp.Or(remoteName, Origin), Branch: cmp.Or(name, w.Branch)}
	err = db.onRemote(ctx, result.Remote, func(client *remote.Client) error {
		tip, isTag, err := tipOf(w, result.Branch)
		if err != nil {
			return err
		}
		push := client.Push
		if isTag {
			push = client.PushTag
		}
		client.Admit = db.admit
		result.Commit = tip.Hash.String()
		if result.Moved, err = push(ctx, result.Branch, tip); err == nil {
			result.FilesSent, err = pushFiles(ctx, client, tip.Hash)
		}
		if err == nil && result.Moved && result.Branch == repo.MainBranch && !client.AtHome() {
			_ = client.TellOfHome(ctx) // the push is done, and the next sync there tells it too
		}
		return err
	})
	return result, err
}

// tipOf returns the commit of the branch with a name, or else of the tag.
func tipOf(w *repo.Work, name string) (tip *history.Commit, isTag bool, err error) {
	head := w.Branches[name]
	isTag = head.IsZero()
	if isTag {
		tags, err := w.AllTags()
		if err != nil {
			return nil, false, err
		}
		head = cmp.Or(w.Tags[name], tags[name])
	}
	if head.IsZero() {
		return nil, false, fmt.Errorf("there is no branch or tag %s", name)
	}
	tip, err = w.Repo.Graph.Load(head)
	return tip, isTag, err
}

// DeleteRemoteBranch deletes a branch from a host, where its commits stay readable. It reports whether the branch was there.
func (db *DB) DeleteRemoteBranch(ctx context.Context, remoteName, branch string) (deleted bool, err error) {
	err = db.onRemote(ctx, remoteName, func(client *remote.Client) (err error) {
		client.Admit = db.admit
		deleted, err = client.Delete(ctx, branch)
		return err
	})
	return deleted, err
}
