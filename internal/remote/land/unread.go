package land

import (
	"context"
	"errors"
	"fmt"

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

// unreadIn returns why no laptop is up to date with a manifest, or nil.
func unreadIn(v *remote.View) error {
	if len(v.Unread) == 0 {
		return nil
	}
	return fmt.Errorf("the host has saved work that can't be read so far, in %s. Any laptop that has that work or can read it sends it again with its next sync, and a check of the host says more",
		v.Unread[0].File.FileName)
}
