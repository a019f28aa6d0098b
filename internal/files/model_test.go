package files

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/lab/long"
)

// A modelSheet is one person's copy of an export.
type modelSheet struct {
	labels []string
	// cells is what it holds, and tallied how much of that has been added since the export.
	cells, tallied [3]int
	// working and committed are what the database has taken of it.
	working, committed taken
}

type taken struct {
	tallied [3]int
	// ids are those of the imports that it has been.
	ids []string
}

func (s *modelSheet) text() string {
	return withLabels(fmt.Sprintf("id,n,note\n1,%d,a\n2,%d,b\n3,%d,c\n", s.cells[0], s.cells[1], s.cells[2]), s.labels)
}

// truth answers a question about the sheet.
func (s *modelSheet) truth(q *Question) Answer {
	at := slices.IndexFunc(q.Choices, func(c Choice) bool {
		id := c.Answer.SameAs[strings.LastIndex(c.Answer.SameAs, ",")+1:]
		return id == SameAsNone || slices.Contains(s.working.ids, id)
	})
	return q.Choices[at].Answer
}

// A tallyModel plays people who export, tally, mail, save over each other's files, and answer truthfully.
type tallyModel struct {
	*db
	random *rand.Rand
	sheets []*modelSheet
	others [3]int
	// unit makes every tally differ, since equal ones can't be told apart from a file's rows.
	unit  int
	story []string
}

func (m *tallyModel) want() (cells [3]int) {
	for row := range cells {
		cells[row] = 5 + m.others[row]
		for _, s := range m.sheets {
			cells[row] += s.working.tallied[row]
		}
	}
	return cells
}

func (d *db) lastRecord() *origin.Record {
	records := must.Get(origin.Recall(must.Get(d.repo.Metadata())))
	return records[len(records)-1]
}

func (m *tallyModel) step() {
	row := m.random.IntN(3)
	name := fmt.Sprint(m.random.IntN(2), ".csv")
	dirty := must.Get(m.repo.View()).Dirty()
	m.unit *= 2
	op := m.random.IntN(12)
	if len(m.sheets) == 0 || op == 0 {
		m.export("t", name)
		m.sheets = append(m.sheets, &modelSheet{labels: m.labels(name), cells: m.want()})
		m.story = append(m.story, "export "+name)
		return
	}
	at := m.random.IntN(len(m.sheets))
	s := m.sheets[at]
	switch {
	case op < 4:
		s.cells[row] += m.unit
		s.tallied[row] += m.unit
		m.story = append(m.story, fmt.Sprint("tally ", at, row))
	case op == 4 && s.tallied == [3]int{}:
		m.sheets = append(m.sheets, &modelSheet{labels: s.labels, cells: s.cells})
		m.story = append(m.story, fmt.Sprint("copy ", at))
	case op == 5 && !dirty:
		m.others[row] += m.unit
		m.colleague(fmt.Sprint("UPDATE t SET n = n + ", m.unit, " WHERE id = ", row+1))
		m.story = append(m.story, fmt.Sprint("colleague ", row))
	case op == 6 && dirty:
		m.commit()
		for _, s := range m.sheets {
			s.committed = s.working
		}
		m.story = append(m.story, "commit")
	case op == 7 && dirty:
		m.discard()
		for _, s := range m.sheets {
			s.working = s.committed
		}
		m.story = append(m.story, "discard")
	case op > 7:
		m.story = append(m.story, fmt.Sprint("import ", at, " as ", name))
		m.bringBack(s, name)
	}
}

// contested counts the cells that a sheet has tallied in since it was last imported, and that others have changed too.
func (m *tallyModel) contested(s *modelSheet) (n int64) {
	for row, now := range m.want() {
		if unseen := s.tallied[row] - s.working.tallied[row]; unseen != 0 && now != s.cells[row]-unseen {
			n++
		}
	}
	return n
}

func (m *tallyModel) bringBack(s *modelSheet, name string) {
	m.write(name, s.text())
	var clashes int64
	for o, asked := update, 0; ; asked++ {
		done, err := ImportFile(m.Context(), m.repo, "t", m.path(name), o)
		if err == nil {
			clashes = done.Conflicts
			break
		}
		q, ok := errors.AsType[*Question](err)
		if !ok || asked > 5 {
			m.Fatalf("%v, after %q", err, m.story)
		}
		m.story = append(m.story, "asked "+string(q.Kind))
		o.Answer(s.truth(q))
	}
	if contested := m.contested(s); clashes > contested {
		m.Fatalf("%d counts clash, and both sides changed %d, after %q", clashes, contested, m.story)
	}
	if s.working.tallied != s.tallied {
		s.working = taken{s.tallied, append(slices.Clip(s.working.ids), m.lastRecord().Edits)}
	}
	if clashes > 0 {
		m.addUp(clashes)
		m.story = append(m.story, "add up")
		for _, s := range m.sheets {
			s.committed = s.working
		}
	}
	if want := m.want(); m.sql("SELECT n FROM t") != fmt.Sprint(want[0], want[1], want[2]) {
		m.Fatalf("got %s, want %d, after %q", m.sql("SELECT n FROM t"), want, m.story)
	}
}

