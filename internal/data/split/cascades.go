package split

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A cascade is in a commit that also changes the table where it began. A child that only other commits changed was
// changed by hand, and need not wait with an edit of its parent. The rows between may have been entered again, and so
// show no deletion.

// tablesAbove returns a table and all whose deletions cascade to it.
func tablesAbove(links []*table.Link, l *table.Layout) []*table.Layout {
	tables := []*table.Layout{l}
	for i := 0; i < len(tables); i++ {
		for _, link := range cascadesTo(links, tables[i]) {
			if !slices.ContainsFunc(tables, isVersionOf(link.Target)) {
				tables = append(tables, link.Target)
			}
		}
	}
	return tables
}

func cascadesTo(links []*table.Link, child *table.Layout) []*table.Link {
	return slices.DeleteFunc(slices.Clone(links), func(link *table.Link) bool {
		return link.Broken != nil || link.Child.ID != child.ID || link.OnDelete != "CASCADE"
	})
}

func isVersionOf(l *table.Layout) func(*table.Layout) bool {
	return func(other *table.Layout) bool { return other.ID == l.ID }
}

// partsBelow returns the parts of a link's child, and those that a cascade through it may reach.
func (s *selection) partsBelow(catalog *table.Catalog, link *table.Link) []*part {
	parts := s.partsOf(link.Child)
	for _, lower := range catalog.Links() {
		if link.OnDelete == "CASCADE" && lower.Broken == nil && slices.ContainsFunc(tablesAbove(catalog.Links(), lower.Target), isVersionOf(link.Child)) {
			parts = append(parts, s.partsOf(lower.Child)...)
		}
	}
	return parts
}

// claimsOf is t.claims. A row that may have gone with a replaced parent also yields to the replacing of any row above that.
func (s *selection) claimsOf(ctx context.Context, t tie, p *part, key []byte, was, now *table.Row) (yields, lays []claim, err error) {
	yields, lays = t.claims(p, key, was, now)
	if was == nil || !t.refers || !slices.Contains(yields, t.claimOf(was.Column).ofReplaced()) || !s.mayBeginAbove(t.link) {
		return yields, lays, nil
	}
	above := map[claim]bool{}
	err = s.addClaimsAbove(ctx, t.link, was, above)
	return append(yields, claimsOutside(above, p.spared[string(key)])...), lays, err
}

// claimsOutside returns in order those of some claims that are not in any of some tables.
func claimsOutside(claims map[claim]bool, tables []table.ID) []claim {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(claims), compareClaims), func(c claim) bool {
		return slices.ContainsFunc(tables, func(id table.ID) bool { return strings.HasPrefix(c.columns, string(id)+" ") })
	})
}

// sparedBy returns the tables that a commit left as they were. No cascade of it began in those.
func sparedBy(own table.Delta) (tables []table.ID) {
	for _, l := range own.To.Tables {
		if placeIn(own, l) < 0 {
			tables = append(tables, l.ID)
		}
	}
	return tables
}

func compareClaims(a, b claim) int {
	return cmp.Or(cmp.Compare(a.columns, b.columns), cmp.Compare(a.value, b.value))
}

// mayBeginAbove reports whether the backlog changed a table whose deletions cascade to a link's parents.
func (s *selection) mayBeginAbove(link *table.Link) bool {
	links := s.change.To.Links()
	return slices.ContainsFunc(cascadesTo(links, link.Target), func(up *table.Link) bool { return s.changesAnyOf(tablesAbove(links, up.Target)) })
}

func (s *selection) changesAnyOf(tables []*table.Layout) bool {
	return slices.ContainsFunc(tables, func(l *table.Layout) bool { return len(s.partsOf(l)) > 0 })
}

// addClaimsAbove adds the claims that the replacing of each row lays, from which a cascade leads to a row's parent.
func (s *selection) addClaimsAbove(ctx context.Context, link *table.Link, row *table.Row, claims map[claim]bool) error {
	ups := cascadesTo(s.change.To.Links(), link.Target)
	if len(ups) == 0 || !table.SameSchema(ups[0].Child, link.Target) {
		return nil
	}
	parent, err := s.parentOf(ctx, link, row)
	for i := 0; i < len(ups) && parent != nil && err == nil; i++ {
		if c := s.tieToParent(ups[i]).claimOf(parent.Column).ofReplaced(); c.columns != "" && !claims[c] {
			claims[c] = true
			err = s.addClaimsAbove(ctx, ups[i], parent, claims)
		}
	}
	return err
}

// parentOf returns a row's parent as the base has it or, if its table was altered, as the backlog does. It may be nil.
func (s *selection) parentOf(ctx context.Context, link *table.Link, row *table.Row) (*table.Row, error) {
	tables, err := s.baseTables()
	if err == nil && !table.SameSchema(tables.Catalog().Table(link.Target.Name), link.Target) {
		tables, err = s.tipTables()
	}
	if err != nil || !table.SameSchema(tables.Catalog().Table(link.Target.Name), link.Target) {
		return nil, err
	}
	parents, err := tables.Table(link.Target.Name)
	if err != nil {
		return nil, err
	}
	var values []value.Value
	for _, i := range link.ChildColumns {
		values = append(values, row.Column(i))
	}
	for key, err := range parents.Find(ctx, link.TargetColumns, values) {
		if err != nil {
			return nil, err
		}
		cells, err := parents.Get(key)
		if cells == nil || err != nil {
			return nil, err
		}
		parent := link.Target.NewRow()
		return parent, parent.Reset(bytes.Clone(key), bytes.Clone(cells))
	}
	return nil, nil
}

