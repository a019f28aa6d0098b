package land

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land/merging"
)

// An entry that a lander can't read may be sound, since the fault may lie with that laptop or its link. So it stays
// in the manifest, and the first sync that can read it sends it again.

// readUnread has putBack send the entries that were set aside, as far as this laptop can read them.
func (s *syncer) readUnread(ctx context.Context) error {
	v := s.client.Current()
	if len(v.Unread) == 0 {
		return nil
	}
	refs, err := s.client.CatchUp(ctx, v)
	if err != nil {
		return err
	}
	return s.client.ReadEntries(ctx, v.Unread, func(e format.Entry, work remote.Work, err error) error {
		if err == nil {
			err = merging.CheckWork(s.client, refs, work)
		}
		if err == nil {
			s.client.Mirror.LoseEntry(e.Request, work.Branch, work.Tip.Hash, work.Judged)
		}
		if errors.Is(err, remote.ErrBadEntry) {
			return nil
		}
		return err
	})
}

// isWholeOnHost reports whether an entry that was set aside can be downloaded, so that any later sync will send it again.
func (s *syncer) isWholeOnHost(ctx context.Context, request format.ID) bool {
	unread := s.client.Current().Unread
	at := slices.IndexFunc(unread, func(e format.Entry) bool { return e.Request == request })
	if at < 0 {
		return false
	}
	packs, err := s.client.PacksOf(ctx, unread[at])
	for i := 0; i < len(packs) && err == nil; i++ {
		_, err = s.client.Download(ctx, packs[i])
	}
	return err == nil
}

// unreadIn returns why no laptop is up to date with a manifest, or nil.
func unreadIn(v *remote.View) error {
	if len(v.Unread) == 0 {
		return nil
	}
	return fmt.Errorf("the host has saved work that can't be read so far, in %s. Any laptop that has that work or can read it sends it again with its next sync, and a check of the host says more",
		v.Unread[0].File.FileName)
}
