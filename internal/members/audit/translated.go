package audit

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/storage/tree"
)

// An exchange answers for what it translates. In the whole survey it has applied the rules to a region's work, and has put
// back what must wait. In a region its images have the whole's tables, whatever the work beneath them did.

// hearLifted passes the lifted commits that an exchange has both signed and merged. Their wishes count only if their authors'
// keys have passed too.
func (h *hearing) hearLifted(gate *members.Gate, inForce rules.Rules) error {
	merged := h.under(func(c *history.Commit) bool {
		return c.LandedAtHome() && !c.IsTranslated() && h.doubts[c.Hash] == "" && inForce.Trusts(c.Author)
	})
	for _, c := range h.Commits {
		if h.doubts[c.Hash] == "" || !c.IsLifted() {
			continue
		}
		relays, errRelays := gate.Relays(c)
		sound, err := gate.IsSound(c)
		if errRelays != nil || err != nil {
			return errors.Join(errRelays, err)
		}
		if sound || len(relays) > 0 && merged[c.Hash] != nil {
			delete(h.doubts, c.Hash)
		}
	}
	return nil
}

// heedImages takes the rules and the members of each image for a curator's wishes, in place of those of the work beneath it.
// That ends the warnings about such work.
func (h *hearing) heedImages(ctx context.Context, gate *members.Gate) error {
	judged, err := rules.Judged(gate, h.Commits)
	for _, c := range h.Commits {
		if !judged[c.Hash] || h.heeded[c.Hash] || err != nil {
			continue
		}
		h.heeded[c.Hash] = true
		var isImage bool
		if isImage, err = gate.IsImage(c); isImage {
			err = errors.Join(h.wishAsIn(ctx, c), h.settle(c))
		}
	}
	return err
}

// wishAsIn notes the rows in which an image differs from main before the move, and binds those in which it does from a parent.
func (h *hearing) wishAsIn(ctx context.Context, image *history.Commit) error {
	wished, errWished := h.charter.At(ctx, image)
	parents, err := h.graph.LoadAll(image.Parents)
	if err := errors.Join(errWished, err); err != nil {
		return err
	}
	wish := func(before rules.CharterRows, binding bool) (err error) {
		for i := 0; i < len(before) && err == nil; i++ {
			err = h.wishes.addEdits(i, tree.Diff(before[i], wished[i]), binding)
		}
		return err
	}
	for _, parent := range parents {
		before, err := h.charter.At(ctx, parent)
		if err == nil {
			err = wish(before, true)
		}
		if err != nil {
			return err
		}
	}
	return wish(h.rows, false)
}

// pastRelayers returns those of work that has landed: the curators now, and those of the version that it was made on.
func pastRelayers(ctx context.Context, g *history.Graph, now rules.Rules) members.Relayers {
	return func(c *history.Commit, address string, key signature.Key) (bool, error) {
		may, err := now.MayRelay(address, key, nil)
		if may || err != nil {
			return may, err
		}
		if c.IsLifted() {
			if c, err = g.Load(c.Lifting().Basis); err != nil {
				return false, err
			}
		}
		then, err := rules.Alone(ctx, g, c)
		if err != nil {
			return false, err
		}
		then.Members = now.Members
		return then.MayRelay(address, key, nil)
	}
}
