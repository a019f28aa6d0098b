package repo

import (
	"context"
	"fmt"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// A damageSurvey says what damaged chunks mean to a person: which tables and commits can't be read.
type damageSurvey struct {
	repo *Repo
	// whole records whether a chunk, and all that it leads to, can be read.
	whole map[chunk.Hash]bool
	seen  map[chunk.Hash]bool // commits
	found []error
}

// unreadable names the working set's tables, and the branches' commits, that damage reaches.
func (r *Repo) unreadable(ctx context.Context, s *State, damaged []chunk.Hash) []error {
	d := &damageSurvey{repo: r, whole: map[chunk.Hash]bool{{}: true}, seen: map[chunk.Hash]bool{}}
	for _, h := range damaged {
		d.whole[h] = h.IsZero()
	}
	d.tables(ctx, s)
	branches, err := history.LoadRefs(r.Store, s.Branches)
	if err != nil {
		d.add("the list of branches")
	}
	for _, name := range branches.Names() {
		d.commits(ctx, name, branches[name])
	}
	return d.found
}

func (d *damageSurvey) add(format string, args ...any) {
	d.found = append(d.found, fmt.Errorf(format, args...))
}

func (d *damageSurvey) tables(ctx context.Context, s *State) {
	data, err := d.repo.Env.Load(s.Working)
	if err != nil {
		d.add("all tables as they are now")
		return
	}
	for _, t := range data.Tables() {
		if !d.areWhole(ctx, t.Rows.Root()) {
			d.add("rows of the table %s as it is now", t.Name)
		}
	}
}

func (d *damageSurvey) commits(ctx context.Context, branch string, head chunk.Hash) {
	for todo := []chunk.Hash{head}; len(todo) > 0; todo = todo[1:] {
		if d.seen[todo[0]] {
			continue
		}
		d.seen[todo[0]] = true
		c, err := d.repo.Graph.Load(todo[0])
		if err != nil {
			d.add("commit %s on %s, and the history before it", todo[0].Short(), branch)
			continue
		}
		if !d.areWhole(ctx, append(append(c.Trees(), c.BoxLists()...), c.Catalog)...) {
			d.add("changes of %s on %s", describeCommit(c), branch)
		}
		todo = append(todo, c.Parents...)
	}
}

func (d *damageSurvey) areWhole(ctx context.Context, hashes ...chunk.Hash) bool {
	for _, h := range hashes {
		if _, known := d.whole[h]; !known && ctx.Err() == nil {
			d.whole[h] = d.readWhole(ctx, h)
		}
		if !d.whole[h] {
			return false
		}
	}
	return true
}

func (d *damageSurvey) readWhole(ctx context.Context, h chunk.Hash) bool {
	data, err := d.repo.Store.Get(h)
	if err != nil {
		return false
	}
	_, refs, _, _ := chunk.Split(data) // its hash was right
	for i := range refs.Len() {
		if !d.areWhole(ctx, refs.At(i)) {
			return false
		}
	}
	return true
}

func describeCommit(c *history.Commit) string {
	subject, _, _ := strings.Cut(c.Message, "\n")
	return fmt.Sprintf("commit %s %q", c.Hash.Short(), subject)
}
