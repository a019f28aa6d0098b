package merge_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
)

// This model knows nothing of bases or of recorded additions. Each sighting adds its own power of four to one COUNTER, so
// the tables show how often each was counted, which must be once or not at all. Whoever counts a sighting or takes it
// back casts a vote. Where the votes that no later one has seen agree, the tables must agree with them.

type sighting struct {
	cell   place
	weight int64
	// assigned says that the column was an INTEGER when the sighting was entered.
	assigned bool
}

type place struct {
	table string
	row   int
}

type vote struct {
	sighting int
	counted  bool
	saw      knowledge
	// decided says that somebody cast it to settle a clash.
	decided bool
}

// A moment is a commit of the history, and what the model says of it.
type moment struct {
	name string
	// votes and counted hold the votes that it knows of, and the sightings that its tables count.
	votes, counted knowledge
	// parent is nil unless it has just one.
	parent *moment
	// past holds the moment and its ancestors.
	past []*moment
}

// A season says what happens in a history besides counting and merging.
type season struct {
	undoing, copying, retyping, curating bool
}

type census struct {
	*lab
	season
	random    *rand.Rand
	sightings []sighting
	votes     []vote
	moments   []*moment
	heads     map[string]*moment
}

// In the tables a and b the rows are there from the start. In found, people insert them. In loose, which has no key,
// each sighting is a row.
const censusTables = `CREATE TABLE a (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO a VALUES (0, 0), (1, 0);
	CREATE TABLE b (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO b VALUES (0, 0), (1, 0);
	CREATE TABLE found (id INTEGER PRIMARY KEY, n COUNTER, name TEXT); CREATE TABLE loose (id INTEGER, n COUNTER)`

func TestRandomHistoriesCountEachSightingOnce(t *testing.T) {
	long.Only(t)
	for name, s := range map[string]season{
		"reverts, restores and typed totals": {undoing: true},
		"restores from other branches":       {undoing: true, copying: true},
		"changes of type":                    {retyping: true},
		"two curators":                       {curating: true},
		"all at once":                        {undoing: true, retyping: true, curating: true},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(l *lab, random *rand.Rand) {
				c := &census{lab: l, season: s, random: random, heads: map[string]*moment{}}
				c.play()
			})
		})
	}
}

func (c *census) play() {
	c.exec(censusTables).commit()
	laptops := []string{"ana", "ben", "caz", "dev"}
	first := &moment{name: "main", votes: knowledge{}, counted: knowledge{}}
	first.past = []*moment{first}
	c.moments = first.past
	for _, name := range laptops {
		c.heads[name] = first
	}
	for range 50 {
		laptop := oneOf(c.random, laptops)
		head := c.heads[laptop]
		switch choice := c.random.IntN(20); {
		case choice < 6:
			c.heads[laptop] = c.pull(head, c.recent())
		case choice < 7:
			c.heads[laptop] = c.pull(head, c.recent(), c.recent(), c.recent())
		case choice < 11 && c.undoing:
			c.heads[laptop] = c.revert(head, c.recentIn(head.past))
		case choice < 13 && c.undoing:
			c.heads[laptop] = c.restore(head)
		case choice < 15 && c.undoing:
			c.heads[laptop] = c.typeTotal(head)
		case choice == 15 && c.retyping:
			c.heads[laptop] = c.retype(head)
		case choice > 17 && c.curating:
			c.heads[laptop] = c.curateTwice(head, c.recent())
		default:
			c.heads[laptop] = c.count(head)
		}
	}
}