var modelSeeds = flag.Uint64("model-seeds", 30, "how many stories TestEveryTallyCountsOnce plays")

// Whatever happens to the sheets, each of their tallies is counted exactly once. Only a count that others changed too clashes.
func TestEveryTallyCountsOnce(t *testing.T) {
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			m := &tallyModel{db: newDB(t, tallies), random: rand.New(rand.NewPCG(seed, 7)), unit: 1}
			m.commit()
			if seed%2 == 0 {
				m.share()
			}
			for range 45 {
				m.step()
			}
		})
	}
}

func TestOneFileImportedManyTimesAtOnce(t *testing.T) {
	d := exported(t, tallies)
	d.save("t.csv", "t.csv", "1,5", "1,8", "3,5,c\n", "3,5,c\n,1,new\n")
	var running sync.WaitGroup
	for range 8 {
		running.Go(func() {
			if _, err := ImportFile(t.Context(), d.repo, "t", d.path("t.csv"), update); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	d.expect("SELECT n FROM t", "8 5 5 1")
}

// Imports take turns, and an export beside them sees each whole or not at all.
func TestImportsAndExportsAtOnce(t *testing.T) {
	const writers, rows = 6, 500
	d := newDB(t, "CREATE TABLE t (id INTEGER PRIMARY KEY)")
	var running sync.WaitGroup
	for w := range writers {
		running.Go(func() {
			text := "id\n"
			for i := range rows {
				text += fmt.Sprintln(i*writers + w)
			}
			if _, err := Import(t.Context(), d.repo, "t", strings.NewReader(text), ImportOptions{}); err != nil {
				t.Error(err)
			}
		})
		running.Go(func() {
			var out strings.Builder
			if _, err := Export(t.Context(), d.repo, "t", &out, ExportOptions{Name: "t.csv"}); err != nil || strings.Count(out.String(), "\n")%rows != 1 {
				t.Errorf("an export of %d lines: %v", strings.Count(out.String(), "\n"), err)
			}
		})
	}
	running.Wait()
	d.expect("SELECT count(*) FROM t", fmt.Sprint(writers*rows))
	if m := must.Get(origin.Recall(must.Get(d.repo.Metadata()))); len(m) != writers {
		t.Errorf("%d exports are remembered", len(m))
	}
}

// Whatever happens between imports of one sheet, each of its tallies is counted exactly once. Every tally is 1 here, so
// the sheet often equals a colleague's work by chance. An import asks just if it changes a cell that it has brought before.
func TestEqualTalliesOfOneSheetCountOnce(t *testing.T) {
	for seed := range uint64(long.Size(4, 20)) {
		random := rand.New(rand.NewPCG(seed, 7))
		m := &tallyModel{db: exported(t, tallies)}
		s := &modelSheet{labels: m.labels("t.csv"), cells: m.want()}
		m.sheets = append(m.sheets, s)
		for range 30 {
			row := random.IntN(3)
			dirty := must.Get(m.repo.View()).Dirty()
			switch op := random.IntN(8); {
			case op < 2:
				s.cells[row]++
				s.tallied[row]++
			case op == 2 && !dirty:
				m.others[row]++
				m.colleague(fmt.Sprint("UPDATE t SET n = n + 1 WHERE id = ", row+1))
			case op == 3 && dirty:
				m.commit()
				s.committed = s.working
			case op == 4 && dirty:
				m.discard()
				s.working = s.committed
			case op > 4:
				isAgain := func(row int) bool { return s.working.tallied[row] != 0 && s.working.tallied[row] != s.tallied[row] }
				_, err := ImportFile(t.Context(), m.repo, "t", m.path(m.write("t.csv", s.text())), ImportOptions{Mode: Update, DryRun: true})
				if asks := err != nil; asks != slices.ContainsFunc([]int{0, 1, 2}, isAgain) {
					t.Fatalf("seed %d: %v, with the tallies %d after %d", seed, err, s.tallied, s.working.tallied)
				}
				m.bringBack(s, "t.csv")
			}
		}
	}
}
