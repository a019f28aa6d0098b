package table

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// ViolationKind names a kind of constraint, as conflict rows do.
type ViolationKind string

// The kinds of constraint.
const (
	NotNullViolation    ViolationKind = "not_null"
	CheckViolation      ViolationKind = "check"
	UniqueViolation     ViolationKind = "unique"
	ForeignKeyViolation ViolationKind = "foreign_key"
)

// A Violation is one row that breaks one constraint. It is an error whose text names both.
type Violation struct {
	Kind ViolationKind
	// Table and Key name the row. For a foreign key it is the child.
	Table *Layout
	Key   []byte
	// Columns are those of the constraint; none for a CHECK.
	Columns []int
	// Other is the key of a row with the same unique values.
	Other []byte
	Link  *Link
	Check *Check

	detail string
}

func (v *Violation) Error() string {
	what := strings.ToUpper(strings.ReplaceAll(string(v.Kind), "_", " "))
	return fmt.Sprintf("%s constraint failed: in %s, %s %s", what, v.Table.Name, v.Table.DescribeKey(v.Key), v.detail)
}

// A Checker finds the constraints that changes to one table break, in work proportional to the change. It looks
// at the tables as its editor has them at the time of each call. It is not safe for concurrent use.
//
// Each method passes what it finds to report, and stops at the first error, that of report included.
type Checker struct {
	editor   *Editor
	rows     *Rows
	out, in  []*Link       // the table's own foreign keys, and those that refer to it
	parents  []foundParent // for each of out
	checks   CheckFunc
	old, new *Row
	values   []value.Value

	entry, scratch []byte // for Audit
}

// Report receives a violation, which it may keep.
type Report func(*Violation) error

// Refuse is the Report that makes the first violation the error.
func Refuse(v *Violation) error { return v }

// Checker returns a checker for the named table.
func (e *Editor) Checker(name string) (*Checker, error) {
	rows, err := e.Table(name)
	if err != nil {
		return nil, err
	}
	c := &Checker{editor: e, rows: rows, old: rows.NewRow(), new: rows.NewRow()}
	for _, link := range e.Catalog().Links() {
		if link.Child == rows.Layout {
			c.out = append(c.out, link)
		}
		if link.Target == rows.Layout {
			c.in = append(c.in, link)
		}
	}
	c.parents = make([]foundParent, len(c.out))
	if len(rows.Checks) > 0 {
		c.checks, err = e.Env().checksOf(rows.Layout)
	}
	return c, err
}

// All checks a change against every constraint. It and all other changes must have been made by now.
// To check a row as a whole, give it as newly inserted.
func (c *Checker) All(ctx context.Context, change tree.Change, report Report) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := c.Row(change, report); err != nil {
		return err
	}
	if err := c.Unique(ctx, change, report); err != nil {
		return err
	}
	return c.ForeignKeys(ctx, change, report)
}

func (c *Checker) load(change tree.Change) error {
	if change.Old != nil {
		if err := c.old.Reset(change.Key, change.Old); err != nil {
			return err
		}
	}
	return c.new.Reset(change.Key, change.New)
}

// touches reports whether the loaded change gives these columns other values.
func (c *Checker) touches(change tree.Change, columns []int) bool {
	return change.Old == nil || change.New == nil ||
		slices.ContainsFunc(columns, func(i int) bool { return !bytes.Equal(c.old.Raw(i), c.new.Raw(i)) })
}

// pick returns a row's values in these columns, or nil if one is NULL. They are valid until the next call.
func (c *Checker) pick(row *Row, columns []int) []value.Value {
	c.values = c.values[:0]
	for _, i := range columns {
		v := row.Column(i)
		if v.IsNull() {
			return nil
		}
		c.values = append(c.values, v)
	}
	return c.values
}

// Row checks the new row by itself: NOT NULL and CHECK. A value of the wrong class is an error that wraps chunk.ErrCorrupt.
func (c *Checker) Row(change tree.Change, report Report) error {
	if change.New == nil {
		return nil
	}
	if err := c.new.Reset(change.Key, change.New); err != nil {
		return err
	}
	l := c.rows.Layout
	for _, i := range l.cells {
		class := c.new.Column(i).Class()
		if class != value.ClassNull && class != l.Columns[i].Type.Class() {
			return fmt.Errorf("%w: in %s, %s holds no %s in %s", chunk.ErrCorrupt, l.Name, l.DescribeKey(change.Key), l.Columns[i].Type, l.Columns[i].Name)
		}
		if class == value.ClassNull && l.Columns[i].NotNull {
			v := &Violation{Kind: NotNullViolation, Table: l, Key: bytes.Clone(change.Key), Columns: []int{i}, detail: "has no value in " + l.Columns[i].Name}
			if err := report(v); err != nil {
				return err
			}
		}
	}
	if c.checks == nil {
		return nil
	}
	c.values = c.new.AppendValues(c.values[:0])
	broken, err := c.checks(c.values)
	for _, n := range broken {
		if err == nil {
			err = report(&Violation{Kind: CheckViolation, Table: l, Key: bytes.Clone(change.Key), Check: &l.Checks[n], detail: "breaks " + l.Checks[n].Expr})
		}
	}
	return err
}

