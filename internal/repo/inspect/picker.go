package inspect

import (
	"cmp"
	"context"
	"iter"
	"strings"
	"time"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
)

// A Picker chooses among the commits of one history. A field that is not set leaves out none.
type Picker struct {
	Graph *history.Graph
	// Author is any part of a name or an address. Table is followed through its renames.
	Author, Table string
	Since, Until  time.Time
	WithoutSyncs  bool

	follower *Follower
}

// Admits reports whether an author and a time are among those that are asked for.
func (p *Picker) Admits(author string, at time.Time) bool {
	inTime := !at.Before(p.Since) && (p.Until.IsZero() || !at.After(p.Until))
	return inTime && p.admitsAuthor(author)
}

func (p *Picker) admitsAuthor(author string) bool {
	return p.Author == "" || strings.Contains(strings.ToLower(author), strings.ToLower(p.Author))
}

// Picked yields the commits of a head's history that the options ask for.
func (p *Picker) Picked(ctx context.Context, head *history.Commit) iter.Seq2[*history.Commit, error] {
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

// candidates yields the commits of a head's history that may be picked, and perhaps others.
func (p *Picker) candidates(head *history.Commit) iter.Seq2[*history.Commit, error] {
	var filter history.Filter
	if p.Table != "" {
		var err error
		if p.follower, err = Follow(p.Graph, head, p.Table); err != nil {
			return seq.Failed[*history.Commit](err)
		}
		filter = p.follower.Filter()
	}
	if !p.Since.IsZero() || !p.Until.IsZero() {
		filter = history.MadeBetween(p.Since, p.Until)
	}
	if p.Author != "" && p.Since.IsZero() && p.Table == "" {
		return p.Graph.LogBy(p.admitsAuthor, head)
	}
	return p.Graph.LogOf(filter, head)
}

func (p *Picker) picks(c *history.Commit) (bool, error) {
	table, err := p.tableIn(c)
	if p.Table != "" && table == "" || !p.Admits(c.Author, c.Time) {
		return false, err
	}
	if p.WithoutSyncs || table != "" && len(c.Parents) > 1 { // such a merge has edits only where it added two counts up
		automatic, err := p.Graph.MadeBySync(c)
		return !automatic && err == nil, err
	}
	return true, nil
}

// tableIn returns the name that the chosen table has in a commit, if there is one and the commit changed it.
func (p *Picker) tableIn(c *history.Commit) (string, error) {
	if p.Table == "" {
		return "", nil
	}
	return p.follower.Changed(c)
}

// FoundTable reports, once Picked has ended, whether any commit had the chosen table.
func (p *Picker) FoundTable() bool { return p.follower.Found() }

// Changes counts what the commit that Picked has just yielded changed, in the chosen table or in all. A merge has no
// changes of its own.
func (p *Picker) Changes(ctx context.Context, c *history.Commit) ([]Summary, []ViewDiff, error) {
	table, err := p.tableIn(c)
	if len(c.Parents) > 1 || err != nil {
		return nil, nil, err
	}
	diff, err := Commit(ctx, p.Graph, c)
	if err == nil && table != "" {
		err = diff.Only(table)
	}
	if err != nil {
		return nil, nil, err
	}
	tables, err := diff.Summarize(ctx)
	return tables, diff.Views, err
}
