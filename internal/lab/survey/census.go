package survey

import (
	"context"
	"fmt"
	"hash/maphash"
	"iter"
	"maps"
	"math"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A Copy is a fresh one of a region or of the whole.
type Copy interface {
	// Scan passes on every row of a table. It may use a row's memory again.
	Scan(ctx context.Context, t *Table, each func(Row)) error
	// Held returns the rows that wait for a curator.
	Held(ctx context.Context) ([]HeldRow, error)
}

// A HeldRow is one that waits.
type HeldRow struct {
	Backlog, RowID string
	Cells          map[string]string // by column, as that backlog has them; nil if it deletes the row
}

// An Ending is what a national run has come to, by the whole survey's account.
type Ending struct {
	Shape  Shape
	Seed   uint64
	Landed map[string]bool // by backlog
	Held   []HeldRow
}

// A Census says what every row of a national programme must be, and which region must have it. It knows nothing of how
// merging or exchanging works: the right table is the survey with every change of the landed backlogs made, but for the
// rows that are held. It keeps sums of hashes, and makes the rows again only to name one that is wrong.
type Census struct {
	// Wrong lists what is amiss among the held rows and the clashes.
	Wrong []string

	whole *Survey
	Ending
	held map[[2]string]HeldRow // by backlog and row

	mu     sync.Mutex
	sums   map[[2]string]*sums // by region and table; the whole's have no region
	shared []Change            // that regions have made
	doubts *doubts
	left   map[string]bool // the witnesses that have moved to another region
}

// Census works out what must be there after a run.
func (s *Survey) Census(ctx context.Context, end Ending) (*Census, error) {
	c := &Census{whole: s, Ending: end, held: map[[2]string]HeldRow{}, sums: map[[2]string]*sums{}, doubts: newDoubts(), left: map[string]bool{}}
	for _, h := range end.Held {
		c.held[[2]string{h.Backlog, h.RowID}] = h
	}
	err := c.eachRegion(ctx, func(r *Survey, work []*Backlog) {
		moved := r.moved(work)
		own := map[[2]string]*sums{}
		changes := c.applied(work)
		for t, row := range r.rowsAfter(true, changes) {
			sumsIn(own, r.regionOf(moved, t, row), t).add(t, row)
		}
		shared := slices.DeleteFunc(changes, func(c Change) bool { return c.Table.isRegional() })
		c.mu.Lock()
		defer c.mu.Unlock()
		for at, sum := range own {
			sumsIn(c.sums, at[0], s.table(at[1])).merge(sum)
			sumsIn(c.sums, "", s.table(at[1])).merge(sum)
		}
		c.shared = append(c.shared, shared...)
		c.noteDoubts(r, work, moved)
	})
	for t, row := range s.rowsAfter(false, c.shared) {
		sumsIn(c.sums, "", t).add(t, row)
	}
	c.Wrong = c.judgeDoubts()
	return c, err
}

// HasLeft reports whether the row of a backlog's witness is no longer in the region where it was made.
func (c *Census) HasLeft(witness Change) bool { return c.left[witness.RowID()] }

// eachRegion calls do side by side for every region, with all the work on its rows.
func (c *Census) eachRegion(ctx context.Context, do func(*Survey, []*Backlog)) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, r := range c.whole.Regions {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			plan, stays, err := r.planRegion(c.Shape, c.Seed)
			if err == nil {
				do(r, slices.DeleteFunc(append(plan, stays...), func(b *Backlog) bool { return !c.Landed[b.Name] }))
			}
			return err
		})
	}
	return group.Wait()
}

// applied returns those of some backlogs' changes that are not held.
func (c *Census) applied(work []*Backlog) (changes []Change) {
	for _, b := range work {
		for _, change := range b.Changes() {
			if !c.isHeld(b.Name, change.RowID()) {
				changes = append(changes, change)
			}
		}
	}
	return changes
}

func (c *Census) isHeld(backlog, row string) bool {
	_, is := c.held[[2]string{backlog, row}]
	return is
}

// rowsAfter yields the rows of the regional tables or else of the shared ones, parents first, with some changes made.
func (s *Survey) rowsAfter(regional bool, changes []Change) iter.Seq2[*Table, Row] {
	inserts, edits := map[*Table][]Row{}, map[string][]Change{}
	for _, c := range changes {
		if c.Op == Insert {
			inserts[c.Table] = append(inserts[c.Table], c.Row)
		} else {
			edits[c.RowID()] = append(edits[c.RowID()], c)
		}
	}
	return func(yield func(*Table, Row) bool) {
		for _, t := range s.Tables {
			if t.isRegional() != regional {
				continue
			}
			for row := range t.rowsAnd(inserts[t]) {
				if row = edited(row, edits[t.RowID(row)]); row != nil && !yield(t, row) {
					return
				}
			}
		}
	}
}

// rowsAnd yields a table's rows, and then some more.
func (t *Table) rowsAnd(more []Row) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for f := range t.Families + 1 {
			rows := more
			if f < t.Families {
				rows = t.Family(f)
			}
			if slices.ContainsFunc(rows, func(row Row) bool { return !yield(row) }) {
				return
			}
		}
	}
}

