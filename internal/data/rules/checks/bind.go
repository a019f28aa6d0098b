package checks

import (
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
)

// A hop leads from some columns of a row to the one row of a table that has their values in a key.
type hop struct {
	from []int
	to   *table.Layout
	key  []int
	// goal is the same for all hops to that key.
	goal string
	// toParent says that a foreign key does the same.
	toParent bool
}

// An input is a cell that a condition reads: one of the row's own, or one of the row that some hops lead to.
type input struct {
	hops   []hop
	table  *table.Layout
	column int
	// from and to say where the condition has it.
	from, to int
}

// A mention is a token that names a column or, if that is -1, a table.
type mention struct {
	sqltext.Token
	table  *table.Layout
	column int
}

// A binding says what the names in a check's condition stand for in one catalog.
type binding struct {
	catalog  *table.Catalog
	table    *table.Layout
	inputs   []input
	mentions []mention
}

func bind(c Check, catalog *table.Catalog) (*binding, error) {
	b := &binding{catalog: catalog, table: catalog.Table(c.Table)}
	if b.table == nil || b.table.IsReserved() {
		return nil, fmt.Errorf("%w: %s", table.ErrNoTable, c.Table)
	}
	names := sqltext.Identifiers(c.Condition)
	tokens := sqltext.Tokens(c.Condition)
	end := 0
	for i, t := range tokens {
		var in input
		var err error
		switch r := sqltext.NewReader(c.Condition, tokens[i:]); {
		case t.Pos < end:
			continue
		case r.Accept("(", "SELECT"):
			in, err = b.readSelect(r)
			end = r.Taken()
		case t.IsName() && r.Peek(1).Is("."), slices.Contains(names, t) && b.table.Position(t.Unquoted()) >= 0:
			in, err = b.readPath(r)
			end = r.Taken()
		default:
			continue
		}
		if err != nil {
			return nil, err
		}
		for n, h := range in.hops {
			in.hops[n].goal = fmt.Sprint(h.to.Name, h.key)
		}
		in.from = t.Pos
		in.to = end
		b.inputs = append(b.inputs, in)
	}
	return b, nil
}

// column notes a token that must name a column of a table, and returns that one's position.
func (b *binding) column(l *table.Layout, t sqltext.Token) (int, error) {
	at := l.Position(t.Unquoted())
	if at < 0 {
		return 0, fmt.Errorf("no such column: %s.%s", l.Name, t.Unquoted())
	}
	b.mentions = append(b.mentions, mention{t, l, at})
	return at, nil
}

func names(t sqltext.Token, l *table.Layout) bool {
	return table.Fold(t.Unquoted()) == table.Fold(l.Name)
}

// readPath reads a column, which may follow some steps to parents, as in visit.plot.open.
func (b *binding) readPath(r *sqltext.Reader) (in input, err error) {
	in.table = b.table
	name := r.Next()
	for ; r.Accept("."); name = r.Next() {
		links := b.linksNamed(in.table, name)
		switch {
		case len(links) == 1:
			in.hops = append(in.hops, hop{from: links[0].ChildColumns, to: links[0].Target, key: links[0].TargetColumns, toParent: true})
			in.table = links[0].Target
		case len(links) > 1:
			return in, fmt.Errorf("%s has several foreign keys that %s may mean: name a column that only one has", in.table.Name, name.Unquoted())
		case names(name, b.table) && in.hops == nil:
			b.mentions = append(b.mentions, mention{name, b.table, -1})
		default:
			return in, fmt.Errorf("%s is neither a column of %s that has a foreign key, nor a table that it refers to", name.Unquoted(), in.table.Name)
		}
	}
	in.column, err = b.column(in.table, name)
	return in, err
}

// linksNamed returns the foreign keys of a table that a token may stand for: those of a column, or else those to another table.
func (b *binding) linksNamed(child *table.Layout, name sqltext.Token) []*table.Link {
	at := child.Position(name.Unquoted())
	own := slices.DeleteFunc(slices.Clone(b.catalog.Links()), func(link *table.Link) bool { return link.Child != child || link.Broken != nil })
	where := func(fits func(*table.Link) bool) []*table.Link {
		return slices.DeleteFunc(slices.Clone(own), func(link *table.Link) bool { return !fits(link) })
	}
	links := where(func(link *table.Link) bool { return slices.Equal(link.ChildColumns, []int{at}) })
	if len(links) == 0 {
		links = where(func(link *table.Link) bool { return slices.Contains(link.ChildColumns, at) })
	}
	if len(links) > 0 {
		b.mentions = append(b.mentions, mention{name, child, at})
		return links
	}
	if links = where(func(link *table.Link) bool { return link.Target != child && names(name, link.Target) }); len(links) > 0 {
		b.mentions = append(b.mentions, mention{name, links[0].Target, -1})
	}
	return links
}

