package regions_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/lab/long"
)

var workers = []string{"ana", "ben", "cy", "di", "office", "office"}

// A day is sixty random turns.
type day struct {
	*world
	chance *rand.Rand
	// added sums the additions to counts of mayflies. Each has a bit of its own.
	added int64
}

func newDay(w *world, seed uint64) *day {
	w.sync(workers...)
	return &day{world: w, chance: rand.New(rand.NewPCG(seed, 1))}
}

func oneOf[T any](d *day, list ...T) T { return list[d.chance.IntN(len(list))] }

// exchangeAndCompare wants the north's tables right after each exchange of a long run, and not only in the end.
func (d *day) exchangeAndCompare() {
	d.Helper()
	d.exchange()
	if long.Size(0, 1) == 1 {
		const sums = "SELECT sum(n), (SELECT sum(seen) FROM species) FROM counts JOIN visits v ON v.id = visit JOIN sites s ON s.id = site WHERE region = 'north'"
		d.sync("tom")
		d.want("rita", sums, d.ask("tom", sums))
	}
}

// work commits a random edit of a visit among some. A few visits get most of them.
func (d *day) work(name string, turn int, among string, mayDelete bool) {
	pick, kind := math.Pow(d.chance.Float64(), 4), d.chance.IntN(5)
	if mayDelete {
		kind = d.chance.IntN(9)
	}
	visits := strings.Split(d.ask(name, "SELECT v.id FROM visits v JOIN sites s ON s.id = site WHERE "+among+" ORDER BY 1"), ", ")
	visit := visits[int(pick*float64(len(visits)))]
	if visit == "" {
		return
	}
	script := []string{
		"UPDATE visits SET depth = {turn} WHERE id = '{visit}'",
		"UPDATE visits SET note = 'note {turn}' WHERE id = '{visit}'",
		"INSERT INTO visits SELECT 'n{turn}', site, NULL, 1, NULL FROM visits WHERE id = '{visit}'; INSERT INTO counts VALUES ('n{turn}', 1, 0)",
		"UPDATE counts SET n = n + {bit} WHERE visit = '{visit}' AND species = 1",
		"UPDATE species SET seen = seen + {bit} WHERE id = 1",
		"UPDATE counts SET n = n + {bit} WHERE visit = '{visit}' AND species = 1",
		"DELETE FROM visits WHERE id = '{visit}'",
		"UPDATE visits SET id = 'k{turn}' WHERE id = '{visit}'",
		"UPDATE counts SET n = {turn} WHERE visit = '{visit}'",
	}[kind]
	if strings.Contains(script, "{bit}") {
		d.added += 1 << turn
	}
	d.edit(name, strings.NewReplacer("{turn}", fmt.Sprint(turn), "{visit}", visit, "{bit}", fmt.Sprint(1<<turn)).Replace(script))
}

func TestRandomDaysEndAsOnFullCopies(t *testing.T) {
	for seed := range uint64(long.Costly(2, 24)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bothWays(t, func(w *world) { playDay(w, seed) })
		})
	}
}

// playDay has a round after each sync.
func playDay(w *world, seed uint64) {
	d := newDay(w, seed)
	for turn := range 60 {
		switch name, dice := oneOf(d, workers...), d.chance.Float64(); {
		case dice < 0.35:
			d.sync(name)
			d.exchange()
		case dice < 0.39:
			d.reviewByAuthor(oneOf(d, "ours", "theirs"))
		case homes[name] == "":
			d.work(name, turn, "true", true)
		default:
			d.work(name, turn, "region = '"+homes[name]+"'", true)
		}
	}
	for _, name := range workers {
		d.sync(name)
		d.exchange()
	}
}

// reviewByAuthor reviews the one branch of the first author who has just one. Branches' names have hashes, and so their
// order is by chance.
func (d *day) reviewByAuthor(side string) {
	d.sync("tom")
	if branch := d.ask("tom", "SELECT min(branch) FROM trail_held GROUP BY author HAVING count(DISTINCT branch) = 1 ORDER BY author LIMIT 1"); branch != "" {
		d.review("tom", side, branch)
		d.exchange()
	}
}

func TestEachAdditionCountsOnceThoughSitesMoveAndRoundsAreLate(t *testing.T) {
	for seed := range uint64(long.Costly(2, 24)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withRegions(t, func(w *world) { playDayOfMoves(w, seed) })
		})
	}
}

// playDayOfMoves wants each addition counted once in the end.
func playDayOfMoves(w *world, seed uint64) {
	d := newDay(w, seed)
	for turn := range 60 {
		switch name, dice := oneOf(d, workers...), d.chance.Float64(); {
		case dice < 0.15:
			d.exchangeAndCompare()
		case dice < 0.45:
			d.sync(name)
		case dice < 0.7 && name == "office":
			d.edit(name, fmt.Sprint("UPDATE sites SET region = iif(region = 'north', 'south', 'north') WHERE id = ", oneOf(d, 1, 1, 3)))
		default:
			d.work(name, turn, "true", false)
		}
	}
	d.sync(workers...)
	d.settleKeepingCounts()
	d.want("tom", "SELECT sum(n) - 80 + (SELECT seen FROM species WHERE id = 1) FROM counts WHERE species = 1", fmt.Sprint(d.added))
}

func TestEachAdditionCountsOnceThoughLaptopsMergeAndBacklogsWaitWhole(t *testing.T) {
	for seed := range uint64(long.Costly(2, 24)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withRegions(t, func(w *world) {
				if seed%2 == 0 {
					holdBacklogs(w)
				}
				d := newDay(w, seed)
				for turn := range 60 {
					switch name, dice := oneOf(d, workers...), d.chance.Float64(); {
					case dice < 0.12:
						d.exchangeAndCompare()
					case dice < 0.34:
						d.sync(name)
					case dice < 0.42:
						d.pull(name)
					case dice < 0.5 && homes[name] == "north":
						d.syncOnStick(name)
					case dice < 0.56 && name == "office":
						d.edit(name, "UPDATE sites SET region = iif(region = 'north', 'south', 'north') WHERE id = 1")
					default:
						d.work(name, turn, "true", false)
					}
				}
				d.sync(workers...)
				d.settleKeepingCounts()
				d.want("tom", "SELECT sum(n) - 80 + (SELECT seen FROM species WHERE id = 1) FROM counts WHERE species = 1", fmt.Sprint(d.added))
			})
		})
	}
}

// settleKeepingCounts reviews until nothing waits. It adds up every count, and takes the landed side of every other cell.
func (d *day) settleKeepingCounts() {
	db := d.db("tom")
	for try := 0; ; try++ {
		d.exchange()
		d.sync("tom")
		if len(d.waiting("tom")) == 0 {
			return
		}
		_, err := db.Review(d.Context(), tabletrail.ReviewOptions{})
		d.check(err)
		for range 5 {
			_, _ = db.Resolve(d.Context(), tabletrail.ResolveOptions{Take: "add"})
			_, _ = db.Resolve(d.Context(), tabletrail.ResolveOptions{Take: "ours", Pick: func(c *tabletrail.Conflict) bool {
				return c.Kind == "cell" && (c.Table == "visits" || c.Table == "sites")
			}})
		}
		if left := d.ask("tom", "SELECT * FROM trail_conflicts"); left != "" || try == 5 {
			d.Fatalf("the reviews don't end: %s; %s", left, d.ask("tom", "SELECT * FROM trail_held"))
		}
		d.sync("tom")
	}
}
