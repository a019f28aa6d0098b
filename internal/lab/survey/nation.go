package survey

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

// AllRegions is how many the national programme has.
const AllRegions = 200

const (
	regionColumn    = "region"
	numbersInRegion = 1_000_000

	// The largest region has 30 times the smallest, and this power makes that 4.3 times the mean.
	sizeRange, sizePower = 30, 1.39

	// One backlog in sharedEvery also writes shared tables, and one in fullEvery is a full copy's.
	sharedEvery, fullEvery = 20, 1000
	// movedEvery is among how many sites one moves.
	movedEvery = 50
)

// MovingCurator is the name of the backlog that moves sites.
const MovingCurator = "curator"

// RegionColumn returns the table and the column that name each site's region.
func (s *Survey) RegionColumn() string { return s.sites.Name + "." + regionColumn }

// withRegion adds that column to the sites' others, in a national programme.
func (s *Survey) withRegion(columns ...Column) []Column {
	if s.Spec.Regions == 0 {
		return columns
	}
	return append(columns, Column{Name: regionColumn, Type: "TEXT", draw: func(*rand.Rand) string { return s.Name }})
}

// divide gives a national programme its regions. Fewer than all are spread evenly over the same sizes.
func (s *Survey) divide() error {
	n := s.Spec.Regions
	switch {
	case n == 0 && !s.Spec.Health:
		return nil
	case n < 2 || n > AllRegions:
		return fmt.Errorf("%d regions are not from 2 to %d", n, AllRegions)
	case s.Spec.Single || s.Spec.Codes || s.Spec.Photos:
		return errors.New("a national programme can't have the one big table, crews' codes or photos")
	}
	size := func(i int) float64 { return math.Pow(sizeRange, math.Pow(1-float64(i)/float64(n-1), sizePower)) }
	total := 0.0
	for i := range n {
		total += size(i)
	}
	for i := range n {
		r := &Survey{Spec: s.Spec, Name: fmt.Sprintf("region-%03d", i+1), whole: s, position: i, weight: size(i) * float64(n) / total}
		r.Spec.Scale *= r.weight / AllRegions
		r.Spec.Seed = uint64(newStream(s.Spec.Seed, r.Name))
		r.addSurvey()
		s.Regions = append(s.Regions, r)
	}
	for _, t := range s.Tables {
		if t.isRegional() {
			s.gather(t)
		}
	}
	return nil
}

func (s *Survey) checkNational(shape Shape) error {
	plain := Shape{Laptops: shape.Laptops, Days: shape.Days, Earlier: shape.Earlier, Moves: shape.Moves}
	if s.Spec.Regions > 0 && shape != plain {
		return errors.New("a national programme has no pushers, hot rows, deleted samples or bulk changes")
	}
	if s.Spec.Health && shape.Moves {
		return errors.New("the health programme's clinics don't move")
	}
	return nil
}

// gather makes a table the union of the regions' tables of its name.
func (s *Survey) gather(t *Table) {
	t.Rows, t.Families = 0, 0
	for _, r := range s.Regions {
		part := r.table(t.Name)
		t.parts = append(t.parts, part)
		t.Rows += part.Rows
		t.Families += part.Families
	}
}

// table returns the one with a name, or nil.
func (s *Survey) table(name string) *Table {
	for _, t := range s.Tables {
		if t.Name == name {
			return t
		}
	}
	return nil
}

// isRegional reports whether foreign keys lead from a table to the sites.
func (t *Table) isRegional() bool {
	return slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Name == regionColumn || c.parent != nil && c.parent.isRegional() })
}

// Person returns the name of the survey's ith person of some kind.
func (s *Survey) Person(kind string, i int) string {
	if s.whole != nil {
		kind = s.Name + "-" + kind
	}
	return fmt.Sprintf("%s-%04d", kind, i)
}

// Own returns the shape of one region's work or, for the whole, that of the full copies', given a mean region's.
func (s *Survey) Own(mean Shape) Shape {
	times := s.weight
	if s.whole == nil {
		times = float64(len(s.Regions)) / fullEvery
	}
	scale := func(n int) int { return max(min(n, 1), int(math.Round(float64(n)*times))) }
	mean.Laptops, mean.Earlier = scale(mean.Laptops), scale(mean.Earlier)
	return mean
}

// planFullCopies returns the backlogs that span regions, each day's work in another, and then any curator's.
func (s *Survey) planFullCopies(shape Shape) (plan []*Backlog, err error) {
	byName := map[string]*Backlog{}
	own := s.Own(shape)
	for k := range own.Earlier + own.Laptops {
		b, _ := s.fullCopy(shape, k)
		byName[b.Name] = b
		plan = append(plan, b)
	}
	curator := &Backlog{Name: MovingCurator, Role: Curator, Commits: make([][]Change, 1)}
	for _, r := range s.Regions {
		p := &planner{Survey: r, taken: map[string]uint32{}}
		for _, stay := range p.stays(shape) {
			byName[stay.Name].Commits = append(byName[stay.Name].Commits, stay.Commits...)
		}
		curator.Commits[0] = append(curator.Commits[0], r.moves()...)
		err = errors.Join(err, p.err)
	}
	if shape.Moves {
		plan = append(plan, curator)
	}
	return plan, err
}

