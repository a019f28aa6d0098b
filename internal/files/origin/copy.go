package origin

import (
	"context"
	"maps"
	"math"
	"slices"

	"tabletrail/internal/storage/tree"
)

// A list of corrections means the rows whose keys it gives. A copy of an earlier version may have a new row under a key that
// somebody has used since. If every row of a copy was edited, it still has all the columns of that version, and most of its keys.

func (f *File) mayBeCopy() bool { return f.IsCopy || f.HasAllColumns }

// excuseList takes back the finding that a row may be replaced, unless the file may be a copy of a version before its step.
func (s *search) excuseList(ctx context.Context, steps []*step, opposed map[*step]bool) error {
	if s.file.IsCopy || !slices.ContainsFunc(steps, func(st *step) bool { return st.replacesAdded != "" && !opposed[st] }) {
		return nil
	}
	copied, err := s.lowestCopied(ctx)
	for _, st := range steps {
		if s.height(st) <= copied {
			st.replacesAdded = ""
		}
	}
	return err
}

// lowestCopied returns the height of the first version of which the file has most rows. With none, it is above all.
func (s *search) lowestCopied(ctx context.Context) (uint64, error) {
	type growth struct{ rows, held int }
	grown := map[uint64]growth{}
	count := func(st *step, key []byte, wasThere, isThere bool) {
		if wasThere == isThere || st.commit == nil {
			return
		}
		by := 1
		if wasThere {
			by = -1
		}
		g := grown[st.commit.Height]
		g.rows += by
		if s.file.Holds(key) {
			g.held += by
		}
		grown[st.commit.Height] = g
	}
	err := s.each(ctx, func(st *step, change tree.Change) bool {
		count(st, change.Key, change.Old != nil, change.New != nil)
		return false
	}, func(st *step, e edit) error { // for the edits that were made under another key
		count(st, e.key, e.old != nil, e.new != nil)
		return nil
	})
	var total growth
	for _, height := range slices.Sorted(maps.Keys(grown)) {
		total.rows += grown[height].rows
		total.held += grown[height].held
		if 2*total.held > total.rows && total.rows > 0 {
			return height, err
		}
	}
	return math.MaxUint64, err
}
