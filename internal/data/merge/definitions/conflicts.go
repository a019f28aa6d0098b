package definitions

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// recordSchemaConflicts makes a schema conflict of each disagreement that the plans have met.
func (m *merger) recordSchemaConflicts(ctx context.Context, rivals [][3]*placedRule) error {
	for _, p := range m.plans {
		if p.Clashes != 0 {
			c, err := m.tableConflict(ctx, p)
			if err != nil {
				return err
			}
			m.found = append(m.found, c)
		}
		for i, column := range p.Columns {
			if column.Clashes != 0 {
				m.found = append(m.found, p.columnConflict(i))
			}
		}
	}
	for _, pair := range rivals {
		m.found = append(m.found, ruleConflict(pair))
	}
	return nil
}

func (p *Table) columnConflict(i int) *record.Conflict {
	column := p.Columns[i]
	c := &record.Conflict{Kind: record.Schema, Table: p.Layout, Column: i, Aspects: column.Clashes}
	for side, own := range column.Sides {
		if own == nil {
			continue
		}
		shown := *own
		if slices.Contains(p.supplanted, own.ID) { // keeping it takes nothing from its namesake
			shown.Name = column.Merged.Name
		}
		c.Sides[side] = record.Define(&shown, schemaops.DescribeColumn(&shown))
	}
	return c
}

// ruleConflict returns the conflict over two rules of which a table can have only one, or over a disputed one.
func ruleConflict(rivals [3]*placedRule) *record.Conflict {
	theirs := cmp.Or(rivals[Theirs], rivals[Ours])
	c := &record.Conflict{Kind: record.Schema, Table: theirs.plan.Layout, Column: -1, Aspects: record.OfRule, Subject: theirs.Name()}
	if c.Subject == "" && theirs.ForeignKey == nil {
		c.Subject = theirs.plan.Layout.Name + " " + theirs.String()
	} else if c.Subject == "" {
		c.Subject = theirs.plan.Layout.Name + " (" + strings.Join(theirs.ForeignKey.Columns, ", ") + ")"
	}
	for side, r := range rivals {
		if r != nil {
			c.Sides[side] = record.Define(record.TableRule{Table: r.plan.Layout.Schema, Rule: r.Rule}, r.describe())
		}
	}
	return c
}

func (m *merger) tableConflict(ctx context.Context, p *Table) (*record.Conflict, error) {
	c := &record.Conflict{Kind: record.Schema, Table: p.Layout, Column: -1, Aspects: p.Clashes}
	var notes [3]string
	for side, rival := range p.rivals {
		if rival != nil {
			c.Subject = p.Sides[side].Name + " or " + rival.Name
			notes[side] = ", which gets the other side's changes, though they may be meant for " + rival.Name
		}
	}
	for side, l := range p.Sides {
		if l == nil {
			continue
		}
		definition := record.TableDefinition{Name: l.Name, Side: Ours, Family: p.family}
		if p.Clashes&record.OfWhole != 0 {
			rows, err := m.Rows(ctx, p, Side(side))
			if err != nil {
				return nil, err
			}
			count, err := rows.Count()
			if err != nil {
				return nil, err
			}
			definition.Side = Side(side)
			definition.Rows = &count
		}
		c.Sides[side] = record.Define(definition, schemaops.DescribeTable(l)+notes[side])
	}
	return c, nil
}

// repeatDropConflicts is for a table or column that ours dropped, and that is only there because an earlier source
// clashes with that. If this source wrote in it too, it gets a conflict of its own, so that its work isn't dropped unseen.
func (m *merger) repeatDropConflicts(ctx context.Context) error {
	for _, l := range m.Earlier.Layouts() { // an ID has the name that its table had at the time
		for c, err := range m.Earlier.All(record.RowPlace(l.Name, nil)) {
			if err == nil && c.Aspects&record.OfExistence != 0 && c.Sides[Ours].Data == nil {
				err = m.repeatDropConflict(ctx, *c)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// repeatDropConflict adds a copy of an earlier conflict, if this source wrote in what that is about.
func (m *merger) repeatDropConflict(ctx context.Context, c record.Conflict) error {
	at := slices.IndexFunc(m.plans, func(p *Table) bool { return p.Sides[Ours] == c.Table })
	if at < 0 || m.plans[at].Only != Base {
		return nil
	}
	p := m.plans[at]
	var used bool
	var err error
	if c.Column < 0 {
		used, err = m.anyChange(ctx, p, Theirs, func(_, now *table.Row) bool { return now != nil })
	} else {
		ours := &c.Table.Columns[c.Column]
		c.Column = slices.IndexFunc(p.Columns, func(column *Column) bool { return column.Sides[Ours] == ours })
		if c.Column >= 0 && p.Columns[c.Column].Sides[Theirs] != nil {
			used, err = m.fillsColumn(ctx, p, Theirs, p.Sides[Theirs].Position(p.Columns[c.Column].Sides[Theirs].Name))
		}
	}
	c.Table = p.Layout
	if used {
		m.found = append(m.found, &c)
	}
	return err
}
