package moves

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// Rows that both sides insert under one key are one row, which keeps both births. But if one of them has since got
// another key, or is older than the base and has only come back, they are two rows in one group.

// trackBothAdded tracks the keys that the base lacks, and under which the sides have rows that may be two.
func (t *tracker) trackBothAdded(ctx context.Context) error {
	for _, added := range t.BothAdded {
		one, err := t.areOne(ctx, added)
		if !one && err == nil {
			err = t.track(ctx, added.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// areOne reports whether the sides' new rows under one key are one row.
func (t *tracker) areOne(ctx context.Context, added Added) (bool, error) {
	ours, theirs := added.IDs[Ours], added.IDs[Theirs]
	if ours.Is(theirs) && (ours.Birth != 0 || added.Alike) {
		return true, nil
	}
	if ours.First != theirs.First {
		return false, nil
	}
	oursIsOlder, err := t.isOlderThanBase(ctx, Ours, ours)
	if err != nil {
		return false, err
	}
	theirsIsOlder, err := t.isOlderThanBase(ctx, Theirs, theirs)
	return !oursIsOlder && !theirsIsOlder || oursIsOlder && theirsIsOlder && ours.Is(theirs), err
}

// isOlderThanBase reports whether a row that only a side has was inserted by no work of that side.
func (t *tracker) isOlderThanBase(ctx context.Context, side Side, id table.RowID) (bool, error) {
	for _, birth := range id.Births() {
		inserted, err := t.inserted(ctx, side, birth, id.First)
		if inserted || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (t *tracker) inserted(ctx context.Context, side Side, birth table.Birth, key string) (_ bool, err error) {
	if birth != 0 {
		return t.merger.Bore(side, birth)
	}
	if t.New { // the row is of the table's first load
		return true, nil
	}
	if t.oldInserts[side] == nil {
		t.oldInserts[side], err = t.findOldInserts(ctx, side)
	}
	return t.oldInserts[side][key], err
}

// findOldInserts returns the keys under which a side's old commits have inserted rows.
func (t *tracker) findOldInserts(ctx context.Context, side Side) (map[string]bool, error) {
	commits, err := t.merger.Commits(side, history.Unmarked().Or(history.Tagged(history.TagHolding)))
	if err == nil {
		commits, err = t.merger.Graph.WorkIn(commits)
	}
	keys := map[string]bool{}
	versions := newVersions(t.merger.Graph, t.Layout)
	for _, c := range commits {
		if c.KeepsIDs() || len(c.Parents) > 1 || c.Fields.WentBack() || !c.MayAddOrDelete() {
			continue
		}
		for edit, err := range versions.editsOf(ctx, c) {
			if err != nil {
				return nil, err
			}
			if edit.Old == nil {
				keys[string(edit.Key)] = true
			}
		}
	}
	return keys, err
}

// trackNamesakes tracks each new row of theirs that had the same first key as a new row of ours, and has another key now.
func (t *tracker) trackNamesakes(ctx context.Context) error {
	if may, err := t.mayHaveNamesakes(ctx); !may {
		return err
	}
	for c, err := range table.DiffByID(t.changesOf(Theirs)) {
		var keys [][]byte
		if err == nil && c.Old == nil {
			keys, err = t.namesakesOf(ctx, c.ID(), c.NewKey)
		}
		if len(keys) > 0 && err == nil {
			err = t.track(ctx, append(keys, c.NewKey)...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *tracker) mayHaveNamesakes(ctx context.Context) (may bool, err error) {
	if len(t.Arrivals) == 0 {
		return false, nil
	}
	theirs, err := t.shiftsOf(Theirs)
	if err != nil || len(theirs.strays) > 0 {
		return err == nil, err
	}
	past := t.past[Ours]
	if some, err := past.openShifts(ctx); !some || past.shiftsAny || len(past.ownLarge) > 0 {
		return some, err
	}
	for i := 0; i < len(t.Arrivals) && !may && err == nil; i++ {
		may, err = past.hasAny(past.shifted[t.Arrivals[i]]...)
	}
	return may, err
}

// namesakesOf returns the other keys under which ours has new rows with the first key of their new one.
func (t *tracker) namesakesOf(ctx context.Context, id table.RowID, key []byte) ([][]byte, error) {
	first := id.First
	ours, err := t.shiftsAt(ctx, Ours, []byte(first))
	if err == nil && len(t.past[Ours].ownLarge) > 0 { // which may have brought the same row back
		var isOlder bool
		if isOlder, err = t.isOlderThanBase(ctx, Theirs, id); isOlder {
			ours, err = t.shiftsOf(Ours)
		}
	}
	if err != nil {
		return nil, err
	}
	keys := slices.DeleteFunc(slices.Clone(ours.strays[first]), func(other []byte) bool { return bytes.Equal(other, key) })
	if first == string(key) {
		return keys, nil
	}
	cells, err := t.Ours([]byte(first))
	if cells == nil || len(table.FormerKey(cells)) > 0 {
		return keys, err
	}
	isNew, err := t.isNewInOurs([]byte(first))
	if isNew {
		keys = append(keys, []byte(first))
	}
	return keys, err
}

// isNewInOurs reports whether the row that ours has under a key is none of the base's.
func (t *tracker) isNewInOurs(key []byte) (bool, error) {
	if t.ourNewKeys == nil {
		t.ourNewKeys = map[string]bool{}
		for c, err := range table.DiffByID(t.changesOf(Ours)) {
			if err != nil {
				return false, err
			}
			if c.Old == nil {
				t.ourNewKeys[string(c.NewKey)] = true
			}
		}
	}
	return t.ourNewKeys[string(key)], nil
}

// pairInserts makes one row of two that the sides inserted under one key, and reports whether there were any.
func (t *tracker) pairInserts(ctx context.Context) (paired bool, err error) {
	t.rows = slices.DeleteFunc(t.rows, func(r *row) bool {
		if r.has(Base) || r.has(Ours) || err != nil {
			return false
		}
		at := t.slots[string(r.key(Theirs, as(Ours)))]
		if at == nil || at.holders[Ours] == nil || at.holders[Ours].has(Base) || at.holders[Ours].has(Theirs) {
			return false
		}
		var one bool
		one, err = at.pair(ctx, r)
		paired = paired || one
		return one
	})
	return paired, err
}

// pair makes their new row a version of ours under the slot's key, if they are one row, and reports whether it did.
func (at *slot) pair(ctx context.Context, theirs *row) (bool, error) {
	ours := at.holders[Ours]
	added := Added{Key: at.key, Alike: table.SameCells(theirs.spelled(Theirs, as(Ours)).Data, ours.sides[Ours].Data)}
	for side, v := range [...]version{Ours: ours.sides[Ours], Theirs: theirs.sides[Theirs]} {
		added.IDs[side] = v.id
	}
	if haveOtherOwners(ours, theirs) || !added.Alike && (ours.doubtful || theirs.doubtful || at.parted) {
		return false, nil
	}
	if one, err := ours.table.areOne(ctx, added); !one {
		return false, err
	}
	if !added.Alike {
		ours.pairedAt = at
	}
	ours.sides[Theirs] = theirs.sides[Theirs]
	ours.misfit = ours.misfit || theirs.misfit
	ours.table.slots[string(theirs.sides[Theirs].Key)].holders[Theirs] = ours
	join(ours, theirs)
	return true, nil
}
