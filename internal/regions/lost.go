package regions

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/regions/border"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// After a restore, either log may name commits that the other has lost. Each side then gets a stand-in from the one that is left.
//
// An image whose original is lost is lifted like work, and waits: it may have the last copy of an office's edits, but
// also a move that looks like a deletion. The region's own work on top of it lands. A lifted commit whose original is lost
// gets an image.
//
// What was lost may come back with any laptop, beside its stand-in. So no stand-in records an addition, and nor does any
// twin that lies on one. A count that both have changed then clashes, and is never added twice. Two lines of images are
// the merge's business: see merge.Merger.OfOneLine.

// errWholeLacks is for a loss that the exchange leaves to people.
var errWholeLacks = errors.New("it has rows from a version that the whole survey's main has lost: " +
	"sync a full copy that has that version, and review what then waits")

// lostFields returns those that mark the twin of an image, or of work that lies on one.
func lostFields(c *history.Commit, parents []twin) (fields history.Fields) {
	isImage := !c.LoweredFrom().IsZero()
	if isImage || slices.ContainsFunc(parents, func(p twin) bool { return p.inWhole.IsLifted() && p.inWhole.StandsIn() }) {
		fields = history.Fields{{Tag: history.TagStandsIn}}
	}
	if isImage && c.Holding() == nil && !c.LandedAtHome() { // the others only hold back or join the region's own work
		fields = fields.With(history.Wait{Reason: "has changes that came from the whole survey, which has lost them"}.Field())
	}
	return fields
}

// hasReturned reports whether a commit is an image that the region had lost, and whose original the whole's main has.
// That is no work, wherever it has come back to: as work, its moves would be deletions.
func (l *lifter) hasReturned(c *history.Commit) (bool, error) {
	if c.LoweredFrom().IsZero() {
		return false, nil
	}
	original, err := l.whole.Ancestry(l.now.head).Find(c.LoweredFrom())
	if original == nil {
		return false, err
	}
	inForce, err := l.now.rules()
	if err != nil {
		return false, err
	}
	return isSignedImage(l.local, inForce, c)
}

// asStandIn returns some fields without the records of additions.
func asStandIn(fields history.Fields) history.Fields {
	return fields.Without(func(f history.Field) bool { return f.Tag == history.TagAdded || f.Tag == history.TagCopied })
}

// pairLifted pairs a lifted commit. Of two for one original, later work lies on the stand-in, since the other may wait.
func (e examiner) pairLifted(c *history.Commit) error {
	original := c.Lifting().Original
	earlier := e.pairs.lifted[original]
	e.pairs.add(original, c.Hash)
	if earlier.IsZero() || c.StandsIn() {
		return nil
	}
	other, err := e.whole.Load(earlier)
	if err == nil && other.StandsIn() {
		e.pairs.lifted[original] = earlier
	}
	return err
}

// forgetLost is for a region that has been read since the whole was. The whole's commits whose counterparts it lacks then get images.
func (p pairs) forgetLost(local *history.Graph) {
	maps.DeleteFunc(p.lowered, func(_, inRegion chunk.Hash) bool { return !local.Env.Trees.Chunks().Has(inRegion) })
}

var errForgotten = errors.New("the home has it, but the whole survey has been restored to before it was made, so no exchange takes its work up: " +
	"sync a full copy that has the lost versions, or import its tables")

// addForgotten adds a fault for each region under the home that the whole doesn't name. It lists all the regions' files.
func addForgotten(ctx context.Context, client *remote.Client, w *whole, faults map[string]error) error {
	all, err := client.Bucket.List(ctx, dial.RegionsFolder+"/")
	named := seq.Map(w.names, border.Path)
	for _, f := range all.Files {
		if parts := strings.Split(f.Name, "/"); len(parts) == 3 && parts[2] == format.ManifestName && !slices.Contains(named, parts[1]) {
			faults[parts[1]] = errForgotten
		}
	}
	return err
}

// explainLoss names the way on if a region's host has been restored or emptied.
func explainLoss(err error) error {
	if remote.IsLoss(err) || errors.Is(err, remote.ErrEmpty) {
		return fmt.Errorf("%w. If it was restored or emptied, recover the survey's home, on this laptop or on one of the region's", err)
	}
	return err
}
