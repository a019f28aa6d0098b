package files

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"tabletrail/internal/must"
)

// Whatever happens between imports of one sheet, each of its tallies is counted exactly once.
func TestEveryTallyCountsOnce(t *testing.T) {
	imports, refusals := 0, 0
	for seed := range uint64(20) {
		random, d := rand.New(rand.NewPCG(seed, 7)), exported(t, tallies)
		var sheet, others [3]int
		var story []string
		for range 30 {
			row, dirty := random.IntN(3), must.Get(d.repo.View()).Dirty()
			switch op := random.IntN(8); {
			case op < 2:
				sheet[row]++
				story = append(story, fmt.Sprint("tally ", row))
			case op == 2 && !dirty:
				others[row]++
				d.colleague(fmt.Sprint("UPDATE t SET n = n + 1 WHERE id = ", row+1))
				story = append(story, fmt.Sprint("colleague ", row))
			case op == 3 && dirty:
				d.commit()
				story = append(story, "commit")
			case op == 4 && dirty:
				d.discard()
				story = append(story, "discard")
			case op > 4:
				d.write("t.csv", fmt.Sprintf("id,n,note\n1,%d,a\n2,%d,b\n3,%d,c\n", 5+sheet[0], 5+sheet[1], 5+sheet[2]))
				story, imports = append(story, "import"), imports+1
				if _, err := ImportFile(t.Context(), d.repo, "t", d.path("t.csv"), update); err != nil {
					if refusals++; !strings.Contains(err.Error(), "Say which") {
						t.Fatal(err)
					}
					continue
				}
				want := fmt.Sprint(5+sheet[0]+others[0], 5+sheet[1]+others[1], 5+sheet[2]+others[2])
				if got := d.sql("SELECT n FROM t"); got != want {
					t.Fatalf("seed %d: got %s, want %s, after %q", seed, got, want, story)
				}
			}
		}
	}
	if refusals*20 > imports {
		t.Errorf("%d of %d imports asked for --base", refusals, imports)
	}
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
			if _, err := Export(t.Context(), d.repo, "t", &out, ExportOptions{}); err != nil || strings.Count(out.String(), "\n")%rows != 1 {
				t.Errorf("an export of %d lines: %v", strings.Count(out.String(), "\n"), err)
			}
		})
	}
	running.Wait()
	d.expect("SELECT count(*) FROM t", fmt.Sprint(writers*rows))
	if m := must.Get(recall(must.Get(d.repo.Notes()))); len(m.Records) != writers {
		t.Errorf("%d exports are remembered", len(m.Records))
	}
}