// Unique reports each unique index in which another row has the new row's values. The change need not have been made yet.
func (c *Checker) Unique(ctx context.Context, change tree.Change, report Report) error {
	return c.unique(ctx, change, change.Key, report)
}

// Rivals is Unique for a new row whose key is taken, so that the row that holds the key counts as another.
func (c *Checker) Rivals(ctx context.Context, change tree.Change, report Report) error {
	return c.unique(ctx, change, nil, report)
}

// reportDuplicate reports the first row, other than the one with the key self, that has these values in a unique index.
func (c *Checker) reportDuplicate(ctx context.Context, p *Path, values []value.Value, key, self []byte, report Report) error {
	l := c.rows.Layout
	for other, err := range c.rows.Find(ctx, p.Columns, values) {
		if err != nil {
			return err
		}
		if !bytes.Equal(other, self) {
			return report(&Violation{
				Kind: UniqueViolation, Table: l, Key: bytes.Clone(key), Columns: p.Columns, Other: bytes.Clone(other),
				detail: fmt.Sprintf("has %s, and so does %s", l.describe(p.Columns, values), l.DescribeKey(other)),
			})
		}
	}
	return nil
}

func (c *Checker) unique(ctx context.Context, change tree.Change, self []byte, report Report) error {
	for _, p := range c.rows.Paths[1:] {
		if !p.Unique || change.New == nil {
			continue
		}
		if err := c.load(change); err != nil {
			return err
		}
		values := c.pick(c.new, p.Columns)
		if values == nil || !c.touches(change, p.Columns) {
			continue
		}
		if err := c.reportDuplicate(ctx, p, values, change.Key, self, report); err != nil {
			return err
		}
	}
	return nil
}

// ForeignKeys reports the new row if it lacks a parent, and the rows that have lost theirs with the old one.
func (c *Checker) ForeignKeys(ctx context.Context, change tree.Change, report Report) error {
	if len(c.out)+len(c.in) == 0 {
		return nil
	}
	if err := c.load(change); err != nil {
		return err
	}
	for i, link := range c.out {
		if change.New == nil || !c.touches(change, link.ChildColumns) {
			continue
		}
		if err := c.requireParent(ctx, link, &c.parents[i], change.Key, report); err != nil {
			return err
		}
	}
	for _, link := range c.in {
		if change.Old != nil && c.touches(change, link.TargetColumns) {
			if err := c.orphans(ctx, link, c.pick(c.old, link.TargetColumns), report); err != nil {
				return err
			}
		}
	}
	return nil
}

// A foundParent is the last reference that a link was found to satisfy. Rows that are next to each other often share theirs.
type foundParent struct {
	// rows is the parent's table, which had then had so many writes. It is nil at first.
	rows   *Rows
	writes int
	// reference has each of the child's cells after its length, and next is room for another.
	reference, next []byte
}

// requireParent reports the loaded row if it breaks one of the table's own foreign keys.
func (c *Checker) requireParent(ctx context.Context, link *Link, last *foundParent, key []byte, report Report) (err error) {
	last.next = last.next[:0]
	for _, i := range link.ChildColumns {
		cell := c.new.Raw(i)
		last.next = append(binary.AppendUvarint(last.next, uint64(len(cell))), cell...)
	}
	if last.rows != nil && last.rows.writes == last.writes && bytes.Equal(last.next, last.reference) {
		return nil
	}
	values := c.pick(c.new, link.ChildColumns)
	found, err := c.hasParent(ctx, link, values)
	switch {
	case err != nil || values == nil:
		return err
	case !found:
		return report(orphan(link, key, values))
	}
	last.reference, last.next = last.next, last.reference
	if last.rows, err = c.editor.Table(link.Target.Name); err == nil {
		last.writes = last.rows.writes
	}
	return err
}

// hasParent reports whether a child with these values satisfies the link, as one with a NULL (nil values) does.
func (c *Checker) hasParent(ctx context.Context, link *Link, values []value.Value) (bool, error) {
	if values == nil || link.Broken != nil {
		return values == nil, nil
	}
	parent, err := c.editor.Table(link.Target.Name)
	if err != nil {
		return false, err
	}
	for _, err := range parent.Find(ctx, link.TargetColumns, values) {
		return true, err
	}
	return false, nil
}

func (c *Checker) orphans(ctx context.Context, link *Link, values []value.Value, report Report) error {
	if found, err := c.hasParent(ctx, link, values); found || err != nil {
		return err
	}
	for key, err := range c.editor.Children(ctx, link, values) {
		if err == nil {
			err = report(orphan(link, key, values))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func orphan(link *Link, key []byte, values []value.Value) *Violation {
	detail := fmt.Sprintf("has %s, which is not in %s", link.Child.describe(link.ChildColumns, values), link.Parent)
	if link.Broken != nil {
		detail = fmt.Sprintf("refers to %s, but %v", link.Parent, link.Broken)
	}
	return &Violation{Kind: ForeignKeyViolation, Table: link.Child, Key: bytes.Clone(key), Columns: link.ChildColumns, Link: link, detail: detail}
}
