package files

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"math"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/extsort"
	"tabletrail/internal/storage/tree"
)

const (
	sumSize  = 16
	lineSize = 8
)

// contentColumns returns the columns by which a row without a key is matched: those of the file, but for any part
// of the key that the database makes up.
func (s *sheet) contentColumns() []int {
	return slices.DeleteFunc(s.given(), func(i int) bool { return invented(s.layout, i) })
}

// appendContentSum appends a hash of a row's values in some columns.
func appendContentSum(dst []byte, row []value.Value, columns []int) []byte {
	start := len(dst)
	for _, i := range columns {
		dst = value.AppendCell(dst, row[i])
	}
	sum := sha256.Sum256(dst[start:])
	return append(dst[:start], sum[:sumSize]...)
}

// contentHash is a short appendContentSum that is quick enough for every row of a load. It is FNV-1a over the values.
func contentHash(row []value.Value, columns []int) uint64 {
	const offset, prime = 14695981039346656037, 1099511628211
	const mixer = 0x9e3779b97f4a7c15
	hash := uint64(offset)
	for _, i := range columns {
		v := row[i]
		number := uint64(len(v.Bytes()))
		if v.Class() == value.ClassInt {
			number = uint64(v.Int())
		} else if v.Class() == value.ClassReal {
			number = math.Float64bits(v.Real())
		}
		for _, b := range v.Bytes() {
			hash = (hash ^ uint64(b)) * prime
		}
		hash = ((hash^uint64(v.Class()))*prime ^ number) * mixer
		hash ^= hash >> 32
	}
	return hash
}

// match gives each of the file's rows without a key the key of an old row with the same content, if there is one
// that no other row has claimed and that mayClaim allows. The rest keep the keys that were made up for them.
// isWhole says that the file stands for all the rows of a table without a key.
func (b *batch) match(ctx context.Context, old tree.Tree, isWhole bool, mayClaim func(key []byte) bool) error {
	if b.unkeyed == nil {
		return nil
	}
	if !slices.ContainsFunc(b.encoders, func(e *encoder) bool { return len(e.hashes) > 0 }) {
		return b.unkeyed.Close()
	}
	rest := b.sorter
	if isWhole {
		rest = extsort.New(b.env.TempDir(), sortMemory/2)
		defer rest.Close()
	}
	matched, unmatched, err := b.matchContent(ctx, old, mayClaim, rest)
	if err := errors.Join(err, b.unkeyed.Close()); err != nil || !isWhole {
		return err
	}
	count, err := old.Count()
	if err != nil {
		return err
	}
	if unmatched > history.Bulk && matched+unmatched == count {
		return b.matchPlaces(old, rest)
	}
	return copyEntries(b.sorter, rest.Sorted())
}

// matchContent adds the rows that find an old one to the batch's sorter, and the others to rest.
func (b *batch) matchContent(ctx context.Context, old tree.Tree, mayClaim func([]byte) bool, rest *extsort.Sorter) (matched, unmatched int64, err error) {
	spare := extsort.New(b.env.TempDir(), sortMemory/2)
	defer spare.Close()
	if err := b.sortUnclaimed(ctx, old, mayClaim, spare); err != nil {
		return 0, 0, err
	}
	next, stop := iter.Pull2(spare.Sorted())
	defer stop()
	candidate, candidateErr, more := next()
	var data []byte
	for e, err := range b.unkeyed.Sorted() {
		for err == nil && candidateErr == nil && more && bytes.Compare(candidate.Key[:sumSize], e.Key[:sumSize]) < 0 {
			candidate, candidateErr, more = next()
		}
		if err := cmp.Or(err, candidateErr); err != nil {
			return 0, 0, err
		}
		if more && bytes.Equal(candidate.Key[:sumSize], e.Key[:sumSize]) {
			matched++
			data = append(entry{line: decodeEntry(e.Value).line}.appendHead(data[:0]), candidate.Value...)
			err = b.sorter.Add(candidate.Key[sumSize:], data)
			candidate, candidateErr, more = next()
		} else {
			unmatched++
			err = rest.Add(e.Key[sumSize+lineSize:], e.Value)
		}
		if err != nil {
			return 0, 0, err
		}
	}
	return matched, unmatched, candidateErr
}

// matchPlaces is a quick way through a large file in which a column has been worked out again. As long as the next
// unmatched row differs from the next unclaimed one in a single cell, it takes that row's key. What is left is for
// draft.follow, which would pair these rows in the same way. So is the whole file, if its rows are in another order.
func (b *batch) matchPlaces(old tree.Tree, rest *extsort.Sorter) error {
	placed := extsort.New(b.env.TempDir(), sortMemory)
	next, stop := iter.Pull2(rest.Sorted())
	defer stop()
	p := &placer{content: b.contentColumns(), was: b.layout.NewRow(), is: b.layout.NewRow(), to: placed, inStep: true}
	for pair, err := range b.pairs(old, true) {
		if err == nil && pair.line > 0 {
			err = p.add(pair.key, pair.entry)
		} else if err == nil {
			unmatched, nextErr, _ := next() // there are as many as there are unclaimed rows
			if err = nextErr; err == nil {
				err = p.place(pair, unmatched)
			}
		}
		if err != nil {
			return errors.Join(err, placed.Close())
		}
		if p.isReordered {
			break
		}
	}
	if p.isReordered {
		stop()
		return errors.Join(copyEntries(b.sorter, rest.Sorted()), placed.Close())
	}
	err := b.sorter.Close()
	b.sorter = placed
	return err
}

// A placer pairs rows by their places.
type placer struct {
	content []int
	was, is *table.Row
	to      *extsort.Sorter
	// inStep says that every pair so far has differed in one cell.
	inStep bool
	// isReordered says that some row has come before the last, whose line is kept.
	isReordered bool
	line        int64
	data        []byte
}

func (p *placer) add(key []byte, e entry) error {
	p.isReordered = p.isReordered || e.line < p.line
	p.line = e.line
	p.data = append(e.appendHead(p.data[:0]), e.cells...)
	return p.to.Add(key, p.data)
}

func (p *placer) place(old *pair, unmatched tree.Edit) error {
	e := decodeEntry(unmatched.Value)
	if err := cmp.Or(p.was.Reset(old.key, old.old), p.is.Reset(unmatched.Key, e.cells)); err != nil {
		return err
	}
	var different, shared int
	for _, i := range p.content {
		if !bytes.Equal(p.was.Raw(i), p.is.Raw(i)) {
			different++
		} else if string(p.was.Raw(i)) != value.NullCell {
			shared++
		}
	}
	p.inStep = p.inStep && different == 1 && shared > 0
	if !p.inStep {
		return p.add(unmatched.Key, e)
	}
	e.madeUp = false
	return p.add(old.key, e)
}

func copyEntries(to *extsort.Sorter, entries tree.Edits) error {
	for e, err := range entries {
		if err == nil {
			err = to.Add(e.Key, e.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sortUnclaimed sorts by content the old rows whose keys are not in the file.
func (b *batch) sortUnclaimed(ctx context.Context, old tree.Tree, mayClaim func(key []byte) bool, spare *extsort.Sorter) error {
	var values []value.Value
	var sum []byte
	row := b.layout.NewRow()
	content := b.contentColumns()
	for p, err := range b.pairs(old, true) {
		if err == nil && p.line == 0 && mayClaim(p.key) {
			if err = row.Reset(p.key, p.old); err == nil {
				values = row.AppendValues(values[:0])
				sum = append(appendContentSum(sum[:0], values, content), p.key...)
				err = spare.Add(sum, p.old)
			}
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
