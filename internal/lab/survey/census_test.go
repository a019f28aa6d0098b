package survey

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
)

// A memoryCopy has rows by table and id.
type memoryCopy struct {
	tables map[string]rows
	held   []HeldRow
}

func (m *memoryCopy) Scan(_ context.Context, t *Table, each func(Row)) error {
	for _, row := range m.tables[t.Name] {
		each(row)
	}
	return nil
}

func (m *memoryCopy) Held(context.Context) ([]HeldRow, error) { return m.held, nil }

// with returns a row as a change leaves it.
func (m *memoryCopy) with(c Change) Row {
	if c.Op == Insert {
		return c.Row
	}
	return edited(slices.Clone(m.tables[c.Table.Name][c.RowID()]), []Change{c})
}

func (m *memoryCopy) apply(c Change) {
	if row := m.with(c); row == nil {
		delete(m.tables[c.Table.Name], c.RowID())
	} else {
		m.tables[c.Table.Name][c.RowID()] = row
	}
}

// A country is a run whose every answer is right, until a test plants a wrong one. Of two that clash, the later is held.
type country struct {
	*Survey
	end    Ending
	plan   []*Backlog
	copies map[string]*memoryCopy // by region
}

func newCountry(moves, health bool) *country {
	s := must.Get(New(Spec{Scale: 0.002, Seed: 1, Regions: 3, Health: health}))
	c := &country{Survey: s, end: Ending{Shape: Shape{Laptops: 7, Days: 1, Earlier: 1, Moves: moves}, Seed: 1, Landed: map[string]bool{}}}
	for _, part := range append(slices.Clone(s.Regions), s) {
		c.plan = append(c.plan, must.Get(part.Plan(c.end.Shape, 1))...)
	}
	whole := &memoryCopy{tables: map[string]rows{}}
	for _, t := range s.Tables {
		whole.tables[t.Name] = rows{}
		for row := range t.rowsAnd(nil) {
			whole.tables[t.Name][t.RowID(row)] = row
		}
	}
	written := map[[2]any]bool{}
	for _, b := range c.plan {
		c.end.Landed[b.Name] = true
		clashing := map[string]bool{}
		for _, change := range b.Changes() {
			cell := [2]any{change.RowID(), change.Column}
			clashing[change.RowID()] = clashing[change.RowID()] || change.Op == Update && written[cell]
			written[cell] = change.Op == Update
		}
		for _, change := range b.Changes() {
			if clashing[change.RowID()] {
				whole.hold(b, change)
			} else {
				whole.apply(change)
			}
		}
	}
	c.copies = map[string]*memoryCopy{"": whole}
	c.divide()
	return c
}

func (m *memoryCopy) hold(b *Backlog, c Change) {
	if last := len(m.held) - 1; last < 0 || m.held[last].RowID != c.RowID() {
		m.held = append(m.held, HeldRow{Backlog: b.Name, RowID: c.RowID(), Cells: map[string]string{}})
		for i, cell := range m.with(c) {
			m.held[last+1].Cells[c.Table.Columns[i].Name] = cell
		}
	}
	m.held[len(m.held)-1].Cells[c.Table.Columns[c.Column].Name] = c.Value
}

// regionOf follows a row's foreign keys to its site.
func (c *country) regionOf(t *Table, row Row) string {
	for i, column := range t.Columns {
		if p := column.parent; p != nil && p.isRegional() {
			return c.regionOf(p, c.copies[""].tables[p.Name][p.RowID(row[i:])])
		}
	}
	return row[len(row)-1]
}

// divide cuts the regions from the whole.
func (c *country) divide() {
	whole := c.copies[""]
	for _, site := range whole.tables["sites"] {
		name := site[len(site)-1]
		if c.copies[name] != nil {
			continue
		}
		part := &memoryCopy{tables: map[string]rows{}}
		for _, t := range c.Tables {
			part.tables[t.Name] = maps.Clone(whole.tables[t.Name])
			maps.DeleteFunc(part.tables[t.Name], func(_ string, row Row) bool { return t.isRegional() && c.regionOf(t, row) != name })
		}
		part.held = slices.DeleteFunc(slices.Clone(whole.held), func(h HeldRow) bool { return !strings.HasPrefix(h.Backlog, name) })
		c.copies[name] = part
	}
}

// fork returns a country that can be changed apart from this one.
func (c *country) fork() *country {
	other := *c
	other.end.Landed = maps.Clone(c.end.Landed)
	other.copies = map[string]*memoryCopy{}
	for name, m := range c.copies {
		other.copies[name] = &memoryCopy{tables: map[string]rows{}, held: slices.Clone(m.held)}
		for table, all := range m.tables {
			other.copies[name].tables[table] = maps.Clone(all)
		}
	}
	return &other
}

func (c *country) verdict(t *testing.T) string {
	c.end.Held = c.copies[""].held
	census := must.Get(c.Census(t.Context(), c.end))
	wrong := census.Wrong
	for name, m := range c.copies {
		for _, text := range must.Get(census.Check(t.Context(), name, m)).Wrong {
			wrong = append(wrong, "<"+name+"> "+text)
		}
	}
	return strings.Join(wrong, "\n")
}

