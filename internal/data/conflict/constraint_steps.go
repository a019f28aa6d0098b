package conflict

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// mostSteps is how often one row may break one constraint against one other row in an answer. Each step puts another thing
// as the version has it: the row, a parent, a type or the constraint. The tables can't tell a circle, since a private
// value is sealed to another cell each time.
const mostSteps = 200

// requireProgress refuses an answer whose steps keep coming back to one violation.
func (e *enforcer) requireProgress(ctx context.Context, v *table.Violation) error {
	c := record.ForViolation(v)
	state := string(c.NewID()) + string(v.Other)
	if e.met == nil {
		e.met = map[string]int{}
	}
	if e.met[state]++; e.met[state] > mostSteps {
		return refuse("that side can't mend %s: change the row or drop the constraint with SQL", c)
	}
	return ctx.Err()
}

// step takes one step against a violation, if there is any left to take.
func (e *enforcer) step(ctx context.Context, v *table.Violation) error {
	if err := e.requireProgress(ctx, v); err != nil {
		return err
	}
	if parent := e.parentByAnotherName(v); parent != "" {
		return e.redirectLink(ctx, v, parent)
	}
	l := v.Table
	columns := schemaops.InvolvedColumns(v)
	steps := e.steps
	rows, _ := e.from.table(l)
	lacksColumn := slices.ContainsFunc(columns, func(i int) bool { return e.from.column(l, i) == nil })
	if !lacksColumn && rows != nil && !e.hasConstraint(v) {
		return e.doWithout(ctx, v, columns)
	}
	if err := e.putInvolved(ctx, v, columns); err != nil || e.steps > steps {
		return err
	}
	if lacksColumn {
		return e.dropConstraint(ctx, v)
	}
	if v.Link != nil && v.Link.Broken != nil {
		return e.repairLink(ctx, v)
	}
	return nil
}

// doWithout is for a constraint that the version lacks. That stays if it holds once the row is as the version has it, which
// is all that the conflict row shows. Otherwise it goes, and what the version has in its place comes back.
func (e *enforcer) doWithout(ctx context.Context, v *table.Violation, columns []int) error {
	trial := &enforcer{Open: e.Clone(), from: e.from}
	trial.use(e.editor.Clone())
	if trial.put(ctx, v.Table, v.Key, false, columns) == nil && trial.steps > 0 {
		if _, still, err := trial.current(ctx, record.ForViolation(v)); err == nil && still == nil {
			return e.put(ctx, v.Table, v.Key, false, columns)
		}
	}
	replaced := e.replacedBy(v, columns)
	if err := e.dropConstraint(ctx, v); err != nil || replaced == nil || e.following {
		return err
	}
	schema := e.currentTable(v.Table).Clone()
	own := schemaops.RulesOf(schema)
	replaced = slices.DeleteFunc(replaced, func(r schemaops.Rule) bool { return slices.ContainsFunc(own, r.SameName) })
	schemaops.SetRules(&schema, append(own, replaced...))
	return e.reschema(ctx, schema)
}

// replacedBy returns the version's constraints that a table lacks, and whose place a broken one has taken: it has their
// name, or is of their kind and reads one of their columns.
func (e *enforcer) replacedBy(v *table.Violation, columns []int) (replaced []schemaops.Rule) {
	own := schemaops.RulesOf(v.Table.Schema)
	for _, r := range e.rulesIn(e.from, v.Table) {
		overlaps := seq.Overlap(r.Columns(v.Table), columns)
		tookPlace := func(now schemaops.Rule) bool {
			return now.IsBrokenBy(v) && (r.SameName(now) || overlaps && r.SameKind(now))
		}
		isSame := func(now schemaops.Rule) bool { return now.Meaning() == r.Meaning() }
		if slices.ContainsFunc(own, tookPlace) && !slices.ContainsFunc(own, isSame) {
			replaced = append(replaced, r)
		}
	}
	return replaced
}

