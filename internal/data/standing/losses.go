package standing

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/storage/chunk"
)

// losses are the places at which one merge decided against review branches.
type losses struct {
	graph *history.Graph
	merge *history.Commit
	// head and takers are as in Standings.
	head   *history.Commit
	takers map[chunk.Hash]int
	// byHead has the places that conflict rows name.
	byHead map[chunk.Hash]places
}

// of returns all that one branch lost.
func (l *losses) of(ctx context.Context, head chunk.Hash) (places, error) {
	lost, err := l.named(head)
	if lost == nil || err != nil {
		return nil, err
	}
	return lost, l.addAlong(ctx, head, lost)
}

func (l *losses) named(head chunk.Hash) (places, error) {
	if l.byHead != nil {
		return l.byHead[head], nil
	}
	byHead := map[chunk.Hash]places{}
	for r, err := range record.Resolutions(l.graph, l.merge) {
		if err != nil {
			return nil, err
		}
		if byHead[r.TheirCommit] == nil && l.isAgainst(r) {
			byHead[r.TheirCommit] = places{} // it may have lost a constraint, though its row stays
		}
		if !l.isLoss(r) {
			continue
		}
		if overruled, err := l.isOverruled(r); err != nil {
			return nil, err
		} else if overruled {
			continue
		}
		byHead[r.TheirCommit].add(placeOf(r), rowops.TextOf(r.Get("column_name")))
	}
	if err := l.addTangles(byHead); err != nil {
		return nil, err
	}
	l.byHead = byHead
	return byHead[head], nil
}

// placeOf tells a clash of definitions from one over a value that doesn't fit its column, which has a row.
func placeOf(r record.Resolution) []byte {
	if rowops.TextOf(r.Get("kind")) == record.Schema.String() && r.Get("row_key").IsNull() {
		return record.TablePlace(rowops.TextOf(r.Get("table_name")))
	}
	return r.RowPlace()
}

// isOverruled reports whether another review took what a branch lost in this one, and won when the two met.
func (l *losses) isOverruled(loss record.Resolution) (bool, error) {
	if l.takers[loss.TheirCommit] < 2 {
		return false, nil
	}
	for later, err := range l.graph.LogAbove(l.merge.Height, history.Deciding(), l.head) {
		if err != nil {
			return false, err
		}
		if won, asked, err := l.askedAgain(later, loss); asked || err != nil {
			return won, err
		}
	}
	return false, nil
}

// askedAgain reports whether a commit chose between the value that was lost and another decision, and whether that value won.
func (l *losses) askedAgain(later *history.Commit, loss record.Resolution) (won, asked bool, err error) {
	own := loss.Get("theirs")
	for r, err := range record.ReadNotes(l.graph, later, loss.Place, nil) {
		if err != nil || !bytes.Equal(r.Place, loss.Place) {
			return false, false, err
		}
		if r.TheirCommit != loss.TheirCommit && (own.Equal(r.Get("ours")) || own.Equal(r.Get("theirs"))) {
			return own.Equal(r.Get("result")), true, nil
		}
	}
	return false, false, nil
}

// addTangles adds all the rows of each tangle that a review branch lost, since its resolution names only one.
func (l *losses) addTangles(byHead map[chunk.Hash]places) error {
	for knot, err := range record.Knots(l.graph.Env.Trees.Open(l.merge.Resolutions).Cursor()) {
		if err != nil {
			return err
		}
		lost := byHead[knot.TheirCommit]
		for i := 0; i < len(knot.Keys) && lost != nil && !keepsTheirs(knot); i++ {
			lost.add(record.RowPlace(rowops.TextOf(knot.Get("table_name")), knot.Keys[i]), "")
		}
	}
	return nil
}

func keepsTheirs(r record.Resolution) bool {
	return slices.Contains([]string{record.Theirs.String(), record.ByBoth, record.ByAdding}, rowops.TextOf(r.Get("take")))
}

// isAgainst reports whether an answer went against a review branch, even if the branch has the same in that place.
func (l *losses) isAgainst(r record.Resolution) bool {
	return record.ReviewBranchIn(rowops.TextOf(r.Get("source"))) != "" && !r.IsOverRule() && !keepsTheirs(r)
}

func (l *losses) isLoss(r record.Resolution) bool {
	return l.isAgainst(r) && !r.Get("result").Equal(r.Get("theirs"))
}
