package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/bucket"
)

// mostFormer bounds the identities that a manifest remembers.
const mostFormer = 64

// Recover gives a new identity to a host that has lost what this laptop saw there: one that was restored from a
// backup, or emptied, or whose log can't be read. Each laptop's next sync then puts back what it has. Recover reports
// whether that was needed, and leaves any other host as it is. It must be the Host's first call.
func (h *Host) Recover(ctx context.Context) (recovered bool, err error) {
	if h.identity == (id{}) {
		return false, fmt.Errorf("this laptop has never seen %s, so it can't tell what that has lost: use one that has synced with it", h.name)
	}
	identity := h.newID()
	for losses := 0; ; losses++ {
		// The stranger has seen nothing, so it takes the host as it now is.
		stranger := newHost(h.repo, h.name, h.bucket, h.options, newMirror())
		v, records, err := stranger.salvage(ctx)
		if err != nil || v.identity == identity || slices.Contains(v.former, identity) {
			return err == nil, err
		}
		if lost, err := h.hasLost(v, records); !lost {
			return false, err
		}
		next, err := stranger.reborn(ctx, v, len(records) > 0, h.mirror.epoch)
		if err != nil {
			return false, err
		}
		next.identity, next.former = identity, formerWith(v.former, v.identity, h.identity)
		if _, err = h.bucket.Swap(ctx, manifestName, v.version, next.encode()); err == nil {
			return true, nil
		}
		if errors.Is(err, bucket.ErrDenied) || losses == 16 {
			return false, fmt.Errorf("%w. It is safe to run the command again", err)
		}
		if err := sleep(ctx, h.backoff(losses, leastPoll, longestIdle)); err != nil {
			return false, err
		}
	}
}

// salvage returns the manifest and all its records, or none if they can't all be read. For a manifest that is itself
// damaged the view has only a version.
func (h *Host) salvage(ctx context.Context) (*view, []*record, error) {
	v, err := h.look(ctx)
	if damaged(err) {
		got, err := h.bucket.Get(ctx, manifestName, bucket.GetOptions{})
		if _, still := decodeManifest(got.Data); err == nil && !damaged(still) {
			return h.salvage(ctx)
		}
		return &view{manifest: &manifest{}, version: got.Version}, nil, err
	}
	if err != nil {
		return nil, nil, err
	}
	var records []*record
	v, err = h.again(ctx, v, func(v *view) (err error) {
		records, err = h.records(ctx, v, 1)
		return err
	})
	if damaged(err) {
		return v, nil, nil
	}
	return v, records, err
}

// hasLost reports whether a host with these records needs recovery before this laptop can go on with it.
func (h *Host) hasLost(v *view, records []*record) (bool, error) {
	ours := v.generation == 0 || v.identity == h.identity || slices.Contains(v.former, h.identity)
	shared := slices.ContainsFunc(records, func(rec *record) bool {
		return slices.ContainsFunc(rec.moves, func(m move) bool { return h.repo.Store.Has(m.head) })
	})
	switch {
	case !ours && !shared:
		return false, fmt.Errorf("%w, which shares no commit with this one", ErrOtherDatabase)
	case !ours || len(records) == 0: // the backup may be from before an earlier recovery
		return true, nil
	case v.identity != h.identity: // it has been recovered already
		return false, nil
	}
	return v.generation < h.newest || h.witness(records) != nil, nil
}

// reborn returns the successor of v but for its identity, with v's log or with a new one.
//
// The host's past may still have deletes on their way, and laptops may be uploading under its epochs. So the floor
// rises over every epoch that can be found: no file from that past is ever named anew.
func (h *Host) reborn(ctx context.Context, v *view, keepLog bool, epoch uint64) (*manifest, error) {
	listing, err := h.bucket.List(ctx, filesFolder)
	if err != nil {
		return nil, err
	}
	epoch = max(epoch, v.epoch)
	for _, f := range listing.Files {
		if name, ok := parseFileName(f.Name); ok && name.epoch < 1<<48 {
			epoch = max(epoch, name.epoch)
		}
	}
	if !keepLog {
		v = &view{manifest: &manifest{}}
	}
	next, err := h.successor(ctx, v, &record{})
	if err != nil {
		return nil, err
	}
	next.epoch, next.floor, next.lander, next.snapshot = epoch+epochLeap, epoch+epochLeap, lander{}, snapshot{}
	return next, nil
}

// epochLeap allows for epochs that left no file behind.
const epochLeap = 1000

func formerWith(former []id, more ...id) []id {
	former = slices.Clone(former)
	for _, i := range more {
		if i != (id{}) && !slices.Contains(former, i) {
			former = append(former, i)
		}
	}
	return former[max(0, len(former)-mostFormer):]
}
