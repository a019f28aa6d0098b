package checks

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A Doubt is what one check has against a change.
type Doubt struct {
	Check
	// From and To are its table, as in a table.TableDelta. To is never nil.
	From, To *table.Layout
	// Rows are the new and changed rows that it doubts.
	Rows []table.RowChange
	// Misfit, unless it is nil, says why the check can't be run on the changed tables. It then doubts all such rows.
	Misfit error
}

// A suite is the checks of one table, compiled for one catalog.
type suite struct {
	checks []Check
	// tests has a nil for each check that doesn't fit.
	tests []*Test
	// either, unless it is nil, is met by each row that meets any of them. So one statement clears nearly every new row.
	either *Test
}

func suiteOf(env *table.Env, catalog *table.Catalog, all []Check, l *table.Layout) (s suite) {
	var conditions []string
	for _, c := range all {
		if table.Fold(c.Table) != table.Fold(l.Name) {
			continue
		}
		t, err := c.Compile(env, catalog)
		if err != nil {
			t = nil
		}
		s.checks, s.tests = append(s.checks, c), append(s.tests, t)
		conditions = append(conditions, "("+c.Condition+")")
	}
	if len(s.checks) > 0 && !slices.Contains(s.tests, nil) {
		if t, err := (Check{Table: l.Name, Condition: strings.Join(conditions, " OR ")}).Compile(env, catalog); err == nil { // it may be too long
			s.either = t
		}
	}
	return s
}

// A pair is a row as it was and as it is.
type pair struct {
	was, now *table.Row
	isNew    bool
}

func newPair(l *table.Layout) *pair { return &pair{was: l.NewRow(), now: l.NewRow()} }

func (p *pair) reset(change table.RowChange) error {
	p.isNew = change.Old == nil
	if p.isNew {
		return p.now.Reset(change.NewKey, change.New)
	}
	return cmp.Or(p.was.Reset(change.OldKey, change.Old), p.now.Reset(change.NewKey, change.New))
}

// concerns reports whether the row is new, or differs in a cell of its own that a test reads or looks up by.
func (p *pair) concerns(t *Test) bool {
	return p.isNew || slices.ContainsFunc(t.own, func(i int) bool { return rowops.Wrote(p.was, p.now, i) })
}

// met returns the positions of the checks that a changed row concerns and meets, and of those that don't fit.
func (s suite) met(ctx context.Context, r *reader, p *pair) (met []int, err error) {
	if s.either != nil && p.isNew {
		if meets, err := r.meets(ctx, s.either, p.now); !meets || err != nil {
			return nil, err
		}
	}
	for i, t := range s.tests {
		meets := t == nil
		if !meets && p.concerns(t) {
			if meets, err = r.meets(ctx, t, p.now); err != nil {
				return nil, err
			}
		}
		if meets {
			met = append(met, i)
		}
	}
	return met, nil
}

// Doubts returns, in order of table, what some checks have against the change from one version of the tables to another.
// They have the names of the later. A row is left out if it has kept its own cells that the check reads, or all its inputs.
func Doubts(ctx context.Context, all []Check, before, after table.Snapshot) (doubts []Doubt, err error) {
	if len(all) == 0 {
		return nil, nil
	}
	delta, err := table.Diff(ctx, before, after)
	if err != nil {
		return nil, err
	}
	c := comparison{before: before, after: after, then: newReader(before.Edit()), now: newReader(after.Edit())}
	for _, t := range delta.Tables {
		if t.To == nil {
			continue
		}
		if s := suiteOf(after.Env, after.Catalog, all, t.To); len(s.checks) > 0 {
			own, err := c.doubtsIn(ctx, s, t)
			if err != nil {
				return nil, err
			}
			doubts = append(doubts, own...)
		}
	}
	return doubts, nil
}

// A comparison reads two versions of the tables.
type comparison struct {
	before, after table.Snapshot
	then, now     *reader
}

