package merge

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/history"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// open finishes the conflict rows: it restates them for the tables as all sources have left them, and finds their authors.
func (m *Merger) open(ctx context.Context, data table.Snapshot, parents []*history.Commit) (*Open, error) {
	o, err := m.newOpen(data, parents)
	if err != nil {
		return nil, err
	}
	for c, err := range m.conflicts.all(nil) {
		if err == nil {
			err = cmp.Or(o.adopt(ctx, c), ctx.Err())
		}
		if err != nil {
			return nil, err
		}
	}
	if len(m.sources) > 1 {
		if err := o.recheckAll(ctx, false); err != nil {
			return nil, err
		}
	}
	return o, m.credit(ctx, o)
}

func (m *Merger) newOpen(data table.Snapshot, parents []*history.Commit) (o *Open, err error) {
	env := m.graph.Env
	o = &Open{graph: m.graph, opened: data, checked: data, conflicts: newLedger(env), mended: newLedger(env),
		decisions: emptyTree(env).Edit(), log: emptyTree(env).Edit(), versions: map[storedVersion]*versionReader{}}
	o.use(data.Edit())
	for _, c := range parents {
		o.Parents = append(o.Parents, c.Hash)
	}
	store := func(v Version) storedVersion {
		stored, failure := v.store()
		err = cmp.Or(err, failure)
		return stored
	}
	o.Ours, o.Opened = store(m.ours), store(Version{Data: &data}).Data
	for _, src := range m.sources {
		o.Sources = append(o.Sources, storedSource{src.name, store(src.base), store(src.theirs), store(src.before)})
	}
	return o, err
}

// adopt takes over one of the Merger's conflicts.
func (o *Open) adopt(ctx context.Context, c *conflict) (err error) {
	switch {
	case c.key == nil:
	case c.kind.constraint():
		err = o.fillSides(ctx, c, Base, Ours, Theirs)
	case c.source < len(o.Sources)-1:
		err = o.catchUp(ctx, c)
	}
	if err == nil {
		err = o.conflicts.add(c)
	}
	if err == nil && c.kind == Delete {
		err = o.warnChildren(ctx, c)
	}
	return err
}

// catchUp makes a conflict's ours what later sources have made of it, so that taking ours doesn't undo their work.
func (o *Open) catchUp(ctx context.Context, c *conflict) error {
	rows, err := o.editor.Table(c.table.Name)
	if err != nil {
		return err
	}
	ours := held{key: c.key}
	if ours.data, err = rows.Get(c.key); err == nil && ours.data == nil && c.kind == Delete && c.sides[Ours].key != nil {
		ours.key = c.sides[Ours].key
		ours.data, err = rows.Get(ours.key)
	}
	switch {
	case err != nil:
		return err
	case ours.data == nil && c.kind != Delete:
		c.kind, c.column, c.sides[Ours] = Delete, -1, held{}
		return o.fillSides(ctx, c, Base, Theirs)
	case ours.data == nil:
		c.sides[Ours] = held{}
	case c.kind == Delete:
		c.sides[Ours] = ours
	case c.kind == Cell:
		row, err := decodeRow(c.table, c.key, ours.data)
		if err != nil {
			return err
		}
		c.sides[Ours].data = encodeCell(row[c.column])
	}
	return nil
}

// warnChildren gives a foreign key conflict to each row that would lose its parent if a delete conflict went their
// way. The merge in the other direction has these rows too, and they show what is at stake before anyone decides.
func (o *Open) warnChildren(ctx context.Context, parent *conflict) error {
	ours := parent.sides[Ours]
	if ours.data == nil || same(ours.key, parent.sides[Theirs].key) {
		return nil
	}
	row, err := decodeRow(parent.table, ours.key, ours.data)
	if err != nil {
		return err
	}
	theirs, err := decodeRow(parent.table, parent.sides[Theirs].key, parent.sides[Theirs].data)
	if err != nil {
		return err
	}
	for _, link := range o.editor.Catalog().Links() {
		if link.Target != parent.table {
			continue
		}
		values := pick(row, link.TargetColumns)
		if hasNull(values) || theirs != nil && equalValues(values, pick(theirs, link.TargetColumns)) {
			continue
		}
		for key, err := range o.editor.Children(ctx, link, values) {
			if err == nil && (link.Child != parent.table || !same(key, ours.key)) {
				err = o.warnChild(ctx, parent, orphan(link, key))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *Open) warnChild(ctx context.Context, parent *conflict, v *table.Violation) error {
	c := conflictOver(v)
	c.awaits, c.source = parent.id, parent.source
	if err := o.fillSides(ctx, c, Base, Ours, Theirs); err != nil {
		return err
	}
	if c.sides[Theirs].data == nil && c.sides[Base].data != nil {
		return nil // they removed it as well, and it has a delete conflict of its own
	}
	return o.conflicts.add(c)
}

func orphan(link *table.Link, key []byte) *table.Violation {
	return &table.Violation{Kind: table.ForeignKeyViolation, Table: link.Child, Key: append([]byte{}, key...), Columns: link.ChildColumns, Link: link}
}

func hasNull(values []value.Value) bool { return slices.ContainsFunc(values, value.Value.IsNull) }

func equalValues(a, b []value.Value) bool { return slices.EqualFunc(a, b, value.Value.Equal) }
