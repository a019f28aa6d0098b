package merge_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/data/history"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
)

// A team is laptops that edit a few rows, sync with or without hearing the outcome, are copied, and review. Each value
// is greater than all before it. Curators take the greater value, and let a deletion win. So under either rule, and
// in any order, the end is known: each cell has the last value that was written, and each count is the sum.
type team struct {
	*host
	random  *rand.Rand
	laptops []string
	// unsaved holds, by laptop, what it has done since its last sync, and saved all else.
	unsaved map[string]*deeds
	saved   deeds
	// end has the rows in the end, by key.
	end    map[int]*teamRow
	values int
}

type teamRow struct {
	cells   [2]string
	count   int
	deleted bool
}

// deeds are the values that were written, and those that somebody saw and replaced.
type deeds struct{ wrote, replaced []string }

const teamRows = 5

var teamValue = regexp.MustCompile(`v\d{3}`)

func newTeam(l *lab, seed uint64, holdBacklog bool) *team {
	l.exec("CREATE TABLE t (id INTEGER PRIMARY KEY, c0 TEXT, c1 TEXT, n COUNTER)")
	s := &team{random: rand.New(rand.NewPCG(seed, 17)), unsaved: map[string]*deeds{}, end: map[int]*teamRow{}}
	for id := range teamRows {
		l.exec(fmt.Sprintf("INSERT INTO t VALUES (%d, 's%[1]d', '', 0)", id))
		s.end[id] = &teamRow{cells: [2]string{fmt.Sprint("s", id)}}
	}
	s.host = l.commit().host("main", holdBacklog)
	for _, name := range []string{"ana", "ben", "caz", "dev"} {
		s.add(name, "main")
	}
	return s
}

func (s *team) add(name, from string) {
	s.fork(name, from)
	s.laptops = append(s.laptops, name)
	s.unsaved[name] = &deeds{}
	if source := s.unsaved[from]; source != nil {
		*s.unsaved[name] = deeds{slices.Clone(source.wrote), slices.Clone(source.replaced)}
	}
}

func (s *team) step() {
	name := s.laptops[s.random.IntN(len(s.laptops))]
	switch n := s.random.IntN(20); {
	case n < 10:
		s.work(name)
	case n < 13:
		s.sync(name)
		s.hear(name)
	case n < 16:
		s.sync(name)
	case n < 17:
		s.Logf("%s is copied", name)
		s.add(fmt.Sprint(name, len(s.laptops)), name)
	case n < 18:
		s.Logf("%s pulls", name)
		s.pull(name, s.shared)
	default:
		s.Logf("%s reviews", name)
		s.pull(name, s.shared)
		s.pull(name, s.reviews...)
	}
}

func (s *team) work(name string) {
	s.on(name)
	own := s.unsaved[name]
	for range 1 + s.random.IntN(3) {
		s.values++
		value := fmt.Sprintf("v%03d", s.values)
		id := s.random.IntN(teamRows)
		column := s.random.IntN(2)
		sql := fmt.Sprintf("UPDATE t SET n = n + 1 WHERE id = %d", id)
		saw := s.rows(fmt.Sprintf("SELECT c0, c1 FROM t WHERE id = %d", id))
		switch n := s.random.IntN(30); {
		case n < 3 || len(saw) == 0:
			sql = fmt.Sprintf("INSERT INTO t VALUES (%d, '%s', '', 1)", 100+s.values, value)
			own.wrote = append(own.wrote, value)
			s.end[100+s.values] = &teamRow{cells: [2]string{value}, count: 1}
		case n < 4:
			sql = fmt.Sprintf("DELETE FROM t WHERE id = %d", id)
			own.replaced = append(own.replaced, teamValue.FindAllString(saw[0], -1)...)
			s.end[id].deleted = true
		case n < 18:
			sql = fmt.Sprintf("UPDATE t SET c%d = '%s' WHERE id = %d", column, value, id)
			own.wrote = append(own.wrote, value)
			own.replaced = append(own.replaced, strings.Split(saw[0], ",")[column])
			s.end[id].cells[column] = value
		default:
			s.end[id].count++
		}
		s.Logf("%s: %s", name, sql)
		s.exec(sql)
	}
	s.commit()
}

