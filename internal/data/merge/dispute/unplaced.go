package dispute

import (
	"context"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// An answer names its row by the key that the table had then. If the base has another key, that may say nothing about
// which of its rows was meant. Such an answer is still a decision, and so it meets all the other side's in that table.

func unplacedIn(name string) spot { return spot{name: table.Fold(name), unplaced: true} }

// add enters an answer in the terms of a catalog. It leaves out one about a column which that lacks.
func (all answers) add(p Place, catalog *rowops.Converters) {
	row := p.Doubt
	row.Column = -1
	if row, found := row.In(catalog); !found {
		p.Name = row.Name
		all[unplacedIn(p.Name)] = append(all[unplacedIn(p.Name)], p)
		return
	}
	var ok bool
	if p.Doubt, ok = p.In(catalog); ok {
		for _, at := range p.spots() {
			all[at] = append(all[at], p)
		}
	}
}

// markUnplaced marks what one side answered about in each table in which the other has an answer that can't be placed.
func (m Merge) markUnplaced(ctx context.Context, own, other answers) error {
	for at, list := range own {
		rivals := other[unplacedIn(at.name)]
		for i := 0; i < len(list) && rivals != nil; i++ {
			if d, meets := list[i].meetsUnplaced(at, rivals); meets {
				if err := m.Marker.Mark(ctx, d); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// meetsUnplaced returns what is in doubt if an answer at a spot may be about the row of one that can't be placed.
func (p Place) meetsUnplaced(at spot, rivals []Place) (d bases.Doubt, meets bool) {
	if at.unplaced { // neither row can be marked, so only the table can
		return bases.Doubt{Name: p.Name, Table: p.Table, Column: -1}, slices.ContainsFunc(rivals, p.mayDifferFrom)
	}
	d = p.Doubt
	d.Existence = true
	return d, p.Keys != nil || p.Answer.IsOverWholeTable()
}

// mayDifferFrom reports whether two answers, each in its own terms, may settle one row in two ways.
func (p Place) mayDifferFrom(other Place) bool {
	if p.Table.KeySpace() != other.Table.KeySpace() {
		return true
	}
	sameRow := seq.Overlap(p.spots(), other.spots())
	return sameRow && !p.Answer.Get("result").Equal(other.Answer.Get("result"))
}
