package moves

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A row is one row in the three versions, under whichever keys they have for it.
type row struct {
	table *tracker
	sides [3]version
	// misfit says that a side has a value in it that doesn't fit a new type.
	misfit bool
	// twin says that the other side may have it under another key, from the same file.
	twin bool
	// doubtful says that its key has to do with a move or with a row of the base. If it is new, it is no plain insert.
	doubtful bool
	// pairedAt is set if it is two rows with other cells, which the sides inserted under that key.
	pairedAt *slot
	// passed says that it has changed its key, or shares a key or a referenced value with another row.
	passed bool
	// needy says that it lacks a parent, or is such a parent. An answer may then put either side's version of it.
	needy bool
	// stranded says that it can't follow a parent, since nothing could record that.
	stranded bool
	// changed says which columns each side changed. A reference that only followed its parent is no change.
	changed [3][]bool
	group
	// visiting is set while one of its values is being worked out, since references can form a circle.
	visiting bool
}

// A version is what one side has of a row. It is zero if that side lacks the row.
type version struct {
	rowops.Row
	values []value.Value
	// parents has an entry for each of the table's links: the parent if that is tracked, and otherwise nil.
	parents []*row
}

func (r *row) has(side Side) bool { return r.sides[side].Data != nil }

// findRows works out the rows under all tracked keys, and their parents.
func (m *merger) findRows(ctx context.Context) error {
	for _, t := range m.tables {
		if err := t.readSlots(); err != nil {
			return err
		}
		t.rows = nil
		for _, chain := range t.chains {
			if err := t.identify(ctx, chain); err != nil {
				return err
			}
		}
		t.joinTwins()
	}
	if err := m.findParents(ctx); err != nil || m.grew {
		return err
	}
	paired := false
	for _, t := range m.tables {
		paired = t.pairInserts() || paired
	}
	if paired {
		return m.findParents(ctx)
	}
	return nil
}

// identify adds the rows under a chain of keys, as one group. A row of the base is where a side's trail leads. Any
// other row is new.
func (t *tracker) identify(ctx context.Context, chain []*slot) error {
	first := len(t.rows)
	twin := false
	for _, at := range chain {
		at.holders = [3]*row{}
		if t.Twins[string(at.key)] {
			twin = true
			at.cells[Base] = nil
		}
	}
	for _, side := range allSides {
		for _, r := range t.rows[first:] {
			if err := t.follow(ctx, r, side); err != nil {
				return err
			}
		}
		if err := t.addRows(side, chain); err != nil {
			return err
		}
	}
	moved, err := t.isMoved(chain[0].key)
	for _, r := range t.rows[first:] {
		r.giveLateDefaults()
		join(t.rows[first], r)
		r.passed = len(chain) > 1 || len(t.rows) > first+1
		r.twin = twin
		r.doubtful = moved || len(chain) > 1 || t.rows[first].has(Base)
	}
	return err
}

// giveLateDefaults is for the columns that a side lacks. The conversion has drawn their values from the row's key, which
// another row may have had. So the row gets the other side's values or, failing those, ones that follow from all of it.
func (r *row) giveLateDefaults() {
	for _, side := range bothSides {
		own := r.sides[side]
		for _, i := range r.table.Lacked[side] {
			switch {
			case !r.has(side):
			case r.has(side.Other()):
				own.values[i] = r.sides[side.Other()].values[i]
			default:
				own.values[i] = r.table.merger.Graph.Env.LateDefault(&r.table.Columns[i], slices.Concat(own.Key, own.Data))
			}
		}
	}
}

// joinTwins makes one group of the table's twins, since nothing says for sure which goes with which.
func (t *tracker) joinTwins() {
	var first *row
	for _, r := range t.rows {
		if r.twin {
			first = cmp.Or(first, r)
			r.passed = true
			join(first, r)
		}
	}
}

