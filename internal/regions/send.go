package regions

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// errClashes means that a region has work which the whole has yet to take up, and that its part can't be merged with that.
var errClashes = errors.New("it has work that the whole survey lacks, and that clashes with the whole survey's")

// A delivery says how a region's part has fared.
type delivery struct {
	// arrived says that the region's main has it, and moved that this took a swap.
	arrived, moved bool
	// metNewWork says that the region had gained work during the round.
	metNewWork bool
}

// send moves the region's main to an image, merged with whatever the region has besides. If those clash, it sends nothing.
// The next round takes the region's work up first and the whole judges it, so the whole's values never wait in a region.
func (r *region) send(ctx context.Context, image *history.Commit) (d delivery, err error) {
	if d.arrived, err = r.graph().IsAncestor(image, r.head); d.arrived || err != nil {
		return d, err
	}
	if r.client == nil {
		r.client, err = r.laptop.Dial(ctx, repo.Origin, nil)
	}
	if err == nil {
		err = r.push(ctx, r.client, image, &d)
	}
	if remote.IsLoss(err) {
		_ = r.client.NoteLoss() // the next sync finds it again
	}
	if errors.Is(err, errClashes) && (d.metNewWork || r.leftWork) {
		return d, nil
	}
	return d, err
}

// push tries again whenever the region has gained work. If it always has, the next round goes on.
func (r *region) push(ctx context.Context, client *remote.Client, image *history.Commit, d *delivery) error {
	for range laptop.PushTries {
		tip, err := r.mergedWith(ctx, image)
		if err == nil {
			d.moved, err = client.Push(ctx, repo.MainBranch, tip)
		}
		if d.arrived = err == nil; d.arrived {
			return r.read(client.Mirror.Refs)
		}
		if !errors.Is(err, remote.ErrNotFastForward) {
			return err
		}
		d.metNewWork = true
		if err = client.Fetch(ctx); err == nil {
			err = r.read(client.Mirror.Refs)
		}
		var images []*history.Commit
		ahead := r.images
		if err == nil {
			images, err = ahead.next(r.graph(), history.Refs{repo.MainBranch: r.head.Hash})
		}
		if err != nil || len(images) > 0 { // another exchange's may have the same additions in other commits
			return err
		}
	}
	return nil
}

// mergedWith returns the commit that has both the region's head and an image.
func (r *region) mergedWith(ctx context.Context, image *history.Commit) (*history.Commit, error) {
	g := r.graph()
	if follows, err := g.IsAncestor(r.head, image); follows || err != nil {
		return image, err
	}
	if has, err := g.IsAncestor(image, r.head); has || err != nil {
		return r.head, err
	}
	who, errWho := r.laptop.Sign(nil)
	m, err := merge.Start(ctx, g, r.head)
	if err := errors.Join(errWho, err); err != nil {
		return nil, err
	}
	if clashes, err := m.TryAdd(ctx, image); err != nil {
		return nil, err
	} else if clashes > 0 {
		return nil, errClashes
	}
	fields := history.Fields{history.LandedField(false)}
	return m.Commit(ctx, history.Draft{Fields: fields, Author: who.Author, Time: who.Time, Message: "Merge the whole survey's work into main"})
}