func (c comparison) doubtsIn(ctx context.Context, s suite, t table.TableDelta) ([]Doubt, error) {
	doubts := make([]Doubt, len(s.checks))
	for i, check := range s.checks {
		doubts[i] = Doubt{Check: check, From: t.From, To: t.To}
		_, doubts[i].Misfit = check.Compile(c.after.Env, c.after.Catalog)
	}
	p := newPair(t.To)
	for change, err := range table.DiffByID(t.Rows) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if change.New == nil || !change.Moved() && table.SameCells(change.Old, change.New) {
			continue
		}
		if err := p.reset(change); err != nil {
			return nil, err
		}
		met, err := s.met(ctx, c.now, p)
		for n := 0; n < len(met) && err == nil; n++ {
			var same bool
			if same, err = c.hadSameInputs(ctx, s.tests[met[n]], p); !same {
				doubts[met[n]].add(change)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(doubts, func(d Doubt) bool { return len(d.Rows) == 0 }), nil
}

func (d *Doubt) add(change table.RowChange) {
	d.Rows = append(d.Rows, table.RowChange{
		OldKey: bytes.Clone(change.OldKey), Old: bytes.Clone(change.Old),
		NewKey: bytes.Clone(change.NewKey), New: bytes.Clone(change.New),
	})
}

// hadSameInputs reports whether all that a test, which may be nil, reads for a changed row is as it was before.
// It can't tell if a table that it looks up has been redefined meanwhile.
func (c comparison) hadSameInputs(ctx context.Context, t *Test, p *pair) (bool, error) {
	if p.isNew || t == nil || !t.looksUpAlike(c.before.Catalog) {
		return false, nil
	}
	earlier, errThen := c.then.inputs(ctx, t, p.was)
	inputs, err := c.now.inputs(ctx, t, p.now)
	return rowops.EqualValues(earlier, inputs), cmp.Or(errThen, err)
}

// looksUpAlike reports whether another catalog has the tables that a test's hops lead to.
func (t *Test) looksUpAlike(catalog *table.Catalog) bool {
	return !slices.ContainsFunc(t.inputs, func(in input) bool {
		return slices.ContainsFunc(in.hops, func(h hop) bool { return !table.SameSchema(h.to, catalog.Table(h.to.Name)) })
	})
}

// A Sieve says which checks single rows meet, in one version of the tables. It is not safe for concurrent use.
type Sieve struct {
	all    []Check
	reader *reader
	suites map[*table.Layout]suite
}

// NewSieve returns one for some checks, which have the names of these tables.
func NewSieve(all []Check, tables *table.Editor) *Sieve {
	return &Sieve{all: all, reader: newReader(tables), suites: map[*table.Layout]suite{}}
}

func (s *Sieve) suiteOf(l *table.Layout) suite {
	own, known := s.suites[l]
	if !known {
		own = suiteOf(s.reader.tables.Env(), s.reader.tables.Catalog(), s.all, l)
		s.suites[l] = own
	}
	return own
}

// Covers reports whether one of the tables has any check.
func (s *Sieve) Covers(l *table.Layout) bool { return len(s.suiteOf(l).checks) > 0 }

// Met returns the checks that a row of one of the tables meets, and any of that table's that don't fit.
func (s *Sieve) Met(ctx context.Context, l *table.Layout, row *table.Row) (met []Check, err error) {
	own := s.suiteOf(l)
	positions, err := own.met(ctx, s.reader, &pair{now: row, isNew: true})
	for _, i := range positions {
		met = append(met, own.checks[i])
	}
	return met, err
}

// Clear reports whether some writes, which may be nil, surely leave Doubts nothing to find.
func Clear(ctx context.Context, all []Check, noted *table.Noted) (bool, error) {
	if noted == nil {
		return false, nil
	}
	s := NewSieve(all, noted.After)
	for i, writes := range noted.Tables {
		if l := noted.After.Catalog().Tables[i]; len(writes) > 0 && s.Covers(l) {
			if cleared, err := s.clears(ctx, noted.Before, l, writes); !cleared {
				return false, err
			}
		}
	}
	return true, nil
}

func (s *Sieve) clears(ctx context.Context, before *table.Editor, l *table.Layout, writes []table.Write) (bool, error) {
	rows, err := before.Table(l.Name)
	if err != nil {
		return false, err
	}
	own, p := s.suiteOf(l), newPair(l)
	earlier := rows.Finder()
	for _, w := range writes {
		old, _, err := earlier.Get(w.Key)
		if !table.SameID(old, w.Cells) {
			old = nil
		}
		if err := cmp.Or(err, p.reset(table.RowChange{OldKey: w.Key, Old: old, NewKey: w.Key, New: w.Cells})); err != nil {
			return false, err
		}
		if met, err := own.met(ctx, s.reader, p); len(met) > 0 || err != nil {
			return false, err
		}
	}
	return true, nil
}