// addRows adds a row for each of a side's keys whose cells belong to none yet.
func (t *tracker) addRows(side Side, chain []*slot) error {
	for _, at := range chain {
		if at.cells[side] == nil || at.holders[side] != nil {
			continue
		}
		r := &row{table: t}
		t.rows = append(t.rows, r)
		if err := r.hold(side, at); err != nil {
			return err
		}
	}
	return nil
}

// follow finds a side's version of a row of the base, if it has one.
func (t *tracker) follow(ctx context.Context, r *row, side Side) error {
	if !r.has(Base) {
		return nil
	}
	base := r.sides[Base]
	path, err := t.trails[side].Path(base.Key)
	if err != nil {
		return err
	}
	misled, err := t.misleads(ctx, side, path)
	if err != nil {
		return err
	}
	at := t.slots[string(path[len(path)-1])]
	if slices.ContainsFunc(path, func(key []byte) bool { return t.isKnotted(side, key) }) {
		misled = misled || at == nil || !rowops.Same(at.cells[side], base.Data)
	}
	if misled { // the row can then be known only by being just as it was
		at = t.slots[string(base.Key)]
		origin, err := t.trails[side].Came(at.key)
		if err != nil || !rowops.Same(at.cells[side], base.Data) || origin != nil && !bytes.Equal(origin, at.key) {
			return err
		}
	}
	if at == nil || at.cells[side] == nil {
		return nil
	}
	return r.hold(side, at)
}

// misleads reports whether a path through a side's moves may be that of another row than the base's. That is so if the
// side used one of its keys again. It is also so if somebody who lacked the row gave its key to their own:
// the route may then have come that way while the row was not yet merged in.
func (t *tracker) misleads(ctx context.Context, side Side, path [][]byte) (bool, error) {
	if t.Untraced[side] {
		return len(path) > 1 || t.untraced[side][string(path[0])], nil
	}
	at := t.slots[string(path[0])]
	moved, err := t.isMoved(path[0])
	if len(path) == 1 && err == nil && (!moved || rowops.Same(at.cells[side], at.cells[Base])) {
		return t.reuses(ctx, side, path[0])
	}
	uses, errUses := t.usesBy(ctx, side)
	if err := cmp.Or(err, errUses); err != nil {
		return false, err
	}
	turning, err := t.trails[side].turningKey(path[0])
	return uses.fresh[string(turning)] || slices.ContainsFunc(path, func(key []byte) bool { return uses.reused[string(key)] }), err
}

// hold makes what a side has under a key that side's version of the row.
func (r *row) hold(side Side, at *slot) (err error) {
	at.holders[side] = r
	v := &r.sides[side]
	v.Row = rowops.Row{Key: at.key, Data: at.cells[side]}
	if v.values, err = rowops.Decode(r.table.Layout, v.Key, v.Data); err != nil {
		return err
	}
	for _, m := range r.table.Misfits[string(at.key)] {
		if m.Side == side {
			v.values[m.Column] = m.Value
			r.misfit = true
		}
	}
	return nil
}

