package files

import (
	"maps"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
)

// Rows without a key are paired by the hashes of their cells. Some respellings have another hash, as a rounded real has.

// roundLacked gives each real of the lacked rows the hash of the file's nearest, if that is a respelling of it.
func (p *pairing) roundLacked(x *rowIndex, lacked []*lackedRow) error {
	if !p.respells || !p.layout.Keyless() {
		return nil
	}
	for c, i := range x.columns {
		if p.layout.Columns[i].Type.Class() != value.ClassReal {
			continue
		}
		hashes, err := p.hashesOfReals(x, c)
		if err != nil {
			return err
		}
		reals := slices.Sorted(maps.Keys(hashes))
		old := p.layout.NewRow()
		for _, l := range lacked {
			if err := old.Reset(l.key, l.cells); err != nil {
				return err
			}
			was := old.Column(i)
			at, isKept := slices.BinarySearch(reals, was.Real())
			for _, near := range reals[max(at-1, 0):min(at+1, len(reals))] {
				if !isKept && p.shows(was, value.Real(near), i, nil) {
					l.hashes[c] = hashes[near]
				}
			}
		}
	}
	return nil
}

// hashesOfReals returns the reals in one of the index's columns, with their hashes.
func (p *pairing) hashesOfReals(x *rowIndex, column int) (map[float64]uint32, error) {
	hashes := map[float64]uint32{}
	row := p.layout.NewRow()
	for at, a := range x.rows {
		if err := row.Reset(a.key, a.cells); err != nil {
			return nil, err
		}
		if v := row.Column(x.columns[column]); !v.IsNull() {
			hashes[v.Real()] = x.cells[at][column]
		}
	}
	return hashes, nil
}

// respeller returns a function that gives an added row's hashes, with a lacked row's for the cells that respell those.
// It is nil if the file respells nothing.
func (p *pairing) respeller(x *rowIndex, l *lackedRow) func(at int) []uint32 {
	if !p.respells || !p.layout.Keyless() {
		return nil
	}
	old, oldErr := origin.Decode(p.layout, l.key, l.cells)
	return func(at int) []uint32 {
		a := x.rows[at]
		row, err := origin.Decode(p.layout, a.key, a.cells)
		if oldErr != nil || err != nil {
			return x.cells[at] // which pairing them reports
		}
		hashes := slices.Clone(x.cells[at])
		for c, i := range x.columns {
			if hashes[c] != l.hashes[c] && p.shows(old[i], row[i], i, a.marks) {
				hashes[c] = l.hashes[c]
			}
		}
		return hashes
	}
}

// respellPaired gives each added row that has taken an old one's place the hashes of the cells that it only respells.
func (p *pairing) respellPaired(x *rowIndex, lacked []*lackedRow) {
	for _, l := range lacked {
		if respell := p.respeller(x, l); respell != nil && l.hasPlace {
			x.cells[l.best.at] = respell(l.best.at)
		}
	}
}
