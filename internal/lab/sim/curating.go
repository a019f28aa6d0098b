package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"tabletrail/internal/repo"
)

// parts are what a seed about curating has, beyond curators who race to settle clashes.
type parts struct {
	// north is merged with main both ways, and stick is a carrier that most laptops share.
	north, stick bool
	rules        bool
	rejections   bool
	// typed has people type counts, besides adding to them.
	typed bool
}

func drawParts(seed uint64, v Variant) parts {
	if v.Photos {
		return parts{stick: dice(seed).with("stick")%2 == 0}
	}
	has := func(name string) bool {
		return v.Curated && dice(seed).with(name)%2 == 0 && (v.Only == "" || strings.Contains(v.Only, name))
	}
	return parts{north: has("north"), stick: has("stick"), rules: has("rules"), rejections: has("rejections"), typed: has("typed")}
}

// addCurating makes the seed one about what waits. Its changes are small, and most of them clash.
func (c *chaos) addCurating() {
	r := c.Random("curating")
	c.steps = 3 + r.IntN(3)
	c.clashing = pick(r, 0.3, 0.7)
	c.heavy = pick(r, 0, 0, 0.3)
	c.huge = 0
	c.giants = 0
	if c.parts.typed {
		c.typing = pick(r, 0.1, 0.3)
		c.clashing = pick(r, 0, 0.3)
	}
	// Faults and odd deeds are the other seeds' matter, so a few of those do.
	r.Shuffle(len(c.deeds), func(a, b int) { c.deeds[a], c.deeds[b] = c.deeds[b], c.deeds[a] })
	c.deeds = c.deeds[:3]
	add := func(wanted bool, times int, d deed) {
		if wanted {
			c.deeds = append(c.deeds, slices.Repeat([]deed{d}, times)...)
		}
	}
	add(true, 3, (*chaos).workAndSync)
	add(true, 4, (*chaos).curate)
	add(c.parts.north, 3, (*chaos).mergeOtherBranch)
	add(c.parts.stick, 5, (*chaos).useStick)
}

// hireCurators returns the laptops of those who do little but review.
func (c *chaos) hireCurators(first *Laptop) (hired []*Laptop) {
	if !c.TakesSides {
		return nil
	}
	for i := range 2 {
		l := first.Copy(fmt.Sprint("curator", i))
		l.curates = true
		hired = append(hired, l)
	}
	return hired
}

// testRules gives a visit, now and then, changes that a rule is about.
func (c *chaos) testRules(v *Visit, r *rand.Rand) {
	v.namesSpecies = r.IntN(4) == 0
	v.restocks = r.IntN(3) == 0
	if r.IntN(3) > 0 {
		return
	}
	c.locked(func() {
		if c.culled < blocks {
			v.culls = []int64{c.culled}
			c.culled++
		}
	})
}

// curate settles some of what waits, and takes its time, so that another curator may be at it too. Under rules anybody
// else just works.
func (c *chaos) curate(l *Laptop, r *rand.Rand) {
	if c.Rules && !l.curates {
		c.workAndSync(l, r)
		return
	}
	_ = l.Fetch()
	d := dice(r.Uint64())
	if c.parts.rejections && r.IntN(3) == 0 {
		_ = l.reject(d)
		return
	}
	if l.Merge(func(branch string) bool { return branch == l.branch }) != nil {
		return
	}
	all := r.IntN(2) == 0
	_ = l.review(func(branch string) bool { return all || d.with(branch)%2 == 0 }, r.IntN(4) == 0)
	if r.IntN(4) == 0 {
		c.work(l, r)
	}
	c.pause(r)
	_, _ = l.Sync()
}

// mergeOtherBranch merges north into main, or main into north.
func (c *chaos) mergeOtherBranch(l *Laptop, r *rand.Rand) {
	_ = l.Fetch()
	other := map[string]string{north: repo.MainBranch, repo.MainBranch: north}[l.branch]
	if r.IntN(2) == 0 {
		_ = l.Merge(func(branch string) bool { return branch == l.branch })
	}
	_ = l.Merge(func(branch string) bool { return branch == other })
	if r.IntN(4) == 0 {
		_ = l.Push(l.branch)
		return
	}
	c.workAndSync(l, r)
}

// useStick syncs with the stick, and at times pulls what keeps the work waiting there.
func (c *chaos) useStick(l *Laptop, r *rand.Rand) {
	if !l.inCrew {
		c.workAndSync(l, r)
		return
	}
	for range r.IntN(3) {
		c.work(l, r)
	}
	if s, _ := l.syncStick(); s.WaitsWhole && r.IntN(2) == 0 {
		_ = l.mergeFrom(c.stick.name, func(branch string) bool { return branch == l.branch })
		_, _ = l.syncStick()
	}
}

// lastCurator returns the laptop that empties a branch's queue for review. In a seed about curating that is a new one,
// which has no work of its own that might wait.
func (c *chaos) lastCurator(branch string, team []*Laptop) *Laptop {
	if !c.TakesSides {
		return team[0]
	}
	l, err := c.Clone("office")
	c.Check(err)
	l.curates = c.Rules
	if branch != repo.MainBranch {
		c.Check(l.Switch(branch))
	}
	return l
}