// fullCopy returns the kth backlog of a full copy, without its commits, and how many days it has.
func (s *Survey) fullCopy(shape Shape, k int) (b *Backlog, days int) {
	if earlier := s.Own(shape).Earlier; k >= earlier {
		return &Backlog{Name: s.Person("laptop", k-earlier), Role: Syncer}, shape.Days
	}
	return &Backlog{Name: s.Person("earlier", k), Role: Earlier}, 3
}

// stays returns each day that a full copy has worked in the region, as a backlog with that one's name.
func (p *planner) stays(shape Shape) (stays []*Backlog) {
	own := p.whole.Own(shape)
	day := 0
	for k := range own.Earlier + own.Laptops {
		b, days := p.whole.fullCopy(shape, k)
		for range days {
			if day%len(p.whole.Regions) == p.position {
				stays = append(stays, &Backlog{Name: b.Name, Role: b.Role, Commits: p.work(newStream(p.Spec.Seed, "stays").at(day), 1)})
			}
			day++
		}
	}
	return stays
}

// planRegion returns a region's backlogs, and what full copies do to its rows. One of its laptops corrects a cell that
// each full copy of the run has corrected too.
func (s *Survey) planRegion(mean Shape, seed uint64) (plan, stays []*Backlog, err error) {
	p := &planner{Survey: s, taken: map[string]uint32{}}
	stays = p.stays(mean)
	own := s.Own(mean)
	if plan, err = p.plan(own, seed); err != nil {
		return nil, nil, err
	}
	laptops := plan[own.Earlier:]
	for i, stay := range stays {
		if stay.Role == Syncer && len(laptops) > 0 {
			c := stay.Commits[1][0]
			c.Value = c.anotherValue(newStream(seed, stay.Name).at(s.position))
			laptops[i%len(laptops)].add(c)
		}
	}
	if moves := s.moves(); mean.Moves && len(moves) > 0 {
		stays = append(stays, &Backlog{Name: MovingCurator, Role: Curator, Commits: [][]Change{moves}})
	}
	return plan, stays, s.addSharedWork(mean, plan)
}

// add puts changes in a backlog's last commit.
func (b *Backlog) add(changes ...Change) {
	b.Commits[len(b.Commits)-1] = append(b.Commits[len(b.Commits)-1], changes...)
}

// addSharedWork has every twentieth backlog of the country add a note on a species, correct one and add to two tallies.
// In the run, every twentieth of those also corrects a species that a laptop far from it has corrected.
func (s *Survey) addSharedWork(mean Shape, plan []*Backlog) error {
	var before, all Shape
	for _, r := range s.whole.Regions {
		if r == s {
			before = all
		}
		all.Earlier += r.Own(mean).Earlier
		all.Laptops += r.Own(mean).Laptops
	}
	if 2*(max(all.Earlier, all.Laptops)/sharedEvery+1) > s.species.Rows*(len(s.species.Columns)-1) {
		return ErrTooSmall
	}
	earlier := s.Own(mean).Earlier
	for i, b := range plan[:earlier] {
		if n := before.Earlier + i; n%sharedEvery == 0 {
			b.add(s.whole.sharedWork(2 * (n / sharedEvery))...)
		}
	}
	half := (all.Laptops/sharedEvery + 1) / 2
	for i, b := range plan[earlier:] {
		n := before.Laptops + i
		if n%sharedEvery != 0 {
			continue
		}
		n /= sharedEvery
		b.add(s.whole.sharedWork(2*n + 1)...)
		if rival := n - half; rival >= 0 && rival < n && rival%(sharedEvery/2) == 0 {
			c := s.whole.sharedWork(2*rival + 1)[0]
			c.Value = c.anotherValue(newStream(s.Spec.Seed, "rivals").at(n))
			b.add(c)
		}
	}
	return nil
}

// sharedWork returns the nth set of changes to shared tables. The first corrects a cell that no other set does.
func (s *Survey) sharedWork(n int) []Change {
	r := newStream(s.Spec.Seed, "shared work").at(n)
	notes := s.notices
	species := s.species.Family(permute(n%s.species.Rows, s.species.Rows))[0]
	changes := []Change{
		correction(r, s.species, species, 1+n/s.species.Rows),
		{Op: Insert, Table: notes, Row: notes.complete(r, strconv.Itoa(notes.Rows+1+n))},
	}
	for _, f := range []int{0, 1 + r.IntN(s.tallies.Rows-1)} {
		changes = append(changes, Change{Op: Add, Table: s.tallies, Row: s.tallies.Family(f)[0], Column: 2, Value: strconv.Itoa(1 + r.IntN(3))})
	}
	return changes
}

// SplitName is that of the region which takes half of the largest one's sites.
const SplitName = "region-split"

// moves returns the changes that take some of a region's sites to the next region, or to the one that is split off.
func (s *Survey) moves() (changes []Change) {
	before := 0
	for _, r := range s.whole.Regions[:s.position] {
		before += r.sites.Rows
	}
	for f := range s.sites.Families {
		c := Change{Op: Update, Table: s.sites, Row: s.sites.Family(f)[0], Column: len(s.sites.Columns) - 1}
		switch {
		case (before+f)%movedEvery == 0:
			c.Value = s.whole.Regions[(s.position+1)%len(s.whole.Regions)].Name
		case s.position == 0 && f%2 == 1:
			c.Value = SplitName
		default:
			continue
		}
		changes = append(changes, c)
	}
	return changes
}
