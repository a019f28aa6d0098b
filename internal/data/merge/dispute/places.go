package dispute

import (
	"errors"
	"iter"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A Place is an answer, and what it is about in the terms of the tables as they were then.
type Place struct {
	bases.Doubt
	Answer record.Resolution
	Commit *history.Commit
}

// IsOwnEdit reports whether an answer only settled a linked file's edit of a cell or a row. That judges nobody's commit,
// and so it can wait like any edit.
func (p Place) IsOwnEdit() bool {
	return len(p.Commit.Parents) == 1 && len(p.Commit.Fields.Tagged(history.TagLinked)) > 0 && len(p.Keys) > 0 && !p.Answer.IsOverTangle()
}

// isOnlyAnEdit is IsOwnEdit for the laptop's own file. An answer about a copy of it decides about somebody else's values.
func (p Place) isOnlyAnEdit() bool {
	isSource := func(f history.Field) bool { return string(f.Bytes) == rowops.TextOf(p.Answer.Get("source")) }
	return p.IsOwnEdit() && slices.ContainsFunc(p.Commit.Fields.Tagged(history.TagOwnFile), isSource)
}

// Places yields where some commits decided: at each conflict row that they settled, and in each row that this reached.
func Places(g *history.Graph, commits ...*history.Commit) iter.Seq2[Place, error] {
	return placesOf(g, commits, notesOf)
}

func knotsOf(g *history.Graph, c *history.Commit) iter.Seq2[record.Resolution, error] {
	return record.Knots(g.Env.Trees.Open(c.Resolutions).Cursor())
}

func placesOf(g *history.Graph, commits []*history.Commit, notes func(*history.Graph, *history.Commit) iter.Seq2[record.Resolution, error]) iter.Seq2[Place, error] {
	return func(yield func(Place, error) bool) {
		for _, c := range commits {
			layouts := map[string]*table.Layout{}
			for r, err := range notes(g, c) {
				if err != nil {
					yield(Place{}, err)
					return
				}
				name := rowops.TextOf(r.Get("table_name"))
				if layouts[name] == nil {
					layouts[name], err = layoutIn(g, c, name)
				}
				p, errPlace := placeOf(g, r, c, layouts[name])
				if err := errors.Join(err, errPlace); !yield(p, err) || err != nil {
					return
				}
			}
		}
	}
}

// notesOf yields a commit's resolutions and knots, and its consequences in other rows. A conflict over a whole row speaks
// for all its keys, though it may leave the row under just one.
func notesOf(g *history.Graph, c *history.Commit) iter.Seq2[record.Resolution, error] {
	return func(yield func(record.Resolution, error) bool) {
		if c.Resolutions.IsZero() {
			return
		}
		named := map[string]bool{}
		for _, notes := range [...]iter.Seq2[record.Resolution, error]{record.Resolutions(g, c), knotsOf(g, c), record.Consequences(g, c)} {
			for r, err := range notes {
				if (err != nil || isNews(r, named)) && !yield(r, err) {
					return
				}
			}
		}
	}
}

// isNews reports whether a note is anything but a consequence in a row that is named already. It adds the rows that it names.
func isNews(r record.Resolution, named map[string]bool) bool {
	if r.IsConsequence() && !r.IsOverTangle() {
		return !named[string(r.RowPlace())]
	}
	for _, key := range r.Keys {
		named[string(record.RowPlace(rowops.TextOf(r.Get("table_name")), key))] = r.Get("column_name").IsNull()
	}
	return true
}

func placeOf(g *history.Graph, r record.Resolution, c *history.Commit, l *table.Layout) (p Place, err error) {
	d := bases.Doubt{Name: rowops.TextOf(r.Get("table_name")), Table: l, Column: -1}
	if l != nil {
		d.Keys = r.Keys
		d.Column = l.Position(rowops.TextOf(r.Get("column_name")))
	}
	p = Place{d, r, c}
	p.Parts, err = partsOf(g, p)
	return p, err
}

// layoutIn returns a table as a commit has it or, if that dropped it, as a parent does.
func layoutIn(g *history.Graph, merge *history.Commit, name string) (*table.Layout, error) {
	for catalog, err := range catalogsOf(g, merge) {
		if err != nil {
			return nil, err
		}
		if l := catalog.Table(name); l != nil {
			return l, nil
		}
	}
	return nil, nil
}

// catalogsOf yields a commit's catalog, and then those of its parents.
func catalogsOf(g *history.Graph, merge *history.Commit) iter.Seq2[*table.Catalog, error] {
	return func(yield func(*table.Catalog, error) bool) {
		for _, h := range append([]chunk.Hash{merge.Hash}, merge.Parents...) {
			c, err := g.Load(h)
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(g.Catalog(c)) {
				return
			}
		}
	}
}

// partsOf returns the part of a table's definition that an answer settled, or nil if it was about anything else.
func partsOf(g *history.Graph, p Place) ([]bases.Part, error) {
	r := p.Answer
	isNamed := func(rule schemaops.Rule) bool { return record.NamedID(rule.Name()) == r.Object }
	switch {
	case r.Object == "" || p.Table == nil || r.Aspects&(record.OfWhole|record.OfDependency|record.OfView) != 0:
		return nil, nil
	case r.Aspects == record.OfRule && slices.ContainsFunc(schemaops.RulesOf(p.Table.Schema), isNamed):
		return []bases.Part{{Rule: r.Object, Aspects: record.OfRule}}, nil
	case r.Aspects == record.OfRule: // it may have had no name
		return []bases.Part{{Aspects: record.OfConstraints}}, nil
	case r.Get("column_name").IsNull() && r.Aspects&record.OfExistence != 0:
		return nil, nil
	case r.Get("column_name").IsNull():
		return []bases.Part{{Aspects: r.Aspects}}, nil
	}
	part := bases.Part{Aspects: r.Aspects}
	if r.Aspects&record.OfExistence != 0 || r.Aspects&record.OfDefault != 0 && r.Absent[record.Base] {
		part.Aspects |= record.OfWhole // the answer chose the column's values too
	}
	var err error
	if part.Column, err = columnOf(g, p); part.Column == nil {
		return nil, err
	}
	return []bases.Part{part}, nil
}

// columnOf returns the column that an answer was about, as its commit has it or, if that dropped it, as a parent does.
func columnOf(g *history.Graph, p Place) (*table.Column, error) {
	for catalog, err := range catalogsOf(g, p.Commit) {
		if err != nil {
			return nil, err
		}
		for _, l := range catalog.Tables {
			i := slices.IndexFunc(l.Columns, func(c table.Column) bool { return c.ID == p.Answer.Object })
			if i >= 0 && (l.ID == p.Table.ID || l.Name == p.Table.Name) {
				return &l.Columns[i], nil
			}
		}
	}
	return nil, nil
}
