package upkeep

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// Nothing needs a joined file, so cleanup may delete any of them at any time, with no fence.

// A joinedSurvey is the host's joined files, as of a view that was read after they were listed.
type joinedSurvey struct {
	view *remote.View
	// cover are those that readers take, and useless the rest.
	cover, useless []format.Joined
	// lapsed are the pledges whose time is up.
	lapsed []string
}

func surveyJoined(ctx context.Context, client *remote.Client) (s joinedSurvey, err error) {
	listing, err := client.Bucket.List(ctx, format.JoinedFolder)
	if err != nil {
		return s, err
	}
	var files []format.Joined
	for _, f := range listing.Files {
		if j, ok := format.ParseJoined(f); ok {
			files = append(files, j)
		} else if _, ok := format.ParsePledge(f.Name); ok && !format.IsLive(f, listing) {
			s.lapsed = append(s.lapsed, f.Name)
		}
	}
	s.view = client.Current()
	if len(files) > 0 {
		s.view, err = client.ReadManifest(ctx)
	}
	if err != nil {
		return s, err
	}
	s.view, err = client.RetryAfterCleanup(ctx, s.view, func(v *remote.View) (err error) {
		s.cover, err = client.Cover(ctx, v, files, 0)
		return err
	})
	taken := map[format.Joined]bool{}
	for _, j := range s.cover {
		taken[j] = true
	}
	s.useless = slices.DeleteFunc(files, func(j format.Joined) bool { return taken[j] })
	return s, err
}

// tendJoined deletes the joined files that no reader takes and old pledges, and joins what syncs have left out.
func (c *cleaner) tendJoined(ctx context.Context) error {
	s, err := surveyJoined(ctx, c.client)
	if err != nil {
		return err
	}
	names := s.lapsed
	for _, j := range s.useless {
		c.Removed.add(j.Size)
		names = append(names, j.String())
	}
	if err := c.remove(ctx, names); err != nil {
		return err
	}
	claimed, err := c.claim(ctx, s.view)
	if err != nil {
		return err
	}
	v, runs, err := c.client.Joiner.Runs(ctx, remote.Gaps(s.cover, 0, claimed))
	if err != nil || len(runs) == 0 {
		return err
	}
	if c.o.DryRun {
		for _, r := range runs {
			c.Joined += len(format.PacksOf(r.Records))
			c.Written.Files++
		}
		return nil
	}
	return c.client.Joiner.JoinRuns(ctx, v.Identity, runs, func(r remote.Run, j format.Joined) bool {
		c.Joined += len(format.PacksOf(r.Records))
		c.Written.add(j.Size)
		return true
	})
}

// claim takes on the end of the log, if that is due and no laptop is landing, and returns how far the log is claimed.
// It adds up the effort itself, since a manifest of format 1 kept no count.
func (c *cleaner) claim(ctx context.Context, v *remote.View) (claimed uint64, err error) {
	var effort uint64
	v, err = c.client.RetryAfterCleanup(ctx, v, func(v *remote.View) error {
		records, err := c.client.Records(ctx, v, v.Joining.Claimed+1)
		effort = remote.Run{Records: records}.Effort()
		return err
	})
	if err != nil || !c.client.Joiner.IsJoinDue(effort) || v.HasLander() {
		return v.Joining.Claimed, err
	}
	if c.o.DryRun {
		return v.Generation, nil
	}
	_, err = c.client.Amend(ctx, func(now *remote.View, _ history.Refs) (*format.Manifest, error) {
		claimed = v.Joining.Claimed
		if now.Joining.Claimed != claimed { // another laptop has taken it on
			return nil, nil
		}
		next, err := c.client.Successor(ctx, now, &format.Record{})
		if err != nil {
			return nil, err
		}
		claimed = next.Generation
		remote.TakeOn(next, now.Now())
		return next, nil
	})
	return claimed, err
}