// lastResort is for rows that are as a valid version has them, and still break a constraint that it has too. They must
// have followed a parent, or it compares their values in another way, or with another parent.
func (e *enforcer) lastResort(ctx context.Context, v *table.Violation) error {
	steps := e.steps
	if err := e.putParents(ctx, v.Table, v.Key, schemaops.InvolvedColumns(v), 0); err != nil || e.steps > steps {
		return err
	}
	if err := e.putComparisons(ctx, v.Table, schemaops.InvolvedColumns(v)); err != nil || v.Link == nil || e.steps > steps {
		return err
	}
	parent := v.Link.Target
	if err := e.putComparisons(ctx, parent, v.Link.TargetColumns); err != nil || e.steps > steps {
		return err
	}
	if parents, back := e.from.table(parent); parents != nil && !back.SameKeys() {
		e.steps++
		_, err := e.putTable(ctx, e.from, parents.Name, parent)
		return err
	}
	if e.InTurn {
		return nil // the turns have left it broken, so it is one of theirs to settle
	}
	return e.dropConstraint(ctx, v)
}

// putParents gives the parents that some columns of a row refer to the values that they have in the version, so that the
// row follows them back. If those have followed parents of their own, it goes on from there. depth ends a cycle.
func (e *enforcer) putParents(ctx context.Context, l *table.Layout, key []byte, columns []int, depth int) error {
	steps := e.steps
	links := e.editor.Catalog().Links()
	for _, link := range links {
		refers := seq.Overlap(link.ChildColumns, columns)
		if link.Child != l || !refers || key == nil || depth > len(links) {
			continue
		}
		parent, err := e.parentThere(ctx, record.Orphan(link, key))
		if err == nil && parent != nil {
			err = e.putParent(ctx, link, parent, depth)
		}
		if err != nil || e.steps > steps {
			return err
		}
	}
	return nil
}

// putParent is putParents for one, whose key is the version's.
func (e *enforcer) putParent(ctx context.Context, link *table.Link, key []byte, depth int) error {
	steps := e.steps
	if err := e.put(ctx, link.Target, key, true, link.TargetColumns); err != nil || e.steps > steps {
		return err
	}
	now, err := e.keyNow(ctx, e.from, link.Target, key)
	if err != nil {
		return err
	}
	return e.putParents(ctx, link.Target, now.Key, link.TargetColumns, depth+1)
}

// hasConstraint reports whether the version has the constraint.
func (e *enforcer) hasConstraint(v *table.Violation) bool {
	if v.Kind == table.NotNullViolation {
		return e.from.column(v.Table, v.Columns[0]).NotNull
	}
	declared := slices.ContainsFunc(schemaops.RulesOf(v.Table.Schema), func(r schemaops.Rule) bool { return r.IsBrokenBy(v) })
	return !declared || slices.ContainsFunc(e.rulesIn(e.from, v.Table), func(r schemaops.Rule) bool { return r.IsBrokenBy(v) })
}

// rulesIn returns a version's rules of a table that it has, under the working set's names.
func (o *Open) rulesIn(from *versionReader, l *table.Layout) []schemaops.Rule {
	if from.rules[l] == nil {
		rows, _ := from.table(l)
		from.rules[l] = schemaops.NewRenaming(from.data.Catalog, schemaops.SchemasOf(o.editor.Catalog())).Rules(rows.Layout)
	}
	return from.rules[l]
}

// dropConstraint removes the constraint of a violation, if that is the one that was asked about.
func (e *enforcer) dropConstraint(ctx context.Context, v *table.Violation) error {
	if e.following {
		return nil
	}
	e.steps++
	schema := v.Table.Clone()
	if v.Kind == table.NotNullViolation {
		schema.Columns[v.Columns[0]].NotNull = false
	}
	schemaops.SetRules(&schema, slices.DeleteFunc(schemaops.RulesOf(schema), func(r schemaops.Rule) bool { return r.IsBrokenBy(v) }))
	return e.reschema(ctx, schema)
}

// putInvolved puts the rows that a violation involves.
func (e *enforcer) putInvolved(ctx context.Context, v *table.Violation, columns []int) error {
	parent, err := e.parentThere(ctx, v)
	if err != nil {
		return err
	}
	for _, key := range [...][]byte{v.Key, v.Other} {
		if err := e.put(ctx, v.Table, key, false, columns); err != nil {
			return err
		}
	}
	if parent == nil {
		return nil
	}
	return e.put(ctx, v.Link.Target, parent, true, v.Link.TargetColumns)
}

