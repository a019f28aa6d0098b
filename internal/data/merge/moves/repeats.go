package moves

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/table"
)

// The rows of a form's repeat are known only by their places (table.RepeatKey). Once one has taken another's place, any new
// row of that submission may be any that has ended. So they are one group, and no answer can have a row twice.

// A submission has the keys in its repeats under which a side has ended or begun a row.
type submission struct {
	keys map[*tracker][][]byte
	// hasShifted says that a side has done both under one of them.
	hasShifted bool
	isTracked  bool
}

// trackRepeats tracks all those keys of each such submission in which any key is tracked or contested.
func (m *merger) trackRepeats(ctx context.Context) error {
	for _, t := range m.tables {
		if !t.HasTextKey() {
			continue
		}
		keys := slices.Clip(t.Contested)
		for _, at := range t.tracked {
			keys = append(keys, at.key)
		}
		for _, key := range keys {
			if place, ok := t.RepeatKey(key); ok {
				if err := m.trackSubmission(ctx, place.Submission); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (m *merger) trackSubmission(ctx context.Context, name string) error {
	if m.submissions == nil {
		m.submissions = map[string]*submission{}
		for _, t := range m.tables {
			if err := cmp.Or(t.listRepeats(Ours), t.listRepeats(Theirs)); err != nil {
				return err
			}
		}
	}
	s := m.submissions[name]
	if s == nil || !s.hasShifted || s.isTracked {
		return nil
	}
	s.isTracked = true
	for _, t := range m.tables {
		for _, key := range s.keys[t] {
			if err := t.track(ctx, key); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *tracker) listRepeats(side Side) error {
	if !t.HasTextKey() {
		return nil
	}
	changes, err := t.Changes(side)
	if changes == nil || err != nil {
		return err
	}
	all := t.merger.submissions
	for c, err := range changes {
		if err != nil {
			return err
		}
		key, ok := t.RepeatKey(c.Key)
		if !ok || table.SameID(c.Old, c.New) {
			continue
		}
		if all[key.Submission] == nil {
			all[key.Submission] = &submission{keys: map[*tracker][][]byte{}}
		}
		s := all[key.Submission]
		s.keys[t] = append(s.keys[t], bytes.Clone(c.Key))
		s.hasShifted = s.hasShifted || c.Old != nil && c.New != nil
	}
	return nil
}

// joinRepeats makes one group of the rows of each submission that is tracked.
func (m *merger) joinRepeats() {
	if m.submissions == nil {
		return
	}
	first := map[*submission]*row{}
	for _, t := range m.tables {
		for _, r := range t.rows {
			key, _ := t.RepeatKey(r.place())
			if s := m.submissions[key.Submission]; s != nil && s.isTracked {
				first[s] = cmp.Or(first[s], r)
				share(first[s], r)
			}
		}
	}
}
