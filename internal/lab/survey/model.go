package survey

import (
	"slices"
	"strconv"
)

// A model holds every row that any backlog touches, and a sample of the others.
type model struct {
	entries map[string]*entry
	order   []string
	grown   map[*Table]int
}

type entry struct {
	table     *Table
	key       Row  // has the row's key, whether or not it exists
	row       Row  // nil while it doesn't exist
	inserted  bool // by a backlog
	touchedBy []*Backlog
}

// sampledFamilies is how many families of each table are checked, touched or not.
const sampledFamilies = 200

// newModel returns the model of the survey before any backlog.
func newModel(s *Survey, plan []*Backlog) *model {
	m := &model{entries: map[string]*entry{}, grown: map[*Table]int{}}
	for _, b := range plan {
		for _, c := range b.Changes() {
			e := m.track(c.Table, c.Row, c.Op == Insert)
			e.touchedBy = append(e.touchedBy, b)
		}
	}
	for _, t := range s.Tables {
		for f := t.Families - 1; f >= 0; f -= 1 + t.Families/sampledFamilies {
			for _, row := range t.Family(f) {
				m.track(t, row, false)
			}
		}
	}
	return m
}

func (m *model) track(t *Table, row Row, inserted bool) *entry {
	id := t.RowID(row)
	if m.entries[id] == nil {
		e := &entry{table: t, key: row, inserted: inserted}
		if !inserted {
			e.row = slices.Clone(row)
		}
		m.entries[id] = e
		m.order = append(m.order, id)
	}
	return m.entries[id]
}

// probes names each row of the model, in the form that read takes.
func (m *model) probes() []Change {
	probes := make([]Change, len(m.order))
	for i, id := range m.order {
		probes[i] = Change{Table: m.entries[id].table, Row: m.entries[id].key}
	}
	return probes
}

func (m *model) land(b *Backlog, held map[string]bool) {
	if b.Bulk != nil {
		m.rewrite(b.Bulk, held)
	}
	for _, c := range b.Changes() {
		if !held[c.RowID()] {
			m.apply(c)
		}
	}
}

func (m *model) apply(c Change) {
	e := m.entries[c.RowID()]
	switch c.Op {
	case Insert:
		e.row = c.Row
		m.grown[c.Table]++
	case Delete:
		e.row = nil
		m.grown[c.Table]--
	case Update:
		e.row[c.Column] = c.Value
	case Add:
		e.row[c.Column] = strconv.Itoa(integer(e.row[c.Column]) + integer(c.Value))
	}
}

// rewrite applies a bulk change, which was made before its author had anyone's new rows.
func (m *model) rewrite(bulk *Bulk, held map[string]bool) {
	for id, e := range m.entries {
		if !e.inserted && e.row != nil && !held[id] {
			bulk.Rewrite(e.table, e.row)
		}
	}
}

func (m *model) rowCount(t *Table) int { return t.Rows + m.grown[t] }

// integer is 0 for text that is no number, which then fails whatever comparison it is in.
func integer(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}

func sameRow(t *Table, a, b Row) bool {
	if len(a) != len(b) {
		return false
	}
	for i := range a {
		if !t.Columns[i].Same(a[i], b[i]) {
			return false
		}
	}
	return true
}
