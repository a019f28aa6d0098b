package standby

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/hosts"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
)

// A standby that is down when another is named may have work, and takes more from laptops that have not heard. So the laptop
// that named the other keeps its address, and tries it until it has been told and emptied.

// replacedName is that of its remote.
const replacedName = "old-standby"

// replace retires the laptop's standby unless a declaration names it again. If that fails, it is left to RetireReplaced.
func replace(ctx context.Context, l *laptop.Laptop, d format.Declaration) error {
	n, err := l.Repo.Metadata()
	if err != nil || n.StandbyRemote() == "" || retire(ctx, l, n.StandbyRemote(), d) == nil {
		return err
	}
	return l.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		old := unread(n.Remotes[n.StandbyRemote()])
		old.Standby = false
		old.Replaced = true
		old.Cargo = nil
		n.Remotes[freeName(n, replacedName)] = old
		return nil
	})
}

// RetireReplaced tries each standby that was down when this laptop named another. It returns notes for the user.
func RetireReplaced(ctx context.Context, l *laptop.Laptop) (notes []string) {
	n, err := l.Repo.Metadata()
	if err != nil { // the next command tries again
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(n.Remotes)) {
		if !n.Remotes[name].Replaced {
			continue
		}
		err := retire(ctx, l, name, noteIn(n).Declared)
		if err == nil {
			err = hosts.DiscardRemote(l, name)
		}
		if err != nil {
			notes = append(notes, fmt.Sprintf("the earlier standby may have work that has not come home, so each sync of this laptop tries it, until you remove the remote %s: %v", name, err))
		}
	}
	return notes
}

// retire tells a remote that was the standby of the declaration that names another, and takes home its work.
func retire(ctx context.Context, l *laptop.Laptop, name string, d format.Declaration) error {
	n, err := l.Repo.Metadata()
	if err != nil || isAt(n.Remotes[name], d) {
		return err
	}
	old, end, err := unlessSilent(ctx, func(ctx context.Context, e *ear) (*host, error) { return reachAt(ctx, l, name, nil, e) })
	if err != nil {
		return err
	}
	defer end()
	if err := old.fetch(old.ctx); errors.Is(err, errIsHome) {
		return nil
	} else if err != nil && !errors.Is(err, errWithdrawn) {
		return old.explain(err)
	}
	return old.explain(old.handOver(old.ctx, n.HomeRemote(), d))
}

func (h *host) handOver(ctx context.Context, homeName string, d format.Declaration) error {
	home, err := h.laptop.Dial(ctx, homeName, nil)
	if err == nil {
		err = errors.Join(home.Fetch(ctx), tellHome(ctx, h.Client, d))
	}
	if err != nil {
		return err
	}
	t := &tender{laptop: h.laptop, home: home}
	listed, err := listDeposits(ctx, h.Client)
	if err == nil {
		err = t.take(ctx, h.Client, listed, true)
	}
	if err == nil {
		err = t.carry(ctx)
	}
	if err == nil {
		_, err = ship.Copy(ctx, h.Client, home)
	}
	if err == nil && len(t.notes) > 0 {
		err = errors.New(t.notes[0])
	}
	return err
}
