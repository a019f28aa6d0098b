package tabletrail

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/laptop/news"
	"tabletrail/internal/remote"
)

// A NewsKind says what a curator did with somebody's work.
type NewsKind string

// The kinds of news.
const (
	NewsDecided  NewsKind = news.Decided  // clashes were settled
	NewsAccepted NewsKind = news.Accepted // work that a rule held, or that no longer clashed, was taken
	NewsRejected NewsKind = news.Rejected // work was turned down
	NewsReopened NewsKind = news.Reopened // an upgrade has put edits in an open merge on a branch
	NewsDeparted NewsKind = news.Departed // rows that the work changed have left this copy's region
	NewsUnknown  NewsKind = news.Unknown  // the commits could not be read
)

// News is what one commit decided about the work of this copy's author. It stays until MarkRead.
type News struct {
	ID   string   `json:"id"`
	Kind NewsKind `json:"kind"`
	// Author is whose work it is about. Several people may share one copy.
	Author string `json:"author"`
	// Commit decided it, and its author is the curator.
	Commit Commit `json:"commit"`
	// Count is the number of decisions, and Notes spell out the first of them. Why is the reason for a rejection.
	Count int      `json:"count"`
	Notes []string `json:"notes"`
	Why   string   `json:"why,omitempty"`
}

func newsOf(item news.Item) News {
	c := item.Commit
	return News{
		ID: item.ID, Kind: NewsKind(item.Kind), Author: item.Author, Count: item.Count, Notes: item.Notes, Why: item.Why,
		Commit: Commit{Hash: hashOf(c.Hash), Parents: seq.Map(c.Parents, hashOf), Author: c.Author, Time: c.Time, Message: c.Message},
	}
}

// News returns what this copy's author has not marked as read, oldest first.
func (s *State) News() ([]News, error) {
	unread, err := news.Unread(s.db.laptop, s.work)
	return seq.MapOrNil(unread, newsOf), err
}

// MarkRead drops the news with these ids, once somebody has been shown it.
func (db *DB) MarkRead(ids ...string) error {
	return news.MarkRead(db.laptop, ids...)
}

// NotesOf spells out some news: the first decisions, how many more there are, and every rejection.
func NotesOf(items []News) (notes []string) {
	return news.Notes(seq.Map(items, func(item News) news.Item {
		return news.Item{Kind: string(item.Kind), Count: item.Count, Notes: item.Notes}
	}))
}

// DecisionsIn returns how many decisions some news tells of.
func DecisionsIn(news []News) (decisions int) {
	for _, item := range news {
		decisions += item.Count
	}
	return decisions
}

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
		if !yield(s.showDecision(decisionOf(r, c)), nil) {
			return false
		}
	}
	return true
}

// OwnDecisions returns the last word that others had on each thing that this copy's author wrote, newest first. It
// passes over the first skip, and returns at most limit. Rows that a decision took along are among them. A long
// Result is cut short.
func (s *State) OwnDecisions(skip, limit int) ([]*Decision, error) {
	self, err := s.db.laptop.Self(s.work)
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
		decisions = append(decisions, s.showDecision(d))
	}
	return decisions, nil
}
