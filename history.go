package tabletrail

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/standing"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
	"tabletrail/internal/storage/chunk"
)

// A Commit is one version in the history.
type Commit struct {
	Hash    Hash   `json:"commit"`
	Parents []Hash `json:"parents"`
	Author  string `json:"author"`
	// Time is in the author's own zone.
	Time    time.Time `json:"date"`
	Message string    `json:"message"`
	// Unproved is set if the survey has names proved, and no key of Author's signed the commit. Only logs, blame and
	// the commit of a diff set it.
	Unproved bool `json:"unproved,omitempty"`
}

func commitOf(c *history.Commit) Commit {
	return Commit{Hash: hashOf(c.Hash), Parents: seq.Map(c.Parents, hashOf), Author: c.Author, Time: c.Time, Message: c.Message}
}

// A nameMarker converts commits, and sets Unproved.
type nameMarker struct{ *audit.Marker }

func (s *State) nameMarker() (nameMarker, error) {
	marker, err := audit.NewMarker(s.work)
	return nameMarker{marker}, err
}

func (m nameMarker) commitOf(c *history.Commit) Commit {
	commit := commitOf(c)
	commit.Unproved = m.IsUnproved(c)
	return commit
}

// Log yields a revision's commit and all its ancestors, newest first. An error ends the sequence.
func (s *State) Log(ctx context.Context, revision string) iter.Seq2[Commit, error] {
	return s.walk(ctx, revision, func(head *history.Commit) iter.Seq2[*history.Commit, error] {
		return s.work.Repo.Graph.Log(head)
	})
}

// FirstParents is Log without the commits that merges brought in.
func (s *State) FirstParents(ctx context.Context, revision string) iter.Seq2[Commit, error] {
	return s.walk(ctx, revision, func(head *history.Commit) iter.Seq2[*history.Commit, error] {
		return s.work.Repo.Graph.Line(head, (*history.Commit).FirstParent)
	})
}

// FirstParentsTo is FirstParents for a caller that looks for where an ancestor came in. Beyond the first n commits, it
// may leave out those that are more than n above that place.
func (s *State) FirstParentsTo(ctx context.Context, revision, ancestor string, n int) iter.Seq2[Commit, error] {
	sought, err := s.work.Resolve(ancestor)
	if err != nil {
		return seq.Failed[Commit](err)
	}
	return s.walk(ctx, revision, func(head *history.Commit) iter.Seq2[*history.Commit, error] {
		return inspect.FirstParentsTo(s.work.Repo.Graph, head, sought, n)
	})
}

func (s *State) walk(ctx context.Context, revision string, from func(*history.Commit) iter.Seq2[*history.Commit, error]) iter.Seq2[Commit, error] {
	head, err := s.work.Resolve(revision)
	if err != nil {
		return seq.Failed[Commit](err)
	}
	marker, err := s.nameMarker()
	if err != nil {
		return seq.Failed[Commit](err)
	}
	return func(yield func(Commit, error) bool) {
		for c, err := range from(head) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				yield(Commit{}, err)
				return
			}
			if !yield(marker.commitOf(c), nil) {
				return
			}
		}
	}
}

// Contains reports whether one revision is another, or is among its ancestors.
func (s *State) Contains(revision, ancestor string) (bool, error) {
	head, err := s.work.Resolve(revision)
	if err != nil {
		return false, err
	}
	old, err := s.work.Resolve(ancestor)
	if err != nil {
		return false, err
	}
	return s.work.Repo.Graph.IsAncestor(old, head)
}

// MergedBy returns the commits that a merge brought in: its ancestors that its first parent lacks. Each comes after
// its children, and one laptop's commits stay together.
func (s *State) MergedBy(merge Hash) ([]Commit, error) {
	var h chunk.Hash
	if err := h.UnmarshalText([]byte(merge)); err != nil {
		return nil, err
	}
	c, err := s.work.Repo.Graph.Load(h)
	if err != nil {
		return nil, err
	}
	marker, err := s.nameMarker()
	if err != nil {
		return nil, err
	}
	merged, err := inspect.MergedBy(s.work.Repo.Graph, c)
	return seq.Map(merged, marker.commitOf), err
}

// shortHash is how many digits of a hash people are shown.
const shortHash = 12

// A Hash names a commit, or some data, in 64 hexadecimal digits. A commit's is a revision.
type Hash string

// String returns all of the hash.
func (h Hash) String() string { return string(h) }

// Short returns as much of the hash as people are shown.
func (h Hash) Short() string { return string(h[:min(len(h), shortHash)]) }

func hashOf(h chunk.Hash) Hash { return Hash(h.String()) }

