package files

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/about"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// mostChoices is the most rows of a parent whose keys a workbook offers.
const mostChoices = 2000

// describe gives the grids of some tables what the exported version says of those, for the formats that can carry it.
func (e *exporter) describe(ctx context.Context, grids []grid.Table) error {
	var stored []table.Table
	if t, err := e.version.Named(ctx, table.RulesTable); err == nil {
		stored = append(stored, t)
	} else if !errors.Is(err, table.ErrNoTable) {
		return err
	}
	data, err := e.repo.Env.Assemble(stored, nil) // an old version's other tables may not be built
	if err != nil {
		return err
	}
	for n, g := range grids {
		said, err := about.Of(data, e.version.Catalog.Table(g.Name))
		if err != nil {
			return err
		}
		grids[n].Description = said.Text
		for _, c := range said.Columns {
			grids[n].Guides = append(grids[n].Guides, grid.Guide{Text: c.String(), Hidden: c.Hidden})
		}
	}
	return nil
}

// offerChoices gives a described table's references the codes that they may have, where those are texts and few.
func offerChoices(data table.Snapshot, l *table.Layout, guides []grid.Guide) error {
	for _, link := range data.Catalog.Links() {
		if link.Child != l || link.Broken != nil || len(link.ChildColumns) > 1 || link.Target.Columns[link.TargetColumns[0]].Type.Kind != value.KindText {
			continue
		}
		parent := data.At(data.Catalog.Position(link.Target.Name))
		count, err := parent.Rows.Count()
		if err != nil {
			return err
		}
		guide, row := &guides[link.ChildColumns[0]], parent.NewRow()
		cursor := parent.Rows.Cursor()
		for count <= mostChoices && cursor.Next() {
			if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
				return err
			}
			if code := row.Column(link.TargetColumns[0]); !code.IsNull() {
				guide.Choices = append(guide.Choices, string(code.Bytes()))
			}
		}
		slices.Sort(guide.Choices)
		if err := cursor.Err(); err != nil {
			return err
		}
	}
	return nil
}