// lazily returns a function that opens some tables when it is first called.
func lazily(open func() (table.Snapshot, error)) func() (*table.Editor, error) {
	return sync.OnceValues(func() (*table.Editor, error) {
		data, err := open()
		if err != nil {
			return nil, err
		}
		return data.Edit(), nil
	})
}

// findCascades fills in left, passed and byHand for the tables that a cascade may have reached.
func (b *backlog) findCascades(ctx context.Context) error {
	children := slices.DeleteFunc(slices.Clone(b.held.parts), func(p *part) bool {
		return !slices.ContainsFunc(b.held.tiesOf(p), b.held.mayCascade)
	})
	for _, p := range children {
		if err := p.findMovedRows(); err != nil {
			return err
		}
	}
	work, err := b.graph.WorkIn(b.input.Brought)
	plain := slices.DeleteFunc(slices.Clone(work), func(c *history.Commit) bool { return len(c.Parents) != 1 })
	if len(children) == 0 || err != nil {
		return err
	}
	if err := b.findPassedParents(ctx, children, plain); err != nil || len(plain) < 2 {
		return err
	}
	children = slices.DeleteFunc(children, func(p *part) bool {
		return p.redefined() || len(p.moves)+len(p.steps) > 0 && slices.ContainsFunc(work, p.mayMoveUnrecorded)
	})
	return b.findEditsByHand(ctx, children, plain)
}

// findMovedRows fills in left.
func (p *part) findMovedRows() error {
	origins := map[string][]byte{}
	for _, move := range p.moves {
		if !move.Replaced {
			origins[string(move.To)] = move.From
		}
	}
	if len(origins) == 0 {
		return nil
	}
	p.left = map[string]*table.Row{}
	for change, err := range p.Rows {
		if origin := origins[string(change.Key)]; origin != nil && change.New != nil && err == nil {
			row := p.To.NewRow()
			p.left[string(origin)] = row
			err = row.Reset(bytes.Clone(change.Key), bytes.Clone(change.New))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *backlog) findEditsByHand(ctx context.Context, children []*part, work []*history.Commit) error {
	if len(children) == 0 {
		return nil
	}
	for _, p := range children {
		p.byHand = map[string]bool{}
		p.spared = map[string][]table.ID{}
	}
	for _, c := range work {
		own, err := b.graph.OwnDelta(ctx, c)
		for i := 0; i < len(children) && err == nil; i++ {
			err = children[i].noteEdits(own)
		}
		if err != nil {
			return err
		}
	}
	for _, p := range children {
		p.doubtAlongMoves()
	}
	return nil
}

// mayMoveUnrecorded reports whether a commit may have given the table's rows other keys than its moves say.
func (p *part) mayMoveUnrecorded(c *history.Commit) bool {
	return c.Fields.WentBack() || c.Fields.Refilled(p.To.ID) || !c.Resolutions.IsZero()
}

// doubtAlongMoves leaves a key in byHand only if all those are there that moves connect it with.
func (p *part) doubtAlongMoves() {
	neighbours := map[string][]string{}
	for _, move := range slices.Concat(p.moves, p.steps) {
		from, to := string(move.From), string(move.To)
		neighbours[from] = append(neighbours[from], to)
		neighbours[to] = append(neighbours[to], from)
		delete(p.spared, from)
		delete(p.spared, to)
	}
	doubted := slices.DeleteFunc(slices.Collect(maps.Keys(neighbours)), func(key string) bool { return p.byHand[key] })
	for ; len(doubted) > 0; doubted = doubted[1:] {
		for _, key := range neighbours[doubted[0]] {
			if p.byHand[key] {
				p.byHand[key] = false
				doubted = append(doubted, key)
			}
		}
	}
}

// mayCascade reports whether a tie acts on the deletion of a parent, and the backlog changed the parent's table or one above it.
func (s *selection) mayCascade(t tie) bool {
	return ChangesChildren(t.onDelete) && s.changesAnyOf(tablesAbove(s.change.To.Links(), t.index.Target))
}

// ChangesChildren reports whether a foreign key's action writes to the children.
func ChangesChildren(action string) bool {
	return action == "CASCADE" || action == "SET NULL" || action == "SET DEFAULT"
}

// placeIn returns the position of a table among those that a commit changed, or -1.
func placeIn(own table.Delta, l *table.Layout) int {
	return slices.IndexFunc(own.Tables, func(t table.TableDelta) bool { return t.Layout().ID == l.ID })
}

// ChangesParentOf reports whether a commit changed a table in which a cascade to a child may have begun.
func ChangesParentOf(own table.Delta, child *table.Layout) bool {
	links := slices.Concat(own.From.Links(), own.To.Links())
	return slices.ContainsFunc(own.Tables, func(t table.TableDelta) bool { return IsBelow(links, child, t.Layout()) })
}

// IsBelow reports whether a child's parents are in a table, or may be deleted by a cascade that begins there.
func IsBelow(links []*table.Link, child, l *table.Layout) bool {
	return slices.ContainsFunc(links, func(link *table.Link) bool {
		return link.Broken == nil && link.Child.ID == child.ID && slices.ContainsFunc(tablesAbove(links, link.Target), isVersionOf(l))
	})
}

// noteEdits is given what one commit changed.
func (p *part) noteEdits(own table.Delta) error {
	at := placeIn(own, p.To)
	if at < 0 {
		return nil
	}
	changesParent := ChangesParentOf(own, p.To)
	spared := sparedBy(own)
	for change, err := range own.Tables[at].Rows {
		if err != nil {
			return err
		}
		key := string(change.Key)
		byHand, seen := p.byHand[key]
		p.byHand[key] = !changesParent && (byHand || !seen)
		switch {
		case !changesParent:
		case byHand || !seen:
			p.spared[key] = spared
		default: // another commit may have cascaded there too
			delete(p.spared, key)
		}
	}
	return nil
}
