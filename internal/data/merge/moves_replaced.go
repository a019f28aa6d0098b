package merge

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
)

// A row's trail ends where another row takes its key. If a later decision brings it back, no move leads to it, and taking
// the other side's version of it would leave it twice. So a new row with just its cells is taken for it. That is a
// guess, and is made only where the row then clashes.

// findReplacedRows leads the ended trails on to such rows, and gives their keys to the groups.
func (r *rowMerger) findReplacedRows(ctx context.Context) error {
	if r.rows.Keyless() || len(r.cells) == 0 {
		return nil
	}
	for _, side := range [...]Side{Ours, Theirs} {
		replaced := r.replacedRows(side)
		if len(replaced) == 0 {
			continue
		}
		commits, err := r.commitsOf(side)
		if err != nil {
			return err
		}
		afterTurns := side == Ours && len(r.sources) > 0 // whose decisions are in no commit yet
		if afterTurns || slices.ContainsFunc(commits, (*history.Commit).MayRevive) {
			if err := r.resumeTrails(ctx, side, replaced); err != nil {
				return err
			}
		}
	}
	return nil
}

// replacedRows returns the rows whose trails end on a side and that the other side changed, by the cells they may have.
func (r *rowMerger) replacedRows(side Side) map[string]*rowVersions {
	groups := r.plan.groups
	replaced := map[string]*rowVersions{}
	for _, keys := range groups.keysByGroup {
		if !slices.ContainsFunc(keys, func(at *groupKey) bool { return at.cells[Base] != nil && at.went[side] == nil }) {
			continue
		}
		for _, row := range groups.identifyRows(keys).rows {
			other := row[side.Other()]
			ended := row[side].Key == nil && groups.keys[string(row[Base].Key)].went[side] == nil
			if ended && other.Key != nil && !r.unchanged(row, side.Other()) {
				replaced[string(row[Base].Data)] = row
				replaced[string(other.Data)] = row
			}
		}
	}
	return replaced
}

// resumeTrails looks for the replaced rows among a side's new ones.
func (r *rowMerger) resumeTrails(ctx context.Context, side Side, replaced map[string]*rowVersions) error {
	groups := r.plan.groups
	changes, err := r.mergedChanges(ctx, r.plan, side)
	if err != nil {
		return err
	}
	for c, err := range changes {
		if err != nil {
			return err
		}
		row := replaced[string(c.New)]
		if row == nil || c.New == nil || c.Old != nil || row[side].Key != nil || bytes.Equal(c.Key, row[side.Other()].Key) {
			continue
		}
		row[side] = rowops.Row{Key: bytes.Clone(c.Key)}
		if err := groups.link(row[Base].Key, side, row[side].Key); err != nil {
			return err
		}
	}
	return r.readMoveGroups(ctx)
}

// link makes a side's trail lead from one key to another, unless a row came there already, and joins their groups.
func (groups *moveGroups) link(from []byte, side Side, to []byte) error {
	if origin, err := groups.trails[side].came(to); origin != nil || err != nil {
		return err
	}
	if err := groups.addGroup(to); err != nil {
		return err
	}
	start, end := groups.keys[string(from)], groups.keys[string(to)]
	start.went[side] = end.key
	var joined []*groupKey
	groups.keysByGroup = slices.DeleteFunc(groups.keysByGroup, func(keys []*groupKey) bool {
		linked := slices.Contains(keys, start) || slices.Contains(keys, end)
		if linked {
			joined = append(joined, keys...)
		}
		return linked
	})
	slices.SortFunc(joined, func(a, b *groupKey) int { return bytes.Compare(a.key, b.key) })
	groups.keysByGroup = append(groups.keysByGroup, joined)
	groups.sort()
	return nil
}
