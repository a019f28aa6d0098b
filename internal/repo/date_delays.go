package repo

import (
	"fmt"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// A list of landings also tells of each swap that was late, by two entries under names that no branch can have.
const (
	delayFrom = "?from"
	delayTo   = "?to"
)

// Delay returns the entries which say that the work of one time may have landed as late as another.
func Delay(from, to int64) []Landing {
	return []Landing{{Tip: Tip{Branch: delayFrom}, Time: from}, {Tip: Tip{Branch: delayTo}, Time: to}}
}

// requireArrived refuses a commit of a branch if the swap that landed it may still have been on its way at a time.
func (n *Metadata) requireArrived(list chunk.Hash, branch string, c *history.Commit, at time.Time) error {
	var to int64
	underWay := map[int64]int64{}
	for l, err := range n.landingsIn(list, branch, delayFrom, delayTo) {
		switch {
		case err != nil:
			return err
		case l.Branch == delayTo:
			to = l.Time
		case l.Branch == delayFrom && l.Time <= at.Unix() && at.Unix() < to:
			underWay[l.Time] = max(underWay[l.Time], to)
		case l.Commit == c.Hash && underWay[l.Time] == 0:
			return nil
		case l.Commit == c.Hash:
			return fmt.Errorf("%w: %s was on its way to the host then, and may not have landed until %s. Name that commit, or another time",
				ErrUnknownRevision, describeCommit(c), time.Unix(underWay[l.Time], 0).UTC().Format(time.RFC3339))
		}
	}
	return nil
}
