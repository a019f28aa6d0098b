package regions

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/regions/border"
)

// A lander's merge that changes only shared rows in a region gets no image, or a busy shared table would give every region a
// commit for each round. The next image of such a merge brings all those changes. Any other commit must show only what its
// author did, so they first go into an image of its parent. So they do for the head, unless the region may wait.
//
// When they go down thus depends on the exchange, and two may write different images. Each pushes only onto the images that
// it has seen: see push.

// exact returns an image with all of a commit's shared rows. With always set, that is the commit's own even if it changes none.
func (l *lowerer) exact(ctx context.Context, c *history.Commit, always bool) (*history.Commit, error) {
	image, err := l.image(ctx, c.Hash)
	if image == nil || image.LoweredFrom() == c.Hash || image.LoweredFrom().IsZero() || image.Catalog != c.Catalog {
		return image, err
	}
	router, errRouter := border.RouterAt(ctx, l.whole, c)
	part, errPart := l.local.Snapshot(ctx, image)
	if err := errors.Join(errRouter, errPart); router == nil || err != nil {
		return image, err
	}
	if m, err := border.MapOf(part); m == nil || m.String() != router.String() {
		return image, err
	}
	d := history.Draft{Parents: []*history.Commit{image}, Author: c.Author, Time: c.Time, Message: exchangeMessage, Derived: true, From: l.whole}
	if d.Data, err = l.parts.withShared(ctx, router.Map, part, image, c); err != nil || d.Data.Hash() == image.Snapshot && !always {
		return image, err
	}
	if d.Fields, err = l.withHiddenAdditions(ctx, image, c, d); err != nil {
		return nil, err
	}
	d.Fields = d.Fields.With(history.LoweredField(c.Hash))
	if image, err = l.local.Write(ctx, d); err == nil {
		l.images[c.Hash] = image
	}
	return image, err
}

// exactFamily returns a commit's family anew, once each parent that is not the region's work has an exact image.
func (l *lowerer) exactFamily(ctx context.Context, c *history.Commit, f family) (family, error) {
	for _, ground := range f.grounds {
		if _, err := l.exact(ctx, ground, false); err != nil {
			return f, err
		}
	}
	exact, err := l.familyOf(ctx, c)
	exact.isOwn = f.isOwn
	exact.beneath = f.beneath
	return exact, err
}
