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

// match gives each of the file's rows without a key the key of an old row with the very same content, if there is one
// that no other row has claimed and that mayClaim allows. The rest keep the keys that were made up for them.
func (b *batch) match(ctx context.Context, old tree.Tree, mayClaim func(key []byte) bool) error {
	if b.unkeyed == nil {
		return nil
	}
	var err error
	if slices.ContainsFunc(b.encoders, func(e *encoder) bool { return len(e.hashes) > 0 }) {
		err = b.matchContent(ctx, old, mayClaim)
	}
	return errors.Join(err, b.unkeyed.Close())
}

func (b *batch) matchContent(ctx context.Context, old tree.Tree, mayClaim func([]byte) bool) error {
	spare := extsort.New(b.env.TempDir(), sortMemory/2)
	defer spare.Close()
	if err := b.sortUnclaimed(ctx, old, mayClaim, spare); err != nil {
		return err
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
			return err
		}
		if more && bytes.Equal(candidate.Key[:sumSize], e.Key[:sumSize]) {
			data = append(entry{line: decodeEntry(e.Value).line}.appendHead(data[:0]), candidate.Value...)
			err = b.sorter.Add(candidate.Key[sumSize:], data)
			candidate, candidateErr, more = next()
		} else {
			err = b.sorter.Add(e.Key[sumSize+lineSize:], e.Value)
		}
		if err != nil {
			return err
		}
	}
	return candidateErr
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
