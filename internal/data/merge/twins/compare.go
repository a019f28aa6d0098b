package twins

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
)

// mostPairs bounds how many pairs of two batches' rows are compared. Past that, all of them are twins.
const mostPairs = 100_000_000

// compare returns the twins of two batches of one table.
func (x *Index) compare(ctx context.Context, a, b *batch) (Pair, error) {
	if a.unkeyed != b.unkeyed {
		return Pair{}, nil
	}
	if err := errors.Join(a.read(ctx, x.graph), b.read(ctx, x.graph)); err != nil {
		return Pair{}, err
	}
	found := map[*row]bool{}
	switch {
	case !a.unkeyed:
		findCorrectedKeys(a, b, found)
		findCorrectedKeys(b, a, found)
	case a.mayShareExport(b) || a.hasSampleOf(b) || b.hasSampleOf(a):
		findAlike(a.rowsLackedBy(b), b.rowsLackedBy(a), found)
	}
	return Pair{a.copyOf(found), b.copyOf(found)}, nil
}

func (b *batch) copyOf(found map[*row]bool) Copy {
	c := Copy{Commit: b.commit, Table: b.layout}
	for i := 0; i < len(b.rows) && len(found) > 0; i++ {
		if found[b.rows[i]] {
			c.Keys = append(c.Keys, b.rows[i].key)
		}
	}
	return c
}

func (b *batch) mayShareExport(other *batch) bool {
	return slices.ContainsFunc(b.imports, func(i history.Import) bool { return slices.ContainsFunc(other.imports, i.MayShareExport) })
}

// hasSampleOf reports whether b has half of the rows that stand for one of another batch's files.
func (b *batch) hasSampleOf(other *batch) bool {
	for at, sample := range other.samples {
		isPartial := len(other.imports[at].Rewritten) > 0
		found := 0
		for _, sampled := range sample {
			isIn := func(r *row) bool { return r.hash == sampled.hash || isPartial && r.hasAllOf(sampled) }
			if slices.ContainsFunc(b.rows, isIn) {
				found++
			}
		}
		if found > 0 && 2*found >= len(sample) {
			return true
		}
	}
	return false
}

func hashesOf(rows []*row) map[uint64]bool {
	hashes := make(map[uint64]bool, len(rows))
	for _, r := range rows {
		hashes[r.hash] = true
	}
	return hashes
}

// rowsLackedBy returns the new rows whose keys the other batch didn't write. The merge compares the rest by itself.
func (b *batch) rowsLackedBy(other *batch) []*row {
	return slices.DeleteFunc(slices.Clone(b.rows), func(r *row) bool { return other.edited[string(r.key)] })
}

// findAlike finds the rows that are equal, and among the rest those of which one may be an edit of the other.
func findAlike(first, second []*row, found map[*row]bool) {
	inFirst, inSecond := hashesOf(first), hashesOf(second)
	isEqual := func(r *row) bool {
		if inFirst[r.hash] && inSecond[r.hash] {
			found[r] = true
		}
		return found[r]
	}
	first, second = slices.DeleteFunc(first, isEqual), slices.DeleteFunc(second, isEqual)
	if int64(len(first))*int64(len(second)) > mostPairs {
		for _, r := range slices.Concat(first, second) {
			found[r] = true
		}
		return
	}
	eachPair(first, second, found, (*row).mayBeEditOf)
}

func eachPair(first, second []*row, found map[*row]bool, areTwins func(a, b *row) bool) {
	for _, a := range first {
		for _, b := range second {
			if areTwins(a, b) {
				found[a], found[b] = true, true
			}
		}
	}
}

// findCorrectedKeys finds the rows of one file that a later save may have under other typed keys. Two people's copies are full
// of such rows, so it takes a file that the later one repeats: all its own edits add rows, and they are no more than those
// that both share. If they share none, it takes a single row that comes again with the very same cells.
func findCorrectedKeys(earlier, later *batch, found map[*row]bool) {
	own := earlier.rowsLackedBy(later)
	shared := 0
	for key := range earlier.edited {
		if later.edited[key] {
			shared++
		}
	}
	if len(own) > max(shared, 1) || len(own)+shared < len(earlier.edited) || int64(len(own))*int64(len(later.rows)) > mostPairs {
		return
	}
	eachPair(own, later.rowsLackedBy(earlier), found, func(a, b *row) bool {
		return a.hasKeyLike(b) && a.mayBeEditOf(b) && (shared > 0 || a.hash == b.hash)
	})
}

// hasKeyLike reports whether two rows' keys differ in one column.
func (r *row) hasKeyLike(other *row) bool {
	different := 0
	for i := range min(len(r.keyParts), len(other.keyParts)) {
		if r.keyParts[i] != other.keyParts[i] {
			different++
		}
	}
	return different == 1
}

// mayBeEditOf reports whether two rows differ in one value at most, or in no more than they have in common.
func (r *row) mayBeEditOf(other *row) bool {
	shared := r.sharedWith(other)
	return max(len(r.values), len(other.values))-shared <= max(shared, 1)
}

func (r *row) hasAllOf(part *row) bool {
	return len(part.values) > 0 && r.sharedWith(part) == len(part.values)
}

// sharedWith counts the values that two rows have in common.
func (r *row) sharedWith(other *row) (shared int) {
	for a, b := r.values, other.values; len(a) > 0 && len(b) > 0; {
		switch {
		case a[0] < b[0]:
			a = a[1:]
		case a[0] > b[0]:
			b = b[1:]
		default:
			a, b = a[1:], b[1:]
			shared++
		}
	}
	return shared
}
