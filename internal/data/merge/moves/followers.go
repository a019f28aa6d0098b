package moves

import (
	"bytes"
	"context"
	"errors"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/value"
)

// Millions of children may follow a parent that theirs has renumbered, and those are too many to track. If only theirs
// changed such a child, and the parent ends as theirs has it, the merge by key was right about the child.

// spare reports whether that holds for the parents with some tracked values. If so, later rounds ask again.
func (l *link) spare(ctx context.Context, values []value.Value) (bool, error) {
	text := l.AsParent(values)
	if l.spared[text] != nil {
		return true, nil
	}
	if !l.leadsAsTheirs(values) {
		return false, nil
	}
	if disturbed, err := l.isDisturbedByUs(ctx, values); disturbed || err != nil {
		return false, err
	}
	l.spared[text] = cloneValues(values)
	return true, nil
}

// sparesStill reports whether the last round has left all the spared values as they were.
func (l *link) sparesStill() bool {
	for _, values := range l.spared {
		if !l.leadsAsTheirs(values) {
			return false
		}
	}
	return true
}

func (l *link) isDisturbedByUs(ctx context.Context, values []value.Value) (bool, error) {
	if l.byKey {
		return l.parent.disturbs(ctx, Ours, rowops.ParentKey(l.Link, values))
	}
	passed, err := l.passedBy(ctx, Ours)
	return passed[l.AsParent(values)] != nil, err
}

// leadsAsTheirs reports whether each parent that has had some values ends as theirs has it. If none is known and some
// have yet to be read, it says yes until the next round.
func (l *link) leadsAsTheirs(values []value.Value) bool {
	leads := l.parent.read < len(l.parent.tracked)
	for _, side := range allSides {
		if p := l.parentOf(side, values); p != nil {
			if leads = p.endsAsTheirs(l); !leads {
				break
			}
		}
	}
	return leads
}

// endsAsTheirs reports whether a row is clean and in all versions, and only theirs has a say in what a link refers to.
func (r *row) endsAsTheirs(l *link) bool {
	if !r.has(Base) || !r.has(Ours) || !r.has(Theirs) || r.isTangled() || r.needy || rowops.HasUnknown(r.sides[Base].Data) {
		return false
	}
	targetIn := func(side Side) []value.Value { return rowops.Pick(r.sides[side].values, l.TargetColumns) }
	return rowops.EqualValues(targetIn(Ours), targetIn(Base)) && rowops.EqualValues(r.target(l), targetIn(Theirs))
}

// trackUnlessFollower tracks a child that has these values in the merged table. A follower has them if theirs has passed
// them from one parent to the next.
func (l *link) trackUnlessFollower(ctx context.Context, key []byte, values []value.Value) error {
	spared, err := l.child.isTheirsAlone(key)
	if spared && err == nil {
		spared, err = l.trackParents(ctx, values, Ours, Theirs)
	}
	if spared && err == nil {
		spared, err = l.spare(ctx, values)
	}
	if spared || err != nil {
		return err
	}
	return l.child.track(ctx, key)
}

// isTheirsAlone reports whether an untracked row of the merged table is one that theirs changed, and ours did not.
func (t *tracker) isTheirsAlone(key []byte) (bool, error) {
	if t.Tracks(key) || t.IsContested(key) || t.Unmatched || !t.Traced[Theirs] {
		return false, nil
	}
	rows, err := t.merger.Merged.Table(t.Name)
	if err != nil {
		return false, err
	}
	merged, errMerged := rows.Get(key)
	merged = bytes.Clone(merged)
	ours, errOurs := t.Ours(key)
	return !bytes.Equal(merged, ours), errors.Join(errMerged, errOurs)
}