// findParents reads each reference of a tracked row as a parent, and tracks the parents that a side disturbs.
func (m *merger) findParents(ctx context.Context) error {
	for _, l := range m.links {
		l.listHolders()
	}
	for _, t := range m.tables {
		for _, r := range t.rows {
			for _, side := range allSides {
				if err := r.findParents(ctx, side); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (r *row) findParents(ctx context.Context, side Side) error {
	v := &r.sides[side]
	v.parents = make([]*row, len(r.table.links))
	for n := 0; n < len(v.parents) && r.has(side); n++ {
		l := r.table.links[n]
		values := rowops.Pick(v.values, l.ChildColumns)
		if _, err := l.trackParents(ctx, values, Ours, Theirs); err != nil {
			return err
		}
		v.parents[n] = l.parentOf(side, values)
	}
	for _, l := range r.table.referred { // and any other row that had its values
		if l.byKey || !r.has(side) {
			continue
		}
		if _, err := l.trackParents(ctx, rowops.Pick(v.values, l.TargetColumns), Ours, Theirs); err != nil {
			return err
		}
	}
	return nil
}

// listHolders lists the tracked parents by their values, and joins those between which a value passed.
func (l *link) listHolders() {
	if l.byKey {
		return
	}
	first := map[string]*row{}
	for _, side := range allSides {
		l.holders[side] = map[string]*row{}
		for _, p := range l.parent.rows {
			if !p.has(side) || rowops.HasNull(rowops.Pick(p.sides[side].values, l.TargetColumns)) {
				continue
			}
			values := rowops.Pick(p.sides[side].values, l.TargetColumns)
			l.hasUnknown = l.hasUnknown || slices.ContainsFunc(values, rowops.IsUnknown)
			text := l.AsParent(values)
			l.holders[side][text] = p
			if first[text] == nil {
				first[text] = p
			}
			share(first[text], p)
		}
	}
}

// pairInserts makes one row of two that the sides inserted under one key, and reports whether there were any.
func (t *tracker) pairInserts() bool {
	count := len(t.rows)
	t.rows = slices.DeleteFunc(t.rows, func(r *row) bool {
		if r.has(Base) || r.has(Ours) {
			return false
		}
		at := t.slots[string(r.key(Theirs, as(Ours)))]
		if at == nil || at.holders[Ours] == nil || at.holders[Ours].has(Base) || at.holders[Ours].has(Theirs) {
			return false
		}
		ours := at.holders[Ours]
		if !r.spelled(Theirs, as(Ours)).Equal(ours.sides[Ours].Row) {
			if ours.doubtful || r.doubtful || at.parted {
				return false
			}
			ours.pairedAt = at
		}
		ours.sides[Theirs] = r.sides[Theirs]
		ours.misfit = ours.misfit || r.misfit
		t.slots[string(r.sides[Theirs].Key)].holders[Theirs] = ours
		join(ours, r)
		return true
	})
	return len(t.rows) < count
}

// A naming says which side's value a parent has in a column.
type naming func(parent *row, column int) Side

// as returns the naming of one side.
func as(side Side) naming { return func(*row, int) Side { return side } }

// value returns what a side has in a column of the row, once its references have followed their parents.
func (r *row) value(side Side, i int, names naming) value.Value {
	own := r.sides[side].values[i]
	if r.visiting {
		return own
	}
	r.visiting = true
	defer func() { r.visiting = false }()
	for n, p := range r.sides[side].parents {
		l := r.table.links[n]
		at := slices.Index(l.ChildColumns, i)
		if p == nil || at < 0 {
			continue
		}
		was := rowops.Pick(p.sides[side].values, l.TargetColumns)
		now := p.targetUnder(l, side, names)
		if fitted, fits := r.fit(i, now[at]); fits && !now[at].Equal(was[at]) && (!l.isRespelling(was, now) || r.tookSpelling(n, p)) {
			return fitted
		}
	}
	return own
}

// tookSpelling reports whether a side changed the row's reference to just the spelling that it gave the parent. A cascade
// does so if the parent had another name in between. It says no if either side gave the reference a spelling of its own.
func (r *row) tookSpelling(link int, parent *row) bool {
	l := r.table.links[link]
	if !r.has(Base) || r.sides[Base].parents[link] != parent || !rowops.Cascades(l.Link) {
		return false
	}
	holds := func(v version, columns []int, values []value.Value) bool {
		return slices.EqualFunc(rowops.Pick(v.values, columns), values, value.Value.Equal)
	}
	original := rowops.Pick(r.sides[Base].values, l.ChildColumns)
	took := false
	for _, side := range bothSides {
		if !r.has(side) || r.sides[side].parents[link] != parent || holds(r.sides[side], l.ChildColumns, original) {
			continue
		}
		spelling := rowops.Pick(parent.sides[side].values, l.TargetColumns)
		if holds(parent.sides[Base], l.TargetColumns, spelling) || !holds(r.sides[side], l.ChildColumns, spelling) {
			return false
		}
		took = true
	}
	return took
}

// targetUnder returns the values by which a link refers to the row under a naming. Where that names a side which lacks
// the row, they are own's.
func (r *row) targetUnder(l *link, own Side, names naming) []value.Value {
	values := make([]value.Value, len(l.TargetColumns))
	for n, i := range l.TargetColumns {
		from := names(r, i)
		if !r.has(from) {
			from = own
		}
		values[n] = r.value(from, i, names)
	}
	return values
}

// fit returns a parent's value as column i holds it, and whether that still refers to the parent.
func (r *row) fit(i int, v value.Value) (value.Value, bool) {
	fitted, err := r.table.Columns[i].Type.Coerce(v)
	return fitted, err == nil && !fitted.IsNull()
}

// key returns a side's key for the row under a naming.
func (r *row) key(side Side, names naming) (key []byte) {
	if r.table.Keyless() || len(r.table.links) == 0 {
		return r.sides[side].Key
	}
	for _, i := range r.table.KeyColumns {
		key = value.AppendKey(key, r.value(side, i, names))
	}
	return key
}

// spelled returns a side's version of the row under a naming, or nothing.
func (r *row) spelled(side Side, names naming) rowops.Row {
	if !r.has(side) {
		return rowops.Row{}
	}
	values := make([]value.Value, len(r.table.Columns))
	for i := range values {
		values[i] = r.value(side, i, names)
	}
	return rowops.Row{Key: r.key(side, names), Data: r.table.AppendCells(nil, values)}
}

// findChanges fills in what each side changed.
func (r *row) findChanges() {
	for _, side := range bothSides {
		r.changed[side] = make([]bool, len(r.table.Columns))
		for i, v := range r.sides[side].values {
			r.changed[side][i] = !r.has(Base) || !r.value(Base, i, as(side)).Equal(v) && !r.table.wasFilledIn(side, i, v)
		}
	}
}

// wasFilledIn reports whether a side's value is nobody's edit, but the late default of a new column. A derived UUID may
// have been drawn from a key that the row had before the base.
func (t *tracker) wasFilledIn(side Side, column int, v value.Value) bool {
	return slices.Contains(t.Lacked[side], column) || slices.Contains(t.Lacked[side.Other()], column) && table.IsDerivedUUID(v)
}

// touched reports whether a side did anything to a row of the base. A hidden key is no part of a row, but an import
// moves one to say that the row may be another.
func (r *row) touched(side Side) bool {
	if r.table.Keyless() && r.isGuessed(side) {
		return true
	}
	return !r.has(side) || rowops.HasUnknown(r.sides[Base].Data) || slices.Contains(r.changed[side], true) || !slices.Equal(r.sides[side].parents, r.sides[Base].parents)
}

// isGuessed reports whether an import has changed the row's hidden key. A rebuild changes it too, but never to one of the base's.
func (r *row) isGuessed(side Side) bool {
	at := r.table.slots[string(r.sides[side].Key)]
	return r.moved(side) && (!r.table.Rebuilt[side] || at != nil && at.cells[Base] != nil)
}

// moved reports whether a side gave a row of the base another key, other than by following a parent.
func (r *row) moved(side Side) bool {
	if r.table.Keyless() {
		return !bytes.Equal(r.sides[side].Key, r.sides[Base].Key)
	}
	return slices.ContainsFunc(r.table.KeyColumns, func(i int) bool { return r.changed[side][i] })
}

// gave reports whether a side gave the row the parent that it has there by one of its links.
func (r *row) gave(side Side, link int) bool {
	return !r.has(Base) || r.sides[side].parents[link] != r.sides[Base].parents[link]
}