// edited changes a row in place. It returns nil for one that is deleted.
func edited(row Row, changes []Change) Row {
	for _, c := range changes {
		switch c.Op {
		case Update:
			row[c.Column] = c.Value
		case Add:
			row[c.Column] = strconv.Itoa(integer(row[c.Column]) + integer(c.Value))
		default:
			return nil
		}
	}
	return row
}

// moved returns, by row, the new region of all that some backlogs take out of this one, or add beneath a site that leaves.
func (s *Survey) moved(work []*Backlog) map[string]string {
	moved := map[string]string{}
	var inserts []Change
	for _, b := range work {
		for _, c := range b.Changes() {
			if c.Table == s.sites {
				moved[c.RowID()] = c.Value
			} else if c.Op == Insert {
				inserts = append(inserts, c)
			}
		}
	}
	if len(moved) == 0 {
		return nil
	}
	for t, row := range s.rowsAfter(true, inserts) {
		for i, column := range t.Columns {
			if column.parent != nil && moved[column.parent.RowID(row[i:])] != "" {
				moved[t.RowID(row)] = moved[column.parent.RowID(row[i:])]
			}
		}
	}
	return moved
}

func (s *Survey) regionOf(moved map[string]string, t *Table, row Row) string {
	if moved != nil && moved[t.RowID(row)] != "" {
		return moved[t.RowID(row)]
	}
	return s.Name
}

// Check compares every row of a copy with the census, and also what it lists as held. The whole has no region's name.
// An error means that it couldn't tell.
func (c *Census) Check(ctx context.Context, region string, db Copy) (a Audit, err error) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, t := range c.whole.Tables {
		group.Go(func() error {
			rows, wrong, err := c.checkTable(ctx, region, db, t)
			mu.Lock()
			defer mu.Unlock()
			a.RowsChecked += rows
			a.Wrong = append(a.Wrong, wrong...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return a, err
	}
	held, err := db.Held(ctx)
	a.Wrong = append(a.Wrong, c.checkHeld(region, held)...)
	return a, err
}

func (c *Census) checkTable(ctx context.Context, region string, db Copy, t *Table) (count int, wrong []string, err error) {
	var want, got sums
	if !t.isRegional() {
		region = ""
	}
	if sum := c.sums[[2]string{region, t.Name}]; sum != nil {
		want = *sum
	}
	err = db.Scan(ctx, t, func(row Row) {
		got.add(t, row)
		count++
	})
	if err != nil || got == want {
		return count, nil, err
	}
	slot := firstDifference(&want, &got)
	isSuspect := func(row Row) bool { return slotOf(row) == slot }
	found := rows{}
	err = db.Scan(ctx, t, func(row Row) {
		if isSuspect(row) {
			found[t.RowID(row)] = slices.Clone(row)
		}
	})
	if err != nil {
		return count, nil, err
	}
	due, err := c.rowsOf(ctx, region, t, isSuspect)
	return count, []string{describeDifference(t, due, found)}, err
}

// rowsOf returns some of the rows that a table should have in a region, or with no name in the whole.
func (c *Census) rowsOf(ctx context.Context, region string, t *Table, isWanted func(Row) bool) (rows, error) {
	due := rows{}
	var mu sync.Mutex
	keep := func(s *Survey, moved map[string]string, changes []Change) {
		for other, row := range s.rowsAfter(t.isRegional(), changes) {
			if other.Name == t.Name && isWanted(row) && (region == "" || s.regionOf(moved, other, row) == region) {
				mu.Lock()
				due[t.RowID(row)] = row
				mu.Unlock()
			}
		}
	}
	if !t.isRegional() {
		keep(c.whole, nil, c.shared)
		return due, nil
	}
	return due, c.eachRegion(ctx, func(r *Survey, work []*Backlog) { keep(r, r.moved(work), c.applied(work)) })
}

// describeDifference names the first row in which two sets differ.
func describeDifference(t *Table, due, found rows) string {
	for _, id := range slices.Concat(slices.Sorted(maps.Keys(due)), slices.Sorted(maps.Keys(found))) {
		if !sameRow(t, due[id], found[id]) {
			return fmt.Sprintf("%s is %q, and should be %q", id, found[id], due[id])
		}
	}
	return t.Name + " has a row twice"
}

// sums add up the hashes of rows, in slots by their first cells. The order of the rows doesn't matter.
type sums [256]uint64

var hashSeed = maphash.MakeSeed()

func slotOf(row Row) int { return int(maphash.String(hashSeed, row[0]) % uint64(len(sums{}))) }

func sumsIn(all map[[2]string]*sums, region string, t *Table) *sums {
	at := [2]string{region, t.Name}
	if all[at] == nil {
		all[at] = new(sums)
	}
	return all[at]
}

func (s *sums) add(t *Table, row Row) {
	var h uint64
	for i, cell := range row {
		of := maphash.String(hashSeed, cell)
		if t.Columns[i].Type == double && cell != "" {
			if x, err := strconv.ParseFloat(cell, 64); err == nil {
				of = math.Float64bits(x + 0) // which makes minus zero zero
			}
		}
		h = mix(h+1) ^ of
	}
	s[slotOf(row)] += mix(h)
}

func (s *sums) merge(other *sums) {
	for i, sum := range other {
		s[i] += sum
	}
}

func firstDifference(a, b *sums) (slot int) {
	for a[slot] == b[slot] {
		slot++
	}
	return slot
}