func (s *team) sync(name string) {
	out := s.land(s.head(name))
	s.Logf("%s syncs: %d clashes, %d rows held, %d reviews", name, out.Clashes, out.Rows, len(s.reviews))
	if out.Lands == nil && !s.rules.HoldBacklog && !s.mayWaitWhole(s.head(name)) {
		s.Fatal("the whole backlog waits")
	}
	s.saved.wrote = append(s.saved.wrote, s.unsaved[name].wrote...)
	s.saved.replaced = append(s.saved.replaced, s.unsaved[name].replaced...)
	s.unsaved[name] = &deeds{}

	shown := s.at("reader", s.shared).dump()
	for _, review := range s.reviews {
		for _, row := range s.held(review) {
			shown += row.Held
		}
	}
	for _, value := range s.saved.wrote {
		if !strings.Contains(shown, value) && !slices.Contains(s.saved.replaced, value) {
			s.Fatalf("%s is not on the shared branch, doesn't wait for review, and nobody who saw it replaced it", value)
		}
	}
}

// hear brings a laptop up to date, unless its work waits whole.
func (s *team) hear(name string) {
	if s.has(s.shared, s.head(name)) {
		s.Logf("%s hears", name)
		s.at(name, s.shared)
	}
}

// pull merges commits of the host on a laptop, and settles what clashes.
func (s *team) pull(name string, commits ...*history.Commit) {
	branches := history.Refs{}
	for i, c := range s.reviews {
		branches[fmt.Sprintf("%03d", i)] = c.Hash
	}
	var sources []repo.Source
	for i, c := range commits {
		sources = append(sources, repo.Source{Name: fmt.Sprint(i), Commit: c})
	}
	for s.on(name); slices.ContainsFunc(commits, func(c *history.Commit) bool { return !s.has(s.head(name), c) }); {
		s.edit(func(w *repo.Work) error {
			_, err := w.MergeShared(s.Context(), sources, branches, s.sign(w), "merge")
			return err
		})
		if !s.view().Merge.IsZero() {
			s.settle(s.unsaved[name])
		}
	}
}

func (s *team) settle(own *deeds) {
	const first = " WHERE source = (SELECT min(source) FROM trail_conflicts)"
	for len(s.rows("SELECT 1 FROM trail_conflicts")) > 0 {
		s.want("SELECT * FROM trail_conflicts WHERE column_name = 'n'", "")
		// Whoever decides that a row goes is told so, and so has seen it.
		gone := s.rows("SELECT c0, c1 FROM t WHERE id IN (SELECT row_key ->> 0 FROM trail_conflicts WHERE kind = 'delete')")
		seen := s.rows("SELECT source, kind, row_key, base, ours, theirs FROM trail_conflicts" + first)
		s.Logf("settles %s", seen)
		lost := s.rows("SELECT iif(kind = 'cell', min(ours, theirs), coalesce(ours, theirs)) FROM trail_conflicts" + first)
		own.replaced = append(own.replaced, teamValue.FindAllString(fmt.Sprint(gone, lost), -1)...)
		s.exec("UPDATE trail_conflicts SET take = iif(iif(kind = 'cell', ours > theirs, ours IS NULL), 'ours', 'theirs')" + first)
	}
	s.commit()
}

// finish has every laptop sync, and a curator settle all that waits. It returns the tables.
func (s *team) finish() string {
	for _, name := range s.laptops {
		s.sync(name)
	}
	s.add("curator", s.shared.Hash.String())
	s.pull("curator", s.reviews...)
	s.sync("curator")
	if len(s.reviews) > 0 {
		s.Fatal("something still waits")
	}
	return strings.Join(s.at("reader", s.shared).rows("SELECT * FROM t"), " / ")
}

func (s *team) wanted() string {
	var rows []string
	for id := range 100 + s.values + 1 {
		if row := s.end[id]; row != nil && !row.deleted {
			rows = append(rows, fmt.Sprintf("%d,%s,%s,%d", id, row.cells[0], row.cells[1], row.count))
		}
	}
	return strings.Join(rows, " / ")
}

func TestEveryEditIsKeptUnderBothRules(t *testing.T) {
	long.Only(t)
	for seed := range *splitSeeds / 3 {
		for _, hold := range []string{"rows", "backlog"} {
			t.Run(fmt.Sprint(seed, hold), func(t *testing.T) {
				t.Parallel()
				s := newTeam(newLab(t), seed, hold == "backlog")
				for range 40 {
					s.step()
				}
				if got := s.finish(); got != s.wanted() {
					t.Fatalf(" got: %s\nwant: %s", got, s.wanted())
				}
			})
		}
	}
}