// parentThere returns the key of the parent that the version has for an orphan, or nil.
func (e *enforcer) parentThere(ctx context.Context, v *table.Violation) ([]byte, error) {
	if v.Link == nil || v.Link.Broken != nil {
		return nil, nil
	}
	child, err := e.counterpart(ctx, e.from, v.Table, v.Key)
	if err != nil {
		return nil, err
	}
	values, err := rowops.Decode(v.Table, child.Key, child.Data)
	if values == nil {
		return nil, err
	}
	return e.from.parentOf(ctx, reference{v.Link, rowops.Pick(values, v.Link.ChildColumns)})
}

// put gives a row the version's values in these columns. If only one of them has the row, it is put or removed whole.
// The key is the working set's, unless there says that it is the version's.
func (e *enforcer) put(ctx context.Context, old *table.Layout, key []byte, there bool, columns []int) error {
	if key == nil {
		return nil
	}
	l := e.toCurrent.From(old).To // an earlier put may have changed a type
	before := e.editor.Clone()
	placed, err := e.putAlone(ctx, l, key, there, columns)
	if errors.Is(err, errInTheWay) && e.insists {
		e.use(before)
		placed, err = e.makeWay(ctx, e.from, l, key, there)
	}
	for _, p := range placed {
		if !p.Now.Equal(p.Was) {
			e.steps++
			e.pending = append(e.pending, pendingChange{p.table, tree.Change{Key: p.Was.Key, Old: p.Was.Data}}, pendingChange{p.table, tree.Change{Key: p.Now.Key}})
		}
	}
	return err
}

// putAlone is put, but refuses if another row is in the way. It returns what it has placed.
func (e *enforcer) putAlone(ctx context.Context, l *table.Layout, key []byte, there bool, columns []int) ([]*placement, error) {
	if slices.ContainsFunc(columns, l.InKey) { // half of each version's key could be another row's
		columns = slices.Concat(columns, l.KeyColumns)
	}
	change, err := e.bothVersions(ctx, e.from, l, key, there)
	if err != nil {
		return nil, err
	}
	p := &placement{table: l, Change: change, restores: cellsAndKey.ifGone(change.Was)}
	untouched := func(r reference) bool {
		return p.Was.Data != nil && !seq.Overlap(r.link.ChildColumns, columns)
	}
	if p.Now, err = e.withParentsNow(ctx, e.from, l, p.Now, untouched); err != nil {
		return nil, err
	}
	if p.Now, err = withColumnsOf(l, p.Change, columns); err != nil || p.Now.Equal(p.Was) || p.Now.Data == nil && p.Was.Data == nil {
		return nil, err
	}
	if err := e.mindEdits(ctx, p); err != nil {
		return nil, err
	}
	return e.place(ctx, []*placement{p}, typesFrom(e.from))
}

// mindEdits makes a placement keep what was added to its counts by hand, unless it would then change nothing. Any other
// edit that it undoes is named if the version is ours, and otherwise refuses it.
func (e *enforcer) mindEdits(ctx context.Context, p *placement) error {
	now, rest, err := e.carryAdditions(ctx, p.table, p.Change)
	if err != nil {
		return err
	}
	if now.Equal(p.Was) {
		rest = p.Change
	} else {
		p.Now = now
	}
	if e.insists {
		return e.noteUndoneEdit(ctx, p.table, rest)
	}
	return e.requireUnedited(ctx, p.table, rest)
}

