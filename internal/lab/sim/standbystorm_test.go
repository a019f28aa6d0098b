package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/base/async"
)

// A crowd is a pair with many laptops, which take the flags of TestStorm.
type crowd struct {
	*pair
	t    *testing.T
	team []*Laptop
}

func playCrowd(t *testing.T, hasStandby, photos bool, play func(crowd)) {
	storm := stormOfFlags()
	config := Config{Seed: storm.Seed, Sites: 6, Signs: true, Photos: photos, Faults: storm.Faults, MergeCost: storm.MergeCost, Large: true, Log: logTo()}
	result := Run(t, config, func(w *World) {
		w.calm = true
		c := crowd{pair: newPair(w, false), t: t}
		if hasStandby {
			c.declare()
		}
		for i := range storm.Laptops {
			c.team = append(c.team, c.join(fmt.Sprint("field", i), c.first))
			c.team[i].Link = storm.Link
		}
		play(c)
	})
	if result.Err != nil {
		t.Error(result.Err)
	}
}

// storm has each of some laptops make visits, and then sync within a window. It returns the sorted times until their work
// was safe, and the laptops that were not closed then.
func (c crowd) storm(title string, team []*Laptop, visits int, closing float64, meanwhile func()) (safe []time.Duration, open []*Laptop) {
	var working sync.WaitGroup
	for _, l := range team {
		r := c.Random(title + l.Name)
		for range visits {
			v := Visit{Site: r.Int64N(int64(c.Sites))}
			if c.Photos && r.IntN(8) == 0 {
				v.photoSeed, v.PhotoBytes = r.Uint64(), 3000
			}
			c.visit(l, v)
		}
	}
	before, said := c.requests(), map[string]int{}
	c.locked(func() { c.calm = false })
	for _, l := range team {
		r := c.Random(l.Name + title)
		closes := r.Float64() < closing
		if !closes {
			open = append(open, l)
		}
		working.Go(func() {
			async.Pause(c.ctx, time.Duration(r.Int64N(int64(*window))))
			told := c.sync(l, closes)
			c.locked(func() {
				said[told.String()]++
				if told.saved > 0 {
					safe = append(safe, told.saved)
				}
			})
		})
	}
	meanwhile()
	working.Wait()
	c.Calm()
	slices.Sort(safe)
	after := c.requests()
	c.t.Logf("%s: %d safe, p50 %v, p99 %v. Requests for each: %.1f to the first host, %.1f to the second. %v", title, len(safe),
		Percentile(safe, 50), Percentile(safe, 99), float64(after[0]-before[0])/float64(len(team)), float64(after[1]-before[1])/float64(len(team)), said)
	return safe, open
}

func (c crowd) requests() (n [2]int) {
	c.locked(func() {
		n = [2]int{c.result.Counts["requests to the "+c.first.name], c.result.Counts["requests to the "+c.second.name]}
	})
	return n
}

func (c crowd) want(safe []time.Duration, n, percentile int, most time.Duration) {
	if len(safe) != n || Percentile(safe, percentile) > most {
		c.t.Errorf("want all %d safe, with a p%d within %v", n, percentile, most)
	}
}

func silent(*Laptop) Fault { return Stalled }

func TestWhatAStandbyCostsAStorm(t *testing.T) {
	var alone time.Duration
	playCrowd(t, false, false, func(c crowd) {
		safe, _ := c.storm("storm", c.team, 2, *lids, func() {})
		alone = Percentile(safe, 50)
	})
	playCrowd(t, true, false, func(c crowd) {
		safe, _ := c.storm("storm", c.team, 2, *lids, func() {})
		c.want(safe, len(c.team), 50, alone+300*time.Millisecond)
	})
	playCrowd(t, true, false, func(c crowd) {
		c.fail(c.second, silent)
		safe, _ := c.storm("storm with a silent standby", c.team, 2, *lids, func() {})
		c.want(safe, len(c.team), 50, alone+1300*time.Millisecond)
	})
}

// The laptops that were closed are thrown away.
func TestTheHomeIsDestroyedAtTheStormsPeak(t *testing.T) {
	playCrowd(t, true, true, func(c crowd) {
		_, open := c.storm("storm", c.team, 2, 0.75, func() {
			async.Pause(c.ctx, *window/2)
			c.fail(c.first, silent)
			c.empty(c.first)
		})
		c.promote()
		c.settle(c.second, append(open, c.curator))
		t.Logf("%d visits and %d photos were owed", c.result.Counts["visits that were owed"], c.result.Counts["photos that were owed"])
	})
}

func TestLaptopsReturnFromAnOutage(t *testing.T) {
	playCrowd(t, true, false, func(c crowd) {
		team := c.team[:min(20, len(c.team))]
		c.fail(c.first, silent)
		for day := range 5 {
			safe, _ := c.storm(fmt.Sprint("outage, day ", day+1), team, 1, 0, func() {})
			c.want(safe, len(team), 99, 15*time.Second)
		}
		c.fail(c.first, nil)
		safe, _ := c.storm("return", team, 1, 0, func() {})
		c.want(safe, len(team), 99, 5*time.Second)
		c.settle(c.first, nil)
	})
}