var errSelect = errors.New("a check reads another table by a foreign key, as in species.maxwgt, or by a key, as in (SELECT maxwgt FROM species WHERE code = species)")

// readSelect reads the rest of (SELECT COLUMN FROM TABLE WHERE KEY = COLUMN AND ...).
func (b *binding) readSelect(r *sqltext.Reader) (in input, err error) {
	wanted := r.Next()
	r.Expect("FROM")
	name := r.Next()
	if in.table = b.catalog.Table(name.Unquoted()); in.table == nil || in.table.IsReserved() {
		return in, errSelect
	}
	b.mentions = append(b.mentions, mention{name, in.table, -1})
	h := hop{to: in.table}
	for more := r.Accept("WHERE"); more; more = r.Accept("AND") {
		if err := b.readEquality(r, &h); err != nil {
			return in, err
		}
	}
	isKey := func(p *table.Path) bool { return p.Unique && sameColumns(p.Columns, h.key) }
	if !r.Accept(")") || len(h.key) == 0 || !slices.ContainsFunc(in.table.Paths, isKey) {
		return in, errSelect
	}
	h.toParent = slices.ContainsFunc(b.catalog.Links(), func(link *table.Link) bool {
		return link.Child == b.table && link.Target == h.to && slices.Equal(link.ChildColumns, h.from) && slices.Equal(link.TargetColumns, h.key)
	})
	in.hops = []hop{h}
	in.column, err = b.column(in.table, wanted)
	return in, err
}

func sameColumns(a, b []int) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// readEquality adds a column of each table to a hop. As in SQL, a bare name that both have is the inner table's.
func (b *binding) readEquality(r *sqltext.Reader, h *hop) error {
	for side := range 2 {
		name := r.Next()
		isInner := h.to.Position(name.Unquoted()) >= 0
		l := map[bool]*table.Layout{true: h.to, false: b.table}
		if r.Accept(".") {
			if isInner = names(name, h.to); !names(name, l[isInner]) {
				return errSelect
			}
			b.mentions = append(b.mentions, mention{name, l[isInner], -1})
			name = r.Next()
		}
		at, err := b.column(l[isInner], name)
		if err != nil || side == 0 && !r.Accept("=") {
			return errSelect
		}
		if isInner {
			h.key = append(h.key, at)
		} else {
			h.from = append(h.from, at)
		}
	}
	if len(h.key) != len(h.from) {
		return errSelect
	}
	return nil
}

// Renamed returns a check that was written for one catalog in the names of another. What either lacks keeps its name.
func (c Check) Renamed(from, to *table.Catalog) Check {
	if from.Hash() == to.Hash() {
		return c
	}
	b, err := bind(c, from)
	if err != nil {
		return c
	}
	sources := table.MatchTables(from, to)
	newName := func(m mention) string {
		at := slices.Index(sources, from.Position(m.table.Name))
		if at < 0 {
			return ""
		} else if m.column < 0 {
			return to.Tables[at].Name
		} else if column := slices.Index(table.MatchColumns(m.table, to.Tables[at]), m.column); column >= 0 {
			return to.Tables[at].Columns[column].Name
		}
		return ""
	}
	var edits []sqltext.Edit
	for _, m := range slices.SortedFunc(slices.Values(b.mentions), func(a, b mention) int { return a.Pos - b.Pos }) {
		if name := newName(m); name != "" && table.Fold(name) != table.Fold(m.Unquoted()) {
			edits = append(edits, sqltext.Edit{From: m.Pos, To: m.End(), Text: sqltext.QuoteIfNeeded(name)})
		}
	}
	c.Condition = sqltext.Splice(c.Condition, edits)
	if name := newName(mention{table: b.table, column: -1}); name != "" {
		c.Table = name
	}
	return c
}