// withColumnsOf returns the row that a change comes to if it changes only these columns, and those only where the new
// value is known. A row that comes or goes does so whole.
func withColumnsOf(l *table.Layout, c rowops.Change, columns []int) (now rowops.Row, err error) {
	row, err := rowops.Decode(l, c.Now.Key, c.Now.Data)
	if row == nil {
		return now, err
	}
	own, err := rowops.Decode(l, c.Was.Key, c.Was.Data)
	if err != nil {
		return now, err
	}
	for i := range row {
		if own != nil && (!slices.Contains(columns, i) || rowops.IsUnknown(row[i])) {
			row[i] = own[i]
		}
		if rowops.IsUnknown(row[i]) {
			return now, fmt.Errorf("in %s, %s %w", l.Name, l.DescribeKey(c.Now.Key), errNoOneBase)
		}
	}
	now = rowops.Row{Key: c.Now.Key, Data: l.AppendCells(nil, row)}
	if own != nil && l.Keyless() {
		now.Key = c.Was.Key
	} else if own != nil {
		now.Key, err = l.AppendKey(nil, row)
	}
	now.Data = table.WithID(now.Key, now.Data, firstOf(c.Was, c.Now).ID())
	return now, err
}

// putComparisons gives columns the types and collations that they have in the version.
func (e *enforcer) putComparisons(ctx context.Context, l *table.Layout, columns []int) (err error) {
	for _, i := range columns {
		own := e.from.column(l, i)
		if own == nil || own.Type == l.Columns[i].Type && own.Collate == l.Columns[i].Collate {
			continue
		}
		e.steps++
		if l, err = e.alter(ctx, l, func(s *table.Schema) { s.Columns[i].Collate = own.Collate }); err != nil {
			return err
		}
		if l, err = e.retype(ctx, l, i, own.Type, e.from, false); err != nil {
			return err
		}
	}
	return nil
}

// repairLink gives a foreign key back the table or the unique index that it refers to. Somebody has chosen to drop that
// table, so only the rows that children need come back. If the version's table is of another shape, the foreign key goes.
func (e *enforcer) repairLink(ctx context.Context, v *table.Violation) error {
	parent := e.editor.Catalog().Table(v.Link.Parent)
	if there := e.from.data.Catalog.Table(v.Link.Parent); parent == nil && there != nil {
		e.steps++
		parent, err := e.putTable(ctx, e.from, there.Name, nil)
		if err != nil {
			return err
		}
		if err := e.emptyTable(ctx, parent); err != nil {
			return err
		}
		return e.nameTable(ctx, parent, there.Name, Ours) // no table has the name
	}
	if rows, _ := e.from.table(parent); rows != nil {
		own := schemaops.RulesOf(parent.Schema)
		for _, r := range e.rulesIn(e.from, parent) {
			isUsable := r.Index != nil && r.Index.Unique && r.PrivateColumn(parent.Schema) == ""
			if isUsable && !slices.ContainsFunc(own, func(had schemaops.Rule) bool { return had.Meaning() == r.Meaning() }) {
				e.steps++
				schema := parent.Clone()
				schemaops.SetRules(&schema, append(own, r))
				return e.reschema(ctx, schema)
			}
		}
	}
	return e.dropConstraint(ctx, v)
}

// parentByAnotherName is for a foreign key whose table was dropped, and so hasn't followed a rename. It returns the name that
// the version's foreign key from the same columns has for that table, if this is another.
func (e *enforcer) parentByAnotherName(v *table.Violation) string {
	if rows, _ := e.from.table(v.Table); rows == nil || v.Link == nil || e.editor.Catalog().Table(v.Link.Parent) != nil {
		return ""
	}
	rules := e.rulesIn(e.from, v.Table)
	at := slices.IndexFunc(rules, func(r schemaops.Rule) bool { return r.ForeignKey != nil && slices.Equal(r.Columns(v.Table), v.Columns) })
	if at < 0 || slices.ContainsFunc(rules, func(r schemaops.Rule) bool { return r.IsBrokenBy(v) }) {
		return ""
	}
	return rules[at].ForeignKey.Parent
}

// redirectLink makes the foreign key of a violation refer to its table under another name.
func (e *enforcer) redirectLink(ctx context.Context, v *table.Violation, parent string) error {
	e.steps++
	schema := v.Table.Clone()
	for _, r := range schemaops.RulesOf(schema) {
		if r.IsBrokenBy(v) {
			r.ForeignKey.Parent = parent
		}
	}
	return e.reschema(ctx, schema)
}
