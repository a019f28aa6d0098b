package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// An old survey is a cache that `lab age make` has written. It has no photos and no members.

// markerDelay is what each delete marker adds to a listing. It was measured on MinIO, where 100,000 took 1.8 s.
const markerDelay = 18 * time.Microsecond

// recordsInFolder is after how many records the inbox moves to a new folder.
const recordsInFolder = 256

// plainCache is that of the survey without photos and members.
func (r *run) plainCache() cache {
	spec := r.Survey
	spec.Photos = false
	return cache(filepath.Join(filepath.Dir(string(r.cache())), spec.String()))
}

// absent is the laptop of an old survey that has been away for months.
func (c cache) absent() string { return filepath.Join(string(c), "absent") }

// isOld reports whether the run starts from an old survey.
func (r *run) isOld() bool { return exists(r.plainCache().absent()) }

// adaptOld makes the run's cache from the old survey. Its office adds the table for photos, and admits the members.
func (r *run) adaptOld(ctx context.Context) error {
	if r.Encrypted {
		return errors.New("an old survey has only a plain host")
	}
	r.logf("adapting %s", r.plainCache())
	s, err := r.newSite(ctx)
	if err != nil {
		return err
	}
	defer s.close(ctx)
	if err := s.upload(ctx, r.plainCache().bucket()); err != nil {
		return err
	}
	office := r.laptop(s, r.scratch, "office")
	defer func() { _ = os.RemoveAll(office.Dir) }() // the rest of the run needs the room
	err = office.Clone(ctx, s.url, r.plainCache().clone())
	if err == nil && r.Survey.Photos {
		err = office.Exec(ctx, survey.PhotosSchema)
	}
	if err == nil && r.NamesProved {
		err = r.proveNames(ctx, office)
	}
	if err == nil {
		err = office.Do(ctx, "sync", "-m", "Prepare for the run")
	}
	if err != nil {
		return err
	}
	return r.cacheFirstDay(ctx, s, office)
}

// returns reports whether the backlog at a position of the plan is the returner's. It has no photos.
func (sc Scenario) returns(position int) bool { return sc.Returner && position == sc.Shape.Earlier+1 }

// copyAbsent makes the returner. A clone would bring it up to date.
func (c crew) copyAbsent(ctx context.Context, laptop *proc.Laptop) error {
	if err := os.CopyFS(laptop.Dir, os.DirFS(c.plainCache().absent())); err != nil {
		return err
	}
	return laptop.Do(ctx, "remote", "set", "origin", c.site.url)
}

// leaveMarkers deletes a ticket for each of the log's first records, as that many syncs in storms would have.
func (c crew) leaveMarkers(ctx context.Context) error {
	if c.Markers == 0 {
		return nil
	}
	c.logf("leaving %d delete markers", c.Markers)
	tickets := make([]string, c.Markers)
	for i := range tickets {
		tickets[i] = fmt.Sprintf("inbox/%d/deleted-%d", i/recordsInFolder, i)
	}
	return forEach(ctx, tickets, c.site.files.Delete)
}