func oneOf[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

func (c *census) recent() *moment { return c.recentIn(c.moments) }

func (c *census) recentIn(moments []*moment) *moment {
	return oneOf(c.random, moments[max(0, len(moments)-7):])
}

// read returns the sightings that the working set counts, in the cells that no conflict row is about.
func (c *census) read() (counted knowledge, clashing map[place]bool) {
	counted, clashing = knowledge{}, map[place]bool{}
	for _, row := range c.rows("SELECT table_name, row_key ->> 0 FROM trail_conflicts") {
		table, key, _ := strings.Cut(row, ",")
		if table == "loose" { // the conflict row's key is a hidden one
			clashing[place{table, 0}] = true
			clashing[place{table, 1}] = true
			continue
		}
		id, err := strconv.Atoi(key)
		c.ok(err)
		clashing[place{table, id}] = true
	}
	sums := map[place]int64{}
	for _, table := range []string{"a", "b", "found", "loose"} {
		for _, row := range c.rows("SELECT id, sum(n) FROM " + table + " GROUP BY id") {
			cell := place{table: table}
			sum := int64(0)
			_, err := fmt.Sscanf(row, "%d,%d", &cell.row, &sum)
			c.ok(err)
			sums[cell] = sum
		}
	}
	for i, s := range c.sightings {
		if sums[s.cell] > 0 && sums[s.cell]/s.weight%4 == 1 {
			counted[i] = true
			sums[s.cell] -= s.weight
		}
	}
	for cell, rest := range sums {
		if rest != 0 && !clashing[cell] {
			c.Fatalf("%v is off by %s in base 4: something was counted or taken back twice", cell, strconv.FormatInt(rest, 4))
		}
	}
	return counted, clashing
}

// newSighting makes a sighting in a cell, and returns its number.
func (c *census) newSighting(cell place) int {
	s := sighting{cell: cell, weight: 1}
	for _, other := range c.sightings {
		if other.cell == cell {
			s.weight *= 4
		}
	}
	s.assigned = cell.table == "a" && !c.view().Data.Catalog.Table("a").HasCounter()
	c.sightings = append(c.sightings, s)
	return len(c.sightings) - 1
}

// start checks out a moment, and returns its child to be.
func (c *census) start(head *moment) *moment {
	next := &moment{name: fmt.Sprint("m", len(c.moments)), votes: maps.Clone(head.votes), counted: maps.Clone(head.counted), parent: head}
	next.past = append(slices.Clone(head.past), next)
	c.fork(next.name, head.name)
	return next
}

func (c *census) cast(m *moment, sighting int, counted bool) {
	c.votes = append(c.votes, vote{sighting: sighting, counted: counted, saw: maps.Clone(m.votes)})
	m.votes[len(c.votes)-1] = true
	delete(m.counted, sighting)
	if counted {
		m.counted[sighting] = true
	}
}

// finish commits what is uncommitted, and checks the tables against the model.
func (c *census) finish(m *moment, what string) *moment {
	c.Log(m.name, what)
	if err := c.tryCommit(); !errors.Is(err, repo.ErrNothingToCommit) {
		c.ok(err)
	}
	if counted, _ := c.read(); !maps.Equal(counted, m.counted) {
		c.Fatalf("the tables count the sightings %v, want %v", slices.Sorted(maps.Keys(counted)), slices.Sorted(maps.Keys(m.counted)))
	}
	if m.parent != nil && c.head(m.name).Hash == c.head(m.parent.name).Hash {
		return m.parent
	}
	c.moments = append(c.moments, m)
	return m
}

func (c *census) sight(m *moment) string {
	cell := place{oneOf(c.random, []string{"a", "a", "b", "loose"}), c.random.IntN(2)}
	if c.curating && c.random.IntN(2) == 0 {
		cell = place{"found", len(c.moments) / 6}
	}
	n := c.newSighting(cell)
	c.cast(m, n, true)
	sql := fmt.Sprintf("INSERT INTO %s VALUES (%d, %d)", cell.table, cell.row, c.sightings[n].weight)
	if cell.table == "found" { // with a name, so that no row looks like another whose key was corrected
		sql = strings.Replace(sql, ")", fmt.Sprintf(", '%d')", cell.row), 1)
	}
	if cell.table != "loose" {
		sql += " ON CONFLICT DO UPDATE SET n = n + excluded.n"
	}
	c.exec(sql)
	return fmt.Sprint("sighting ", n, " ", c.sightings[n])
}

func (c *census) count(head *moment) *moment {
	m := c.start(head)
	return c.finish(m, "after "+head.name+" counts "+c.sight(m))
}

func (c *census) retype(head *moment) *moment {
	m := c.start(head)
	to := "COUNTER"
	if c.view().Data.Catalog.Table("a").HasCounter() {
		to = "INTEGER"
	}
	c.exec("ALTER TABLE a ALTER COLUMN n TYPE " + to)
	return c.finish(m, "after "+head.name+" changes to "+to)
}

// typeTotal counts a sighting by typing the new total.
func (c *census) typeTotal(head *moment) *moment {
	m := c.start(head)
	cell := place{"b", c.random.IntN(2)}
	n := c.newSighting(cell)
	c.cast(m, n, true)
	total := c.rows(fmt.Sprintf("SELECT n + %d FROM b WHERE id = %d", c.sightings[n].weight, cell.row))[0]
	c.exec(fmt.Sprintf("UPDATE b SET n = %s WHERE id = %d", total, cell.row))
	return c.finish(m, fmt.Sprint("after ", head.name, " types sighting ", n, " and counts ", c.sight(m)))
}

func (c *census) revert(head, target *moment) *moment {
	if target.parent == nil {
		return head
	}
	m := c.start(head)
	for n := range c.sightings {
		if was := target.parent.counted[n]; was != target.counted[n] && was != m.counted[n] {
			c.cast(m, n, was)
		}
	}
	err := c.tryRevert(target.name)
	if errors.Is(err, repo.ErrAlreadyUndone) {
		return head
	}
	c.ok(err)
	_, clashing := c.read()
	if clashing[place{"loose", 0}] {
		return head
	}
	c.settleRightly(m, clashing)
	return c.finish(m, "after "+head.name+" reverts "+target.name)
}

func (c *census) restore(head *moment) *moment {
	from := c.recentIn(head.past)
	if c.copying {
		from = c.recent()
	}
	m := c.start(head)
	tables := oneOf(c.random, [][]string{nil, {"a"}, {"b", "loose"}})
	c.restoreFrom(from.name, tables...)
	for n, s := range c.sightings {
		if (from.counted[n] != m.counted[n] || c.copiesDecision(m, from, n)) && (tables == nil || slices.Contains(tables, s.cell.table)) {
			c.cast(m, n, from.counted[n])
		}
	}
	what := fmt.Sprint("after ", head.name, " restores ", tables, " from ", from.name)
	if c.random.IntN(2) == 0 {
		what += " and counts " + c.sight(m)
	}
	return c.finish(m, what)
}

// copiesDecision reports whether a restore brings a decision on a sighting. That is a vote even if it changes no count.
func (c *census) copiesDecision(m, from *moment, sighting int) bool {
	return slices.ContainsFunc(c.standingVotes(from.votes, sighting), func(n int) bool { return c.votes[n].decided && !m.votes[n] })
}

// standing returns what the standing votes on a sighting say.
func (c *census) standing(known knowledge, sighting int) (verdicts map[bool]bool) {
	verdicts = map[bool]bool{}
	for _, n := range c.standingVotes(known, sighting) {
		verdicts[c.votes[n].counted] = true
	}
	return verdicts
}

// standingVotes returns the known votes on a sighting that no other has seen.
func (c *census) standingVotes(known knowledge, sighting int) (standing []int) {
	for n := range known {
		overruled := false
		for later := range known {
			overruled = overruled || c.votes[later].sighting == sighting && c.votes[later].saw[n]
		}
		if c.votes[n].sighting == sighting && !overruled {
			standing = append(standing, n)
		}
	}
	return standing
}

// open merges moments into one, and checks each cell that no conflict row is about. It returns the others.
func (c *census) open(head *moment, others ...*moment) (m *moment, clashing map[place]bool) {
	m = c.start(head)
	m.parent = nil
	var names []string
	for _, other := range others {
		names = append(names, other.name)
		maps.Copy(m.votes, other.votes)
		m.past = append(m.past, other.past...)
	}
	m.past = append(slices.DeleteFunc(slices.Clone(c.moments), func(old *moment) bool { return !slices.Contains(m.past, old) }), m)
	c.Log(m.name, "after", head.name, "merges", names)
	c.merge(names...)
	counted, clashing := c.read()
	m.counted = knowledge{}
	for n, s := range c.sightings {
		verdicts := c.standing(m.votes, n)
		for i := 1; i < len(others); i++ {
			// Between its sources, a merge of several decides as a vote of its own would.
			known := maps.Clone(head.votes)
			for _, other := range others[:i] {
				maps.Copy(known, other.votes)
			}
			if disputed := c.standing(known, n); len(disputed) > 1 {
				verdicts = disputed
			}
		}
		switch {
		case len(verdicts) > 1 && clashing[s.cell]:
			c.Logf("sighting %d is in dispute, and so is its cell", n)
			c.cast(m, n, head.counted[n])
			c.votes[len(c.votes)-1].decided = true
		case len(verdicts) > 1:
			c.cast(m, n, counted[n])
		case verdicts[true]:
			m.counted[n] = true
		}
		if !clashing[s.cell] && counted[n] != m.counted[n] {
			c.Fatalf("sighting %d %v is counted: %v, against all standing votes", n, s, counted[n])
		}
	}
	return m, clashing
}

func (c *census) pull(head *moment, others ...*moment) *moment {
	m, clashing := c.open(head, others...)
	if len(others) == 1 {
		c.checkClashes(head, others[0], clashing)
	}
	if len(others) > 1 && len(clashing) > 0 || clashing[place{"loose", 0}] {
		return head // checked, but not settled
	}
	c.settleRightly(m, clashing)
	return c.finish(m, "is merged")
}

// checkClashes demands that additions never clash, and that values which were set in an INTEGER always do.
func (c *census) checkClashes(ours, theirs *moment, clashing map[place]bool) {
	for cell := range clashing {
		if !c.undoing && cell.table != "found" && !c.assignedIn(cell, ours, theirs) {
			c.Fatalf("%v clashes needlessly: %s", cell, c.rows("SELECT * FROM trail_conflicts"))
		}
	}
	for n, s := range c.sightings {
		changed := func(m, other *moment) bool {
			return slices.ContainsFunc(slices.Collect(maps.Keys(m.counted)), func(n int) bool { return c.sightings[n].cell == s.cell && !other.counted[n] })
		}
		if !c.undoing && s.assigned && ours.counted[n] != theirs.counted[n] && changed(ours, theirs) && changed(theirs, ours) && !clashing[s.cell] {
			c.Fatalf("sighting %d %v was set in an INTEGER, but was added to another change", n, s)
		}
	}
}

func (c *census) assignedIn(cell place, ours, theirs *moment) bool {
	for n, s := range c.sightings {
		if s.cell == cell && s.assigned && (ours.counted[n] || theirs.counted[n]) {
			return true
		}
	}
	return false
}

// settleRightly gives each cell in conflict the count that the model has for it.
func (c *census) settleRightly(m *moment, clashing map[place]bool) {
	for cell := range clashing {
		var sum int64
		for n, s := range c.sightings {
			if s.cell == cell && m.counted[n] {
				sum += s.weight
			}
		}
		tangle := fmt.Sprintf("kind = 'tangle' AND table_name = '%s' AND row_key = '[%d]'", cell.table, cell.row)
		if len(c.rows("SELECT 1 FROM trail_conflicts WHERE "+tangle)) > 0 { // which takes no value
			c.exec("UPDATE trail_conflicts SET take = iif(ours = '{}', 'theirs', 'ours') WHERE " + tangle)
			c.exec(fmt.Sprintf("UPDATE %s SET n = %d WHERE id = %d", cell.table, sum, cell.row))
		}
		c.exec(fmt.Sprintf(`UPDATE trail_conflicts SET value = iif(kind = 'delete', json_object('id', %[1]d, 'n', %[2]d, 'name', '%[1]d'), %[2]d)
			WHERE table_name = '%[3]s' AND row_key = '[%[1]d]'`, cell.row, sum, cell.table))
	}
}

// curateTwice has two curators settle one merge alike and go on counting. Their work must then merge cleanly.
func (c *census) curateTwice(head, other *moment) *moment {
	side := oneOf(c.random, []merge.Side{merge.Ours, merge.Theirs})
	byValue := c.undoing || c.random.IntN(3) == 0
	var curators []*moment
	for range 2 {
		m, clashing := c.open(head, other)
		if len(clashing) == 0 {
			return c.finish(m, "is merged")
		}
		if clashing[place{"loose", 0}] {
			return head
		}
		if byValue {
			c.settleRightly(m, clashing)
		} else {
			c.resolve(side)
			counted, _ := c.read()
			for n := range c.sightings {
				if counted[n] != m.counted[n] {
					c.cast(m, n, counted[n])
				}
			}
		}
		curators = append(curators, c.finish(m, "is settled"))
	}
	for i, m := range curators {
		if !c.retyping {
			curators[i] = c.count(m)
		}
	}
	m, clashing := c.open(curators[0], curators[1])
	for cell := range clashing {
		if slices.ContainsFunc(c.sightings, func(s sighting) bool { return s.cell == cell }) && c.knewOf(cell, head, other) {
			c.Fatalf("two curators decided alike, but %v clashes: %s", cell, c.rows("SELECT * FROM trail_conflicts"))
		}
	}
	c.settleRightly(m, clashing)
	return c.finish(m, "is merged")
}

// knewOf reports whether any of the moments counts a sighting in a cell.
func (c *census) knewOf(cell place, moments ...*moment) bool {
	for n, s := range c.sightings {
		if s.cell == cell && slices.ContainsFunc(moments, func(m *moment) bool { return m.counted[n] }) {
			return true
		}
	}
	return false
}
