package dispute

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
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
// while the second one's has them. Either may have renamed things, so all is compared in the second one's names.
func (m Merge) droppedAndKept(dropper, keeper Place) (parts []bases.Part, err error) {
	if dropper.kind() != keeper.kind() {
		return nil, nil
	}
	terms, errTerms := m.Graph.Catalog(keeper.Commit)
	left, errLeft := layoutIn(m.Graph, dropper.Commit, dropper.tableName())
	if err := errors.Join(errTerms, errLeft); err != nil || left == nil {
		return nil, err
	}
	kept := terms.Table(keeper.tableName())
	if kept == nil {
		return nil, nil
	}
	keptThere := keeper.constraintsOf(kept, schemaops.RulesOf(kept.Schema), kept, kept)
	var stillThere map[string]bases.Part
	for catalog, err := range catalogsOf(m.Graph, dropper.Commit) {
		if err != nil {
			return nil, err
		}
		l := history.RefTo(left).In(catalog)
		if l == nil {
			continue
		}
		renaming := schemaops.NewRenaming(catalog, schemaops.SchemasOf(terms))
		found := dropper.constraintsOf(l, renaming.Rules(l), left, kept)
		if stillThere == nil { // the commit's own catalog comes first
			stillThere = found
		}
		for meaning, part := range found {
			_, stays := stillThere[meaning]
			if _, isKept := keptThere[meaning]; isKept && !stays {
				parts = append(parts, part)
			}
		}
	}
	return parts, nil
}

func (p Place) tableName() string { return rowops.TextOf(p.Answer.Get("table_name")) }

// constraintsOf returns those that an answer may be about in a version of its table, by what they say in the names of
// another. Its rules are given in those names, and the answer has the names of own.
func (p Place) constraintsOf(l *table.Layout, rules []schemaops.Rule, own, names *table.Layout) map[string]bases.Part {
	found := map[string]bases.Part{}
	column := own.Position(rowops.TextOf(p.Answer.Get("column_name")))
	if column >= 0 {
		column = table.MatchColumns(names, own)[column]
	}
	if p.kind() == record.NotNull.String() && column >= 0 {
		if i := table.MatchColumns(l, names)[column]; i >= 0 && l.Columns[i].NotNull {
			found[table.Fold(names.Columns[column].Name)] = bases.Part{Aspects: record.OfConstraints}
		}
	}
	for _, r := range rules {
		switch {
		case !isOfKind(r, p.kind()) || column >= 0 && !slices.Contains(r.Columns(names), column):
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
