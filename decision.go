package tabletrail

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/remote"
)

// A Fate says that a decision took a whole row from its table, or brought it back.
type Fate string

// The fates of a row.
const (
	RowDeleted = Fate(conflict.Deleted)
	RowRevived = Fate(conflict.Revived)
)

// A Decision is a conflict that was settled.
type Decision struct {
	Conflict
	// Commit ended the merge. Its author decided.
	Commit Commit
	// Take is the answer that the conflict got, as in trail_resolutions. A later answer may have overruled that: Result
	// is what stood in the end, and Kept says which sides had it.
	Take   string
	Result Value
	Kept   [3]bool
	// Fate is empty unless the whole row went or came back.
	Fate Fate
	// Own is the side that this copy's author wrote. Only OwnDecisions sets it.
	Own Side
}

func decisionOf(r record.Resolution, by *history.Commit) *Decision {
	d := &Decision{
		Conflict: *conflictOf(conflict.Row{Values: r.Values, Absent: r.Absent}), Commit: commitOf(by),
		Take: Value(r.Get("take")).Text(), Result: Value(r.Get("result")),
	}
	for side, v := range d.Sides {
		d.Kept[side] = v.Equal(d.Result)
	}
	if d.Kept[Ours] || d.Kept[Theirs] {
		d.Kept[Base] = false
	}
	if d.Take == conflict.TakeBoth {
		d.Kept = [3]bool{Ours: true, Theirs: true}
	}
	if d.Kind == record.Delete.String() && d.Result.IsNull() {
		d.Fate = RowDeleted
	}
	return d
}

// ownDecisionOf describes the last word on something that one person wrote. Its long values are cut short.
func ownDecisionOf(v conflict.Decision) *Decision {
	d := decisionOf(v.Resolution, v.Commit)
	d.Own = Side(v.Side)
	d.Fate = Fate(v.Fate)
	if d.Take != conflict.TakeBoth {
		d.Kept[d.Own] = v.Won
	}
	return d
}

// Decisions yields all those in the current branch's history, newest first. Each is valid only until the next. An error
// ends the sequence.
func (s *State) Decisions(ctx context.Context) iter.Seq2[*Decision, error] {
	return func(yield func(*Decision, error) bool) {
		for c, err := range s.work.Repo.Graph.LogOf(history.Deciding(), s.work.Head) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				yield(nil, err)
				return
			}
			if (!c.Resolutions.IsZero() || c.TurnsDown()) && !s.yieldDecisions(c, yield) {
				return
			}
		}
	}
}

// yieldDecisions yields those of one commit, and reports whether more are wanted.
func (s *State) yieldDecisions(c *history.Commit, yield func(*Decision, error) bool) bool {
	for r, err := range record.Answers(s.work.Repo.Graph, c) {
		if err != nil {
			yield(nil, err)
			return false
		}
		if !yield(decisionOf(r, c), nil) {
			return false
		}
	}
	return true
}

// OwnDecisions returns the last word that others had on each thing that this copy's author wrote, newest first. It
// passes over the first skip, and returns at most limit. Rows that a decision took along are among them. A long
// Result is cut short.
func (s *State) OwnDecisions(skip, limit int) ([]*Decision, error) {
	self, err := s.self()
	if err != nil {
		return nil, err
	}
	graph := s.work.Repo.Graph
	var all []conflict.Decision
	for v, err := range conflict.Decisions(graph, nil, s.work.Head, self.Is, remote.ReviewPrefix) {
		if err != nil {
			return nil, err
		}
		all = append(all, v)
	}
	slices.SortStableFunc(all, func(a, b conflict.Decision) int { return cmp.Compare(b.Commit.Height, a.Commit.Height) })
	var decisions []*Decision
	for _, v := range all[min(max(skip, 0), len(all)):] {
		if len(decisions) >= limit {
			break
		}
		whole, err := v.Sides(graph)
		if err != nil {
			return nil, err
		}
		d := ownDecisionOf(v)
		copy(d.Sides[:], publicValues(nil, whole))
		decisions = append(decisions, d)
	}
	return decisions, nil
}

// note tells a decision to the author of its Own side, who won if the result is what they had.
func (d *Decision) note(won bool) string {
	place := d.Table
	if d.RowKey != "" {
		place += " " + d.RowKey
	}
	if d.Column != "" && d.Fate == "" {
		place += " " + d.Column
	}
	return "decided: " + place + ": " + d.Commit.Author + " " + d.outcome(won)
}

func (d *Decision) outcome(won bool) string {
	switch {
	case d.Kind == record.Rule.String():
		return "accepted the work that " + d.Sides[Theirs].Text()
	case d.Fate == RowDeleted && won:
		return "deleted the row, as you had"
	case d.Fate == RowDeleted:
		return "deleted the row"
	case d.Fate == RowRevived:
		return "brought back the row"
	case d.Take == conflict.ColumnDropped:
		return "dropped the column, in which you had " + d.describe(d.Sides[d.Own])
	case won && d.Take == conflict.TakeBoth:
		return "kept both rows; yours is " + d.describe(d.Sides[d.Own])
	case d.Absent[d.Own] && d.RowKey != "" && d.Column != "":
		return "chose " + d.describe(d.Result) + "; you had no such row"
	case won:
		return "kept yours, " + d.describe(d.Sides[d.Own])
	default:
		return "chose " + d.describe(d.Result) + "; yours was " + d.describe(d.Sides[d.Own])
	}
}

// describe words a cell, a row or a definition that one side had.
func (d *Decision) describe(v Value) string {
	switch {
	case d.RowKey != "" && d.Column != "":
		return v.String()
	case v.IsNull():
		return "not to have it"
	default:
		return string(v.Bytes())
	}
}
