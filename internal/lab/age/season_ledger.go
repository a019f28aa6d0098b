package age

import (
	"maps"
	"slices"
	"strconv"

	"tabletrail/internal/lab/survey"
)

const (
	countsTable                      = "species_counts"
	speciesColumn, individualsColumn = 1, 2
	// watchedSpecies is how many species, from the first, have their counts noted at each stop.
	watchedSpecies = 20
)

// A ledger knows what the rows of a season hold, without asking the product.
type ledger struct {
	// versions has the states, oldest first, of each of the survey's first rows that has changed.
	versions map[string][]version
	rows     map[string]int
	species  map[int]Tally
	all      Tally
}

// A version is a row as a sync left it. It is nil if that deleted it.
type version struct {
	sync int
	row  survey.Row
}

// A rowEdit has nil for a row that is not there.
type rowEdit struct {
	table    *survey.Table
	old, new survey.Row
}

// syncEdits are those of a backlog's commits, and those with which its merge overrides them.
type syncEdits struct {
	commits [][]rowEdit
	merge   []rowEdit
}

func newLedger(s *survey.Survey) *ledger {
	l := &ledger{versions: map[string][]version{}, rows: map[string]int{}, species: map[int]Tally{}}
	for _, t := range s.Tables {
		l.rows[t.Name] = t.Rows
		for f := 0; f < t.Families && t.Name == countsTable; f++ {
			for _, row := range t.Family(f) {
				l.tally(row, 1)
			}
		}
	}
	return l
}

func (t Tally) plus(u Tally) Tally {
	return Tally{t.Rows + u.Rows, t.Individuals + u.Individuals, t.SpeciesIDs + u.SpeciesIDs}
}

func (l *ledger) tally(count survey.Row, sign int) {
	species, _ := strconv.Atoi(count[speciesColumn]) // the survey wrote both
	individuals, _ := strconv.Atoi(count[individualsColumn])
	change := Tally{int64(sign), int64(sign * individuals), int64(sign * species)}
	l.all = l.all.plus(change)
	if species <= watchedSpecies {
		l.species[species] = l.species[species].plus(change)
	}
}

// count adds a row to the totals, or with a sign of -1 takes it out.
func (l *ledger) count(t *survey.Table, row survey.Row, sign int) {
	if row == nil {
		return
	}
	l.rows[t.Name] += sign
	if t.Name == countsTable {
		l.tally(row, sign)
	}
}

func (l *ledger) stop() Stop {
	return Stop{Rows: maps.Clone(l.rows), Species: maps.Clone(l.species), All: l.all}
}

// before returns one of the survey's first rows as it was before a sync.
func (l *ledger) before(sync int, c survey.Change) survey.Row {
	for _, v := range slices.Backward(l.versions[c.RowID()]) {
		if v.sync < sync {
			return v.row
		}
	}
	return c.Row
}

// A touchedRow is one of the first rows that a backlog changes: as the laptop found and left it, and as the lander did.
type touchedRow struct {
	table                     *survey.Table
	base, own, shared, merged survey.Row
}

// change makes a change on both sides, unless it would clash or do nothing.
func (t *touchedRow) change(c survey.Change) (made bool) {
	switch {
	case t.own == nil || t.merged == nil:
		return false
	case c.Op == survey.Delete && slices.Equal(t.base, t.shared):
		t.own, t.merged = nil, nil
		return true
	case c.Op == survey.Delete, t.base[c.Column] != t.shared[c.Column], t.base[c.Column] != t.own[c.Column], t.base[c.Column] == c.Value:
		return false
	}
	t.own = slices.Clone(t.own)
	t.own[c.Column] = c.Value
	t.merged = slices.Clone(t.merged)
	t.merged[c.Column] = c.Value
	return true
}

// land enters a backlog whose laptop had the syncs before fork. It leaves out the changes that would clash.
func (l *ledger) land(sync, fork int, commits [][]survey.Change) (edits syncEdits) {
	touched := map[string]*touchedRow{}
	find := func(c survey.Change) *touchedRow {
		id := c.RowID()
		if touched[id] == nil {
			base, shared := l.before(fork, c), l.before(sync, c)
			touched[id] = &touchedRow{c.Table, base, base, shared, shared}
		}
		return touched[id]
	}
	for _, changes := range commits {
		edits.commits = append(edits.commits, l.commit(changes, find))
	}
	for id, t := range touched {
		if slices.Equal(t.base, t.own) {
			continue
		}
		l.versions[id] = append(l.versions[id], version{sync, t.merged})
		l.count(t.table, t.shared, -1)
		l.count(t.table, t.merged, 1)
		if !slices.Equal(t.base, t.shared) {
			edits.merge = append(edits.merge, rowEdit{t.table, t.shared, t.merged})
		}
	}
	return edits
}

func (l *ledger) commit(changes []survey.Change, find func(survey.Change) *touchedRow) (edits []rowEdit) {
	was := map[*touchedRow]survey.Row{}
	for _, c := range changes {
		if c.Op == survey.Insert {
			edits = append(edits, rowEdit{table: c.Table, new: c.Row})
			l.count(c.Table, c.Row, 1)
			continue
		}
		t := find(c)
		old := t.own
		if t.change(c) && was[t] == nil {
			was[t] = old
		}
	}
	for t, old := range was {
		edits = append(edits, rowEdit{t.table, old, t.own})
	}
	return edits
}
