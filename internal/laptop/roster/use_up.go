package roster

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/laptop"
	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

// UseUpInvitation lists on the survey's home a laptop that has joined and has no work yet, so that its invitation admits no other.
// The row goes through the queue, since a whole training course may join at once. If that fails, as with a key that can
// only read, the branch is left with nothing to send.
func UseUpInvitation(ctx context.Context, l *laptop.Laptop) error {
	before, err := l.Repo.View()
	if err != nil || before.Branch != repo.MainBranch {
		return err
	}
	who, err := l.Sign(before)
	if err != nil {
		return err
	}
	if row, due, err := before.JoiningRow(ctx, who.Author); !due || row.Kind != members.Joined {
		return err
	}
	home := before.Metadata.HomeRemote()
	if _, err := l.Fetch(ctx, home); err != nil {
		return err
	}
	if isOld, err := isOutdated(ctx, l, home); isOld || err != nil {
		return err
	}
	joined, err := joinOnHome(ctx, l, who, home)
	if joined == nil {
		return err
	}
	var landed bool
	err = l.OnRemote(ctx, home, func(client *remote.Client) (err error) {
		landed, err = land.Submit(ctx, client, who, joined)
		return err
	})
	if !landed {
		return err
	}
	return l.Repo.Edit(ctx, func(w *repo.Work) error {
		if w.Branch != repo.MainBranch || w.Head.Hash != joined.FirstParent() || w.Dirty() || !w.Merge.IsZero() {
			return nil // a sync brings the row
		}
		return w.MoveTo(ctx, joined)
	})
}

// joinOnHome returns a commit that lists the laptop on the home's main, or nil if the row must go with the branch's own work.
func joinOnHome(ctx context.Context, l *laptop.Laptop, who repo.Authorship, home string) (*history.Commit, error) {
	w, err := l.Repo.View()
	if err != nil || w.Metadata.Remotes[home].Role == repo.Carrier {
		return nil, err
	}
	shared, err := w.RemoteHead(home, repo.MainBranch)
	if shared == nil {
		return nil, err
	}
	if isIdle, err := w.Repo.Graph.IsAncestor(w.Head, shared); !isIdle {
		return nil, err
	}
	side, err := w.Elsewhere(ctx, shared)
	if err == nil {
		err = side.Join(ctx, who)
	}
	if err != nil || side.Head.Hash == shared.Hash {
		return nil, err
	}
	if breaches, err := w.Breaches(ctx, shared, side.Head); len(breaches) > 0 || err != nil {
		return nil, err
	}
	return side.Head, nil
}

// isOutdated reports whether a host has an earlier release's format. Only a sync may convert it, since that shuts older laptops out.
func isOutdated(ctx context.Context, l *laptop.Laptop, name string) (isOld bool, err error) {
	err = l.OnRemote(ctx, name, func(client *remote.Client) error {
		v, err := client.ReadManifest(ctx)
		isOld = err == nil && v.Outdated
		return err
	})
	return isOld, err
}
