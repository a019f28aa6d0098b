package dispute

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// An answer about a row that breaks a constraint also decides about the constraint: it keeps it and mends the row, or
// else drops it. So two such answers meet in the constraint, whichever rows they were about.

// A breach is what one commit has answered about, leaving out the rows.
type breach struct {
	commit              chunk.Hash
	table, kind, column string
}

// breaches returns one answer for each, by the table's name in the base.
func (all answers) breaches() map[string][]Place {
	byTable := map[string][]Place{}
	seen := map[breach]bool{}
	for at, list := range all {
		for _, p := range list {
			b := breach{p.Commit.Hash, at.name, p.kind(), rowops.TextOf(p.Answer.Get("column_name"))}
			if p.isOverConstraint() && p.Table != nil && !seen[b] {
				seen[b] = true
				byTable[at.name] = append(byTable[at.name], p)
			}
		}
	}
	return byTable
}

func (p Place) kind() string { return rowops.TextOf(p.Answer.Get("kind")) }

func (p Place) isOverConstraint() bool {
	isKind := func(k record.Kind) bool { return k.String() == p.kind() }
	return slices.ContainsFunc([]record.Kind{record.Unique, record.Check, record.ForeignKey, record.NotNull}, isKind)
}

// markConstraints marks each constraint that one side's answer has dropped, and the other side's has kept.
func (m Merge) markConstraints(ctx context.Context, own, other map[string][]Place) error {
	for name, list := range own {
		for _, a := range list {
			for _, b := range other[name] {
				parts, err := m.droppedAndKept(a, b)
				if parts != nil && err == nil {
					err = m.Marker.Mark(ctx, bases.Doubt{Name: a.Name, Table: a.Table, Column: -1, Parts: parts})
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// droppedAndKept returns the constraints that two answers may both be about, and that the first one's commit has lost,
// while the second one's has them.
func (m Merge) droppedAndKept(dropper, keeper Place) (parts []bases.Part, err error) {
	if dropper.kind() != keeper.kind() {
		return nil, nil
	}
	left, errLeft := layoutIn(m.Graph, dropper.Commit, dropper.tableName())
	kept, errKept := layoutIn(m.Graph, keeper.Commit, keeper.tableName())
	if err := errors.Join(errLeft, errKept); err != nil || left == nil || kept == nil {
		return nil, err
	}
	stillThere, keptThere := dropper.constraintsIn(left), keeper.constraintsIn(kept)
	for catalog, err := range catalogsOf(m.Graph, dropper.Commit) {
		if err != nil {
			return nil, err
		}
		for meaning, part := range dropper.constraintsIn(catalog.Table(left.Name)) {
			_, stays := stillThere[meaning]
			if _, isKept := keptThere[meaning]; isKept && !stays {
				parts = append(parts, part)
			}
		}
	}
	return parts, nil
}

func (p Place) tableName() string { return rowops.TextOf(p.Answer.Get("table_name")) }

// constraintsIn returns those that an answer may be about in a version of its table, which may be nil, by what they say.
func (p Place) constraintsIn(l *table.Layout) map[string]bases.Part {
	if l == nil {
		return nil
	}
	found := map[string]bases.Part{}
	column := l.Position(rowops.TextOf(p.Answer.Get("column_name")))
	if p.kind() == record.NotNull.String() && column >= 0 && l.Columns[column].NotNull {
		found[table.Fold(l.Columns[column].Name)] = bases.Part{Aspects: record.OfConstraints}
	}
	for _, r := range schemaops.RulesOf(l.Schema) {
		switch {
		case !isOfKind(r, p.kind()) || column >= 0 && !slices.Contains(r.Columns(l), column):
		case r.Name() == "":
			found[r.Meaning()] = bases.Part{Aspects: record.OfConstraints}
		default:
			found[r.Meaning()] = bases.Part{Rule: record.NamedID(r.Name()), Aspects: record.OfRule}
		}
	}
	return found
}

// isOfKind reports whether a row that breaks a rule gets a conflict of this kind.
func isOfKind(r schemaops.Rule, kind string) bool {
	switch {
	case r.Index != nil:
		return r.Index.Unique && kind == record.Unique.String()
	case r.ForeignKey != nil:
		return kind == record.ForeignKey.String()
	default:
		return kind == record.Check.String()
	}
}
