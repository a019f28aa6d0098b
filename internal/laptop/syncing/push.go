package syncing

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/data/history"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/attached"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/laptop/readers"
	"tabletrail/internal/laptop/standby"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

// A PushResult is what a push did.
type PushResult struct {
	Remote    string
	Branch    string
	Commit    string
	Moved     bool
	FilesSent int
}

// Push saves a branch or a tag on a remote, without merging; an empty name stands for the current branch.
func Push(ctx context.Context, l *laptop.Laptop, remoteName, name string) (PushResult, error) {
	defer l.Repo.KeepSpareRoom()
	result, err := tryPush(ctx, l, remoteName, name)
	if !result.Moved && disk.IsFull(err) && l.Repo.FreeSpareRoom() {
		result, err = tryPush(ctx, l, remoteName, name)
	}
	if !result.Moved && !errors.Is(err, attached.ErrFilesUnsent) {
		err = membersSent{}.beforeSaving(err)
	}
	return result, err
}

func tryPush(ctx context.Context, l *laptop.Laptop, remoteName, name string) (PushResult, error) {
	if err := prepareToSend(ctx, l); err != nil {
		return PushResult{}, err
	}
	w, err := l.Repo.View()
	if err != nil {
		return PushResult{}, err
	}
	result := PushResult{Remote: cmp.Or(remoteName, l.UsualRemote()), Branch: cmp.Or(name, w.Branch)}
	err = l.OnRemote(ctx, result.Remote, func(client *remote.Client) error {
		tip, isTag, err := tipToPush(ctx, w, result.Remote, result.Branch)
		if err == nil {
			err = requireNoLatePush(ctx, l, client, tip)
		}
		if err != nil {
			return err
		}
		push := client.Push
		if isTag {
			push = client.PushTag
		}
		gate.Guard(l, client)
		result.Commit = tip.Hash.String()
		if result.Moved, err = push(ctx, result.Branch, tip); err == nil && !result.Moved {
			err = admitAsSaved(ctx, client)
		}
		if err == nil {
			result.FilesSent, err = pushFiles(ctx, l, client, tip.Hash)
		}
		if err == nil && result.Moved {
			followPush(ctx, client, result.Branch)
		}
		return err
	})
	if err == nil && result.Remote == w.Metadata.HomeRemote() {
		_ = l.RenewHostKey(ctx) // the push is done, and the next sync does this first
		standby.Tell(ctx, l)
	}
	return result, err
}

// admitAsSaved is for a push that has moved nothing. The host must still be one on which work counts as saved.
func admitAsSaved(ctx context.Context, client *remote.Client) error {
	if err := client.AdmitFiles(ctx); err != nil {
		return err
	}
	return client.RequireFiles(ctx)
}

// followPush tells a host what it should know once a branch has moved.
func followPush(ctx context.Context, client *remote.Client, branch string) {
	if len(client.Mirror.Lost) == 0 {
		_ = client.RestateLandings(ctx) // in case the swap was late; the next sync tries again
	}
	if branch == repo.MainBranch && !client.AtHome() {
		_ = client.TellOfHome(ctx) // the push is done, and the next sync there tells it too
	}
	land.HelpLosers(ctx, client)
}

// tipToPush is tipOf, but refuses a commit whose private cells would go without their key.
func tipToPush(ctx context.Context, w *repo.Work, remoteName, name string) (tip *history.Commit, isTag bool, err error) {
	if tip, isTag, err = tipOf(w, name); err == nil && name != repo.MainBranch {
		err = readers.RequireKeysSent(ctx, w, tip, remoteName)
	}
	return tip, isTag, err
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

// DeleteRemoteBranch deletes a branch from a host, where its commits stay readable.
func DeleteRemoteBranch(ctx context.Context, l *laptop.Laptop, remoteName, branch string) (deleted bool, err error) {
	err = l.OnRemote(ctx, remoteName, func(client *remote.Client) (err error) {
		gate.Guard(l, client)
		deleted, err = client.Delete(ctx, branch)
		return err
	})
	return deleted, err
}