func hashesOf(refs history.Refs) map[string]Hash {
	hashes := make(map[string]Hash, len(refs))
	for name, h := range refs {
		hashes[name] = hashOf(h)
	}
	return hashes
}

// HistoryOptions pick commits, and say what is told of each. The zero value picks all of the current branch's.
type HistoryOptions struct {
	Revision string
	// Author is any part of a name or mail address, in any letter case.
	Author string
	// Since and Until are the first and last times, if they are set.
	Since, Until time.Time
	// Table picks the commits that changed its rows or its definition, under any earlier name too.
	Table string
	// WithoutSyncs leaves out the commits that syncs and pulls make by themselves.
	WithoutSyncs bool
	// Stat counts what each commit changed, in Table if that is set. A merge has no changes of its own.
	Stat bool
}

// A Standing says that some of what a commit wrote is not in the shared tables. It is empty if all of it landed.
type Standing string

// The standings.
const (
	StandingWaits      = Standing(standing.Waits)      // it waits for review
	StandingTurnedDown = Standing(standing.TurnedDown) // a curator rejected it, or settled its clash another way
	StandingWithdrawn  = Standing(standing.Withdrawn)  // a revert took it out of review; only a CellEvent says so
)

// A HistoryEntry is a commit and, with the option Stat, what it changed.
type HistoryEntry struct {
	Commit
	Standing Standing   `json:"standing,omitempty"`
	Tables   []Summary  `json:"tables,omitzero"`
	Views    []ViewDiff `json:"views,omitzero"`
}

// ParsePeriod reads a day, a minute or a second as a revision may name it, and returns its first second and its last.
func ParsePeriod(text string) (first, last time.Time, err error) { return repo.ParsePeriod(text) }

// Admits reports whether a commit has the author and the time that the options ask for.
func (o HistoryOptions) Admits(c Commit) bool { return o.picker(nil).Admits(c.Author, c.Time) }

func (o HistoryOptions) picker(g *history.Graph) *inspect.Picker {
	return &inspect.Picker{Graph: g, Author: o.Author, Table: o.Table, Since: o.Since, Until: o.Until, WithoutSyncs: o.WithoutSyncs}
}