// find returns the first of a kind of change that a laptop of the largest region makes to a table.
func (c *country) find(op Op, table string) (*Backlog, Change) {
	for _, b := range c.plan {
		for _, change := range b.Changes() {
			if b.Role == Syncer && change.Op == op && change.Table.Name == table {
				return b, change
			}
		}
	}
	panic("there is no such change")
}

// everywhere makes a change in the whole, and in the largest region.
func (c *country) everywhere(do func(*memoryCopy)) {
	do(c.copies[""])
	do(c.copies[largest])
}

const largest, smallest = "region-001", "region-003"

func TestARightCountryPasses(t *testing.T) {
	for _, kind := range [][2]bool{{false, false}, {true, false}, {false, true}} {
		moves := kind[0]
		c := newCountry(moves, kind[1])
		if wrong := c.verdict(t); wrong != "" {
			t.Error(wrong)
		}
		if isSplit := c.copies[SplitName] != nil; isSplit != moves {
			t.Errorf("with moves %t, whether a region was split is %t", moves, isSplit)
		}
		// Two laptops of one region clash, two regions in a shared row, and a full copy with a region.
		if held := c.copies[""].held; len(held) != 3 || !strings.HasPrefix(held[1].RowID, c.species.Name+"(") || strings.HasPrefix(held[1].Backlog, largest) {
			t.Errorf("held: %v", held)
		}
	}
}

var plantedInCountry = []struct {
	name, want string
	plant      func(*country)
}{
	{"a count that never reached the whole", "<> species_counts(", func(c *country) {
		_, count := c.find(Insert, "species_counts")
		delete(c.copies[""].tables["species_counts"], count.RowID())
	}},
	{"a count that left its region", "<region-001> species_counts(", func(c *country) {
		_, count := c.find(Insert, "species_counts")
		delete(c.copies[largest].tables["species_counts"], count.RowID())
	}},
	{"a row that is there twice", "has a row twice", func(c *country) {
		_, count := c.find(Insert, "species_counts")
		c.copies[""].tables["species_counts"]["again"] = count.Row
	}},
	{"a correction that is lost at both levels", "<> samples(", func(c *country) {
		_, change := c.find(Update, "samples")
		change.Value = change.Row[change.Column]
		c.everywhere(func(m *memoryCopy) { m.apply(change) })
	}},
	{"an addition that counts twice", "<> tallies(1)", func(c *country) {
		_, change := c.find(Add, "tallies")
		c.everywhere(func(m *memoryCopy) { m.apply(change) })
	}},
	{"a shared row that a region never got", "<region-003> species_notes(", func(c *country) {
		_, note := c.find(Insert, "species_notes")
		delete(c.copies[smallest].tables["species_notes"], note.RowID())
	}},
	{"another region's row", "<region-003> visits(", func(c *country) {
		_, visit := c.find(Insert, "visits")
		c.copies[smallest].apply(visit)
	}},
	{"work that the log lacks", "should be []", func(c *country) {
		b, _ := c.find(Insert, "visits")
		delete(c.end.Landed, b.Name)
	}},
	{"a side picked silently", "picked silently", func(c *country) {
		for _, m := range c.copies {
			m.held = nil
		}
	}},
	{"a hold without a clash", "clashes with nothing", func(c *country) {
		b, count := c.find(Insert, "species_counts")
		c.everywhere(func(m *memoryCopy) {
			delete(m.tables["species_counts"], count.RowID())
			m.held = append(m.held, HeldRow{Backlog: b.Name, RowID: count.RowID()})
		})
	}},
	{"a hold under another's name", "doesn't change it", func(c *country) { c.copies[""].held[0].Backlog = "region-003-laptop-0000" }},
	{"a held row without its author's value", "lacks a change", func(c *country) { c.copies[largest].held[0].Cells = map[string]string{} }},
	{"a hold that its region doesn't list", "not listed here", func(c *country) { c.copies[largest].held = nil }},
	{"a hold that the whole doesn't list", "not in the whole", func(c *country) { c.copies[""].held = c.copies[""].held[1:] }},
	{"another region's hold", "of another region", func(c *country) { c.copies[smallest].held = c.copies[""].held }},
}

func TestPlantedFaultsInACountryAreFound(t *testing.T) {
	right := newCountry(false, false)
	for _, test := range plantedInCountry {
		c := right.fork()
		test.plant(c)
		if wrong := c.verdict(t); !strings.Contains(wrong, test.want) {
			t.Errorf("%s: want %q, and got %q", test.name, test.want, wrong)
		}
	}
}

func TestRegionsAreAsUnevenAsTheProgrammes(t *testing.T) {
	s := must.Get(New(Spec{Scale: 1, Regions: AllRegions}))
	mean := Shape{Laptops: 50, Earlier: 125}
	most, least := s.Regions[0].Own(mean), s.Regions[AllRegions-1].Own(mean)
	if most.Earlier < 535 || most.Earlier > 545 || least.Earlier != 18 || s.Own(mean).Laptops != 10 {
		t.Errorf("the largest has %+v, the smallest %+v, and the full copies %+v", most, least, s.Own(mean))
	}
	total := 0
	for _, table := range s.Tables {
		total += table.Rows
	}
	if total < 24.9e6 || total > 25.1e6 {
		t.Errorf("there are %d rows", total)
	}
}
