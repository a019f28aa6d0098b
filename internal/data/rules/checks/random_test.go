package checks_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

var seeds = flag.Int("seeds", 8, "how many random surveys to play")

// Each # stands for a small number, and @ for a large one. A capture's note is its name for life.
var edits = []string{
	"INSERT INTO captures (id, visit, kind, wgt, note) VALUES (##, #, (SELECT min(code) FROM species), #0 + #, 'n@')",
	"INSERT INTO captures (id, visit, kind, wgt, note) VALUES (##, 1, (SELECT max(code) FROM species), #0, 'n@')",
	"UPDATE captures SET wgt = #0 WHERE id % 5 = # - 1",
	"UPDATE captures SET kind = (SELECT max(code) FROM species) WHERE id % 5 = # - 1",
	"UPDATE captures SET ticks = ticks + # + 2 WHERE id <= #",
	"UPDATE captures SET visit = # WHERE id = #",
	"UPDATE captures SET id = ## WHERE id = #",
	"DELETE FROM captures WHERE id = #",
	"UPDATE visits SET id = # WHERE id = #",
	"UPDATE visits SET plot = 3 - plot WHERE id = #",
	"UPDATE species SET maxwgt = #0 WHERE code = (SELECT max(code) FROM species)",
	"UPDATE species SET code = 'S#' WHERE code = (SELECT max(code) FROM species)",
}

// A sight is one capture, as plain SQL says the three checks see it.
type sight struct {
	key string
	// own has, by check, the row's cells that it reads. met has its inputs, if its condition holds.
	own, met map[string]string
}

func sights(p apitest.Person) map[string]sight {
	all := map[string]sight{}
	byCheck := func(cells []string) map[string]string {
		return map[string]string{"heavy": cells[0], "shut": cells[1], "ticks": cells[2]}
	}
	for _, line := range ask(p, `SELECT c.note, 'captures[' || c.id || ']', c.kind || '/' || c.wgt, c.visit, c.ticks,
		iif(c.wgt > s.maxwgt, c.wgt || '/' || s.maxwgt, '-'), iif(NOT p.open, 'shut', '-'), iif(c.ticks > 10, c.ticks, '-')
		FROM captures c JOIN species s ON s.code = c.kind JOIN visits v ON v.id = c.visit JOIN plots p ON p.id = v.plot`) {
		cells := strings.Fields(line)
		all[cells[0]] = sight{cells[1], byCheck(cells[2:]), byCheck(cells[5:])}
	}
	return all
}

// doubtful returns the captures that meet a check with other inputs than before, and with other cells of their own.
func doubtful(before, after map[string]sight) (keys []string) {
	for name, now := range after {
		for check, inputs := range now.met {
			if was := before[name]; inputs != "-" && now.own[check] != was.own[check] && inputs != was.met[check] {
				keys = append(keys, now.key)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

// No member's sync lands a doubtful row. One that is up to date lands whole unless it has such a row, and the laptop says so first.
func TestRandomWorkLandsUnlessItIsDoubtful(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			s := newSurvey(t)
			send(s.ines, "UPDATE captures SET note = 'first' || id")
			chance := rand.New(rand.NewPCG(seed, 0))
			for turn := range 12 {
				p := []apitest.Person{s.ana, s.ben}[chance.IntN(2)]
				isCurrent := turn < 2 || chance.IntN(2) == 0
				if chance.IntN(3) == 0 {
					s.answerAll([]string{"ours", "theirs"}[chance.IntN(2)])
				}
				if turn < 2 {
					send(s.ana, "")
					send(s.ben, "")
				} else if isCurrent {
					send(p, "")
				}
				send(s.ines, "")
				before, hadHeld := sights(s.ines), ask(s.ines, "SELECT 1 FROM trail_held") != nil
				editAtRandom(p, chance)
				expected, warned := doubtful(before, sights(p)), warnedOf(p)
				report := send(p, "")
				send(s.ines, "")
				if landed := doubtful(before, sights(s.ines)); landed != nil {
					t.Fatalf("%s have landed", landed)
				}
				if isCurrent && (!slices.Equal(warned, expected) || !hadHeld && (report.HeldRows > 0) != (expected != nil)) {
					t.Fatalf("%s are doubtful, the laptop warned of %s, and these wait:\n%s", expected, warned, ask(s.ines, "SELECT row_key, reason FROM trail_held"))
				}
			}
		})
	}
}

func editAtRandom(p apitest.Person, chance *rand.Rand) {
	for range 1 + chance.IntN(4) {
		edit := strings.ReplaceAll(edits[chance.IntN(len(edits))], "@", fmt.Sprint(chance.Uint64()))
		for strings.Contains(edit, "#") {
			edit = strings.Replace(edit, "#", fmt.Sprint(1+chance.IntN(5)), 1)
		}
		if _, err := p.DB.Exec(p.Context(), edit); err == nil { // many break a constraint
			p.Log(p.DB.Author, edit)
		}
	}
}

func warnedOf(p apitest.Person) (keys []string) {
	status, err := p.DB.Status(p.Context())
	if err != nil {
		p.Fatal(err)
	}
	for _, d := range status.Doubts {
		for key := range d.Keys() {
			keys = append(keys, "captures["+strings.TrimPrefix(key, "id = ")+"]")
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}
