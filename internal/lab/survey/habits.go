package survey

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
)

// A Habit is the kind of work that fills a season.
type Habit string

// The habits.
const (
	// FieldWork is that of Plan: nine changes in ten are new rows.
	FieldWork Habit = "field"
	// HotRows has each backlog also correct 60 cells among a few hundred samples.
	HotRows Habit = "hot"
	// Purges has a backlog now and then delete the counts of a fiftieth of the first samples.
	Purges Habit = "purge"
	// Rewrites changes old rows in place of adding new ones, and moves samples to other visits.
	Rewrites Habit = "rewrite"
)

// Habits returns them all.
func Habits() []Habit { return []Habit{FieldWork, HotRows, Purges, Rewrites} }

const (
	hotSamples, hotCorrections = 300, 60
	// At scale 1 there is a purge in every purgeEvery backlogs. Each of its commits has at most purgedInCommit rows.
	purgeEvery     = 3000
	purgedShare    = 50
	purgedInCommit = 15_000
)

// Season yields the commits of one backlog of three days after another, without end. Unless the habit is FieldWork, a
// backlog may change a cell that an earlier one changed, or a row that is gone.
func (s *Survey) Season(habit Habit) iter.Seq2[[][]Change, error] {
	return func(yield func([][]Change, error) bool) {
		if !slices.Contains(Habits(), habit) {
			yield(nil, fmt.Errorf("there is no habit %q: choose among %v", habit, Habits()))
			return
		}
		p := &planner{Survey: s, taken: map[string]uint32{}}
		for i := 0; p.err == nil; i++ {
			commits := p.habitualWork(newStream(s.Spec.Seed, "earlier").at(i), habit, i)
			if !yield(commits, p.err) {
				return
			}
		}
	}
}

func (p *planner) habitualWork(r *rand.Rand, habit Habit, backlog int) [][]Change {
	commits := p.work(r, 3)
	every := p.scaled(purgeEvery, 2)
	switch {
	case habit == HotRows:
		return append(commits, p.hotCorrections(r))
	case habit == Purges && backlog%every == every/2:
		return p.purge(backlog / every)
	case habit == Rewrites:
		for day := 0; day < len(commits); day += 2 {
			commits[day] = p.rewrites(r)
		}
	}
	return commits
}

func correction(r *rand.Rand, t *Table, row Row, column int) Change {
	c := Change{Op: Update, Table: t, Row: row, Column: column}
	c.Value = c.anotherValue(r)
	return c
}

// visitColumn is the position of a sample's visit. The columns after it are free to change.
const visitColumn = 1

func (p *planner) hotCorrections(r *rand.Rand) (changes []Change) {
	t := p.samples
	for range hotCorrections {
		row := t.Family(permute(favourLow(r, hotSamples), t.Families))[0]
		changes = append(changes, correction(r, t, row, visitColumn+1+r.IntN(len(t.Columns)-visitColumn-1)))
	}
	return changes
}

// purge returns the commits of the nth purge.
func (p *planner) purge(n int) [][]Change {
	var changes []Change
	for f := n % purgedShare; f < p.counts.Families; f += purgedShare {
		for _, row := range p.counts.Family(permute(f, p.counts.Families)) {
			changes = append(changes, Change{Op: Delete, Table: p.counts, Row: row})
		}
	}
	return slices.Collect(slices.Chunk(changes, purgedInCommit))
}

// rewrites moves 22 samples to other visits and counts them again, which is about as many rows as a day in the field.
func (p *planner) rewrites(r *rand.Rand) (changes []Change) {
	for range 22 {
		f := r.IntN(p.samples.Families)
		visit := p.visits.Family(r.IntN(p.visits.Families))[0][0]
		changes = append(changes, Change{Op: Update, Table: p.samples, Row: p.samples.Family(f)[0], Column: visitColumn, Value: visit})
		for _, row := range p.counts.Family(f) {
			changes = append(changes, correction(r, p.counts, row, p.counts.KeyLen))
		}
	}
	return changes
}