// History is Log with a choice of commits. An error ends the sequence. It wraps ErrNoTable if no commit has had the table.
func (s *State) History(ctx context.Context, o HistoryOptions) iter.Seq2[HistoryEntry, error] {
	head, err := s.work.Resolve(cmp.Or(o.Revision, "HEAD"))
	if err != nil {
		return seq.Failed[HistoryEntry](err)
	}
	marker, err := s.nameMarker()
	if err != nil {
		return seq.Failed[HistoryEntry](err)
	}
	return func(yield func(HistoryEntry, error) bool) {
		picker := o.picker(s.work.Repo.Graph)
		for c, err := range inspect.WithStandings(s.work, head, picker.Picked(ctx, head)) {
			var entry HistoryEntry
			if err = cmp.Or(err, ctx.Err()); err == nil {
				entry, err = o.entry(ctx, picker, c.Item, c.Standings)
				entry.Commit = marker.commitOf(c.Item)
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
		if _, err := s.work.Data.Table(o.Table); o.Table != "" && !picker.FoundTable() && err != nil {
			yield(HistoryEntry{}, fmt.Errorf("%w: %s", ErrNoTable, o.Table))
		}
	}
}

// Standings returns what History tells of each of some commits of a revision: whether work in it waits, or was turned down.
func (s *State) Standings(ctx context.Context, revision string, commits []Hash) ([]Standing, error) {
	head, err := s.work.Resolve(cmp.Or(revision, "HEAD"))
	if err != nil {
		return nil, err
	}
	resolved := func(yield func(*history.Commit, error) bool) {
		for _, hash := range commits {
			if !yield(s.work.Resolve(string(hash))) {
				return
			}
		}
	}
	standings := []Standing{}
	for c, err := range inspect.WithStandings(s.work, head, resolved) {
		if err != nil {
			return nil, err
		}
		stands, err := c.OfShown(ctx, c.Item)
		if err != nil {
			return nil, err
		}
		standings = append(standings, Standing(stands))
	}
	return standings, nil
}

// entry returns what the options ask to be told of a commit.
func (o HistoryOptions) entry(ctx context.Context, picker *inspect.Picker, c *history.Commit, standings *standing.Standings) (HistoryEntry, error) {
	stands, err := standings.OfShown(ctx, c)
	entry := HistoryEntry{Standing: Standing(stands)}
	if !o.Stat || err != nil {
		return entry, err
	}
	tables, views, err := picker.Changes(ctx, c)
	entry.Tables = seq.Map(tables, summaryOf)
	entry.Views = seq.Map(views, viewDiffOf)
	return entry, err
}

// A BlamedCell is a value, and the commit that wrote it. Commit is nil if the value is not committed yet.
type BlamedCell struct {
	Column string
	Value  Value
	Commit *Commit
}

// Blame returns the cells of one row at a revision, which may be Working, across merges and renames. The key has
// a text for each key column, as a file would hold it. The error wraps ErrNoRow if there is no such row.
func (s *State) Blame(ctx context.Context, revision, table string, key ...string) ([]BlamedCell, error) {
	cells, err := inspect.Blame(ctx, s.work, revision, table, key)
	if err != nil {
		return nil, err
	}
	marker, err := s.nameMarker()
	if err != nil {
		return nil, err
	}
	return seq.Map(cells, func(c inspect.Cell) BlamedCell {
		cell := BlamedCell{Column: c.Column, Value: s.shown(table, c.Column, Value(c.Value))}
		if c.Commit != nil {
			cell.Commit = new(marker.commitOf(c.Commit))
		}
		return cell
	}), nil
}

// A RowEvent is what one commit did to some rows, in key order.
type RowEvent struct {
	Commit Commit
	Rows   []*RowDiff
	// Standing is set if any of that waits, or was turned down.
	Standing Standing
}

// RowLog returns, newest first, what a revision and its ancestors did to the rows whose keys start with these values.
// They are written as for Blame.
func (s *State) RowLog(ctx context.Context, revision, table string, key ...string) ([]RowEvent, error) {
	head, err := s.work.Resolve(revision)
	if err != nil {
		return nil, err
	}
	found, err := inspect.Past(ctx, s.work, head, table, key)
	if err != nil || len(found) == 0 {
		return nil, err
	}
	marker, err := s.nameMarker()
	if err != nil {
		return nil, err
	}
	schema := schemaOf(found[0].Layout)
	var events []RowEvent
	for i := range found {
		if i == 0 || found[i].Commit != found[i-1].Commit {
			events = append(events, RowEvent{Commit: marker.commitOf(found[i].Commit)})
		}
		row := &RowDiff{Schema: schema}
		row.set(s.db.repo.Env, &found[i].RowDiff)
		last := &events[len(events)-1]
		last.Rows = append(last.Rows, row)
		last.Standing = cmp.Or(last.Standing, Standing(found[i].Standing))
	}
	for _, event := range events {
		slices.Reverse(event.Rows)
	}
	return events, nil
}

// A CellEvent is a value that a commit gave to a cell. Kind says what happened to its row.
type CellEvent struct {
	Commit Commit
	Kind   ChangeKind
	Value  Value
	// Standing is set if the value waits, or was turned down.
	Standing Standing
}

// CellLog returns the committed values of one cell of the working set: the one that stands, and then the newest first.
func (s *State) CellLog(ctx context.Context, t *Table, row *Row, column int) ([]CellEvent, error) {
	if column < 0 || column >= len(t.Columns) {
		return nil, fmt.Errorf("%s has no column at position %d", t.Name, column)
	}
	baseline, err := inspect.BaselineOf(ctx, s.work, t.Name)
	if err != nil {
		return nil, err
	}
	marker, err := s.nameMarker()
	if err != nil {
		return nil, err
	}
	events, err := baseline.CellLog(ctx, row.ID, column)
	return seq.Map(events, func(e inspect.CellEvent) CellEvent {
		return CellEvent{Commit: marker.commitOf(e.Commit), Kind: ChangeKind(e.Kind), Standing: Standing(e.Standing),
			Value: s.shown(t.Name, t.Columns[column].Name, Value(e.Value))}
	}), err
}

// A RowStatus says how a row of the working set differs from the last commit.
type RowStatus struct {
	// New means that the commit has no row with its key. Otherwise Changed has the positions of the cells that differ.
	New     bool
	Changed []int
}

// RowStatuses returns the status of some rows of a table of the working set, without reading the others.
func (s *State) RowStatuses(ctx context.Context, t *Table, rows ...*Row) ([]RowStatus, error) {
	baseline, err := inspect.BaselineOf(ctx, s.work, t.Name)
	if err != nil {
		return nil, err
	}
	statuses := make([]RowStatus, len(rows))
	for i, row := range rows {
		cells := row.stored
		if cells == nil {
			cells = storedValues(row.Values)
		}
		changed, found, err := baseline.Compare(row.ID, cells)
		if err != nil {
			return nil, err
		}
		statuses[i] = RowStatus{New: !found, Changed: changed}
	}
	return statuses, nil
}
