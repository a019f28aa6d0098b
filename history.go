package tabletrail

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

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
	StandingWaits      = Standing(inspect.Waits)      // it waits for review
	StandingTurnedDown = Standing(inspect.TurnedDown) // a curator rejected it, or settled its clash another way
	StandingWithdrawn  = Standing(inspect.Withdrawn)  // a revert took it out of review; only a CellEvent says so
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
func (o HistoryOptions) Admits(c Commit) bool { return o.admits(c.Author, c.Time) }

func (o HistoryOptions) admits(author string, at time.Time) bool {
	inTime := !at.Before(o.Since) && (o.Until.IsZero() || !at.After(o.Until))
	return inTime && o.admitsAuthor(author)
}

func (o HistoryOptions) admitsAuthor(author string) bool {
	return o.Author == "" || strings.Contains(strings.ToLower(author), strings.ToLower(o.Author))
}

// History is Log with a choice of commits. An error ends the sequence. It wraps ErrNoTable if no commit has had the table.
func (s *State) History(ctx context.Context, o HistoryOptions) iter.Seq2[HistoryEntry, error] {
	head, err := s.work.Resolve(cmp.Or(o.Revision, "HEAD"))
	if err != nil {
		return failed[HistoryEntry](err)
	}
	marker, err := s.nameMarker()
	if err != nil {
		return failed[HistoryEntry](err)
	}
	return func(yield func(HistoryEntry, error) bool) {
		picker := &commitPicker{HistoryOptions: o, marker: marker, graph: s.work.Repo.Graph}
		for c, err := range inspect.WithStandings(s.work, head, picker.picked(ctx, head)) {
			var entry HistoryEntry
			if err = cmp.Or(err, ctx.Err()); err == nil {
				entry, err = picker.entry(ctx, c.Item, c.Standings)
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
		if _, err := s.work.Data.Table(o.Table); o.Table != "" && !picker.follower.Found() && err != nil {
			yield(HistoryEntry{}, fmt.Errorf("%w: %s", ErrNoTable, o.Table))
		}
	}
}

type commitPicker struct {
	HistoryOptions
	marker   *nameMarker
	graph    *history.Graph
	follower *inspect.Follower
}

// candidates yields the commits of a head's history that may be picked, and perhaps others.
func (p *commitPicker) candidates(head *history.Commit) iter.Seq2[*history.Commit, error] {
	var filter history.Filter
	if p.Table != "" {
		var err error
		if p.follower, err = inspect.Follow(p.graph, head, p.Table); err != nil {
			return failed[*history.Commit](err)
		}
		filter = p.follower.Filter()
	}
	if !p.Since.IsZero() || !p.Until.IsZero() {
		filter = history.MadeBetween(p.Since, p.Until)
	}
	if p.Author != "" && p.Since.IsZero() && p.Table == "" {
		return p.graph.LogBy(p.admitsAuthor, head)
	}
	return p.graph.LogOf(filter, head)
}

// picked yields the commits of a head's history that the options ask for.
func (p *commitPicker) picked(ctx context.Context, head *history.Commit) iter.Seq2[*history.Commit, error] {
	return func(yield func(*history.Commit, error) bool) {
		for c, err := range p.candidates(head) {
			picked := false
			if err = cmp.Or(err, ctx.Err()); err == nil {
				picked, err = p.picks(c)
			}
			if (picked || err != nil) && !yield(c, err) || err != nil {
				return
			}
		}
	}
}

func (p *commitPicker) picks(c *history.Commit) (bool, error) {
	table, err := p.tableIn(c)
	if p.Table != "" && table == "" || !p.admits(c.Author, c.Time) {
		return false, err
	}
	if p.WithoutSyncs || table != "" && len(c.Parents) > 1 { // such a merge has edits only where it added two counts up
		automatic, err := p.graph.MadeBySync(c)
		return !automatic && err == nil, err
	}
	return true, nil
}

// tableIn returns the name that the chosen table has in a commit, if there is one and the commit changed it.
func (p *commitPicker) tableIn(c *history.Commit) (string, error) {
	if p.Table == "" {
		return "", nil
	}
	return p.follower.Changed(c)
}

func (p *commitPicker) entry(ctx context.Context, c *history.Commit, standings *inspect.Standings) (HistoryEntry, error) {
	standing, err := standings.Of(ctx, c)
	entry := HistoryEntry{Commit: p.marker.commitOf(c), Standing: Standing(standing)}
	if !p.Stat || err != nil {
		return entry, err
	}
	table, err := p.tableIn(c)
	if err == nil {
		err = p.count(ctx, c, table, &entry)
	}
	return entry, err
}

func (p *commitPicker) count(ctx context.Context, c *history.Commit, table string, entry *HistoryEntry) error {
	entry.Tables = []Summary{}
	entry.Views = []ViewDiff{}
	if len(c.Parents) > 1 {
		return nil
	}
	diff, err := inspect.Commit(ctx, p.graph, c)
	if err == nil && table != "" {
		err = diff.Only(table)
	}
	if err != nil {
		return err
	}
	tables, err := diff.Summarize(ctx)
	entry.Tables = append(entry.Tables, convertAll(tables, summaryOf)...)
	entry.Views = append(entry.Views, convertAll(diff.Views, viewDiffOf)...)
	return err
}
