package moves

import (
	"context"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Rows can form a line: each reach of a river refers to the one below it, or each site took the code of the next. A round of
// trackAll reads all tracked rows, and finds only one more of a line. So after a few rounds lines are followed to their
// ends at once. That tracks only keys which later rounds would have, but it keeps a note of every changed row.

// fewRounds is how many rounds trackAll makes before that.
const fewRounds = 8

// valuesByKey has, for each row that a side changed, what its versions have in some columns.
type valuesByKey map[string][][]value.Value

// changedValues lists those once, in a place that the caller keeps.
func (t *tracker) changedValues(kept *valuesByKey, columns []int) (valuesByKey, error) {
	if *kept != nil {
		return *kept, nil
	}
	all := valuesByKey{}
	reader := rowops.NewChangeReader(t.Layout)
	for _, side := range bothSides {
		for c, err := range t.changesOf(side) {
			was, now, err := reader.Read(c, err)
			if err != nil {
				return nil, err
			}
			all.add(c.Key, was, columns)
			all.add(c.Key, now, columns)
		}
	}
	*kept = all
	return all, nil
}

func (all valuesByKey) add(key []byte, version *table.Row, columns []int) {
	if version == nil {
		return
	}
	values := make([]value.Value, len(columns))
	for n, i := range columns {
		values[n] = version.Column(i).Clone()
	}
	all[string(key)] = append(all[string(key)], values)
}

// trackLines tracks what findParents would: the disturbed parents of each tracked row, and the rows that had its values.
func (m *merger) trackLines(ctx context.Context) error {
	for again := m.rounds > fewRounds; again; {
		again = false
		for _, t := range m.tables {
			for ; t.followed < len(t.tracked); t.followed++ {
				again = true
				if err := t.trackNeighbours(ctx, t.tracked[t.followed].key); err != nil {
					return err
				}
			}
		}
	}
	return ctx.Err()
}

func (t *tracker) trackNeighbours(ctx context.Context, key []byte) error {
	for _, l := range t.links {
		references, err := t.changedValues(&l.references, l.ChildColumns)
		if err == nil {
			err = l.trackParentsOfAll(ctx, references[string(key)])
		}
		if err != nil {
			return err
		}
	}
	for _, l := range t.referred {
		if l.byKey {
			continue
		}
		targets, err := t.changedValues(&l.targets, l.TargetColumns)
		if err == nil {
			err = l.trackParentsOfAll(ctx, targets[string(key)])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *link) trackParentsOfAll(ctx context.Context, all [][]value.Value) error {
	for _, values := range all {
		if _, err := l.trackParents(ctx, values, Ours, Theirs); err != nil {
			return err
		}
	}
	return nil
}

// A reference is the values by which some row names a parent.
type reference struct {
	link   *link
	values []value.Value
}

// trackGoneLine is trackIfGone, and after a few rounds goes on with the parents of each parent that is gone.
func (l *link) trackGoneLine(ctx context.Context, values []value.Value) error {
	for left := []reference{{l, values}}; len(left) > 0; left = left[1:] {
		t := left[0].link.parent
		key, err := left[0].link.trackIfGone(ctx, left[0].values)
		if err != nil {
			return err
		}
		if key == nil || t.merger.rounds <= fewRounds || t.IsContested(key) || t.slots[string(key)].isInLine {
			continue
		}
		t.slots[string(key)].isInLine = true
		for _, next := range t.links {
			references, err := t.changedValues(&next.references, next.ChildColumns)
			if err != nil {
				return err
			}
			for _, values := range references[string(key)] {
				left = append(left, reference{next, values})
			}
		}
	}
	return nil
}

// joinLine is joinParents, and after a few rounds goes on with the parents of each row for which that was news.
func (r *row) joinLine() (news bool) {
	for left := []*row{r}; len(left) > 0; left = left[1:] {
		if left[0] == nil || !left[0].joinParents() {
			continue
		}
		news = true
		if r.table.merger.rounds > fewRounds {
			for _, v := range left[0].sides {
				left = append(left, v.parents...)
			}
		}
	}
	return news
}
