package pack

import (
	"bytes"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/remote/pack/column"
	"tabletrail/internal/storage/delta"
)

const (
	// mostParts is how many parts a key is cut into. The last has all that is left.
	mostParts = 8
	// leastShared is the shortest start that a part takes from the one before. Whole words do better in a dictionary.
	leastShared = 4
)

// A keyWriter cuts keys into parts, and writes each part as a cell: an integer, a real, a UUID, a blob of its bytes, or NULL for none.
//
// A key that rises shares some parts with the one before, and steps in the next. The step is a difference between integers,
// or what follows the bytes that two blobs share. The parts after that are fresh, as are all of a key that doesn't rise.
type keyWriter struct {
	// stepsAt has 1 more than the number of the part that steps, or 0 for none.
	stepsAt []int64
	parts   []partWriter
	last    []byte
}

type partWriter struct {
	class        value.Class
	fresh, steps column.Column
	shared       []int64
	// end and number are those of the last key's part. The number is that of the last integer.
	end    int
	number int64
}

func newKeyWriter(classes []value.Class, keys int) *keyWriter {
	k := &keyWriter{stepsAt: make([]int64, 0, keys)}
	for _, class := range classes {
		k.parts = append(k.parts, partWriter{class: class})
	}
	return k
}

func (k *keyWriter) add(key []byte) {
	first, start := 0, 0
	common := delta.CommonPrefix(k.last, key)
	rises := len(k.stepsAt) > 0 && bytes.Compare(key[common:], k.last[common:]) > 0
	for rises && first < len(k.parts)-1 && k.parts[first].end <= common {
		start = k.parts[first].end
		first++
	}
	if rises {
		k.stepsAt = append(k.stepsAt, int64(first+1))
	} else {
		k.stepsAt = append(k.stepsAt, 0)
	}
	for i := first; i < len(k.parts); i++ {
		p := &k.parts[i]
		size := value.KeySize(key[start:], p.class)
		part := key[start : start+size]
		if i == len(k.parts)-1 {
			part = key[start:]
		}
		if rises && i == first {
			p.step(part, size, min(common, p.end)-start)
		} else {
			p.fresh = p.appendCell(p.fresh, part, size, 0)
		}
		start += len(part)
		p.end = start
	}
	k.last = append(k.last[:common], key[common:]...)
}

func (p *partWriter) step(part []byte, size, shared int) {
	at := len(p.steps)
	p.steps = p.appendCell(p.steps, part, size, p.number)
	if value.FormOf(p.steps[at:]) != value.FormOther {
		return
	}
	shared = min(shared, len(part))
	if shared < leastShared {
		shared = 0
	}
	p.shared = append(p.shared, int64(shared))
	p.steps = value.AppendCell(p.steps[:at], value.Blob(part[shared:]))
}

// appendCell appends the cell for a part, of which size bytes are of the part's class. An integer is counted from from.
func (p *partWriter) appendCell(dst, part []byte, size int, from int64) []byte {
	if len(part) == 0 {
		return append(dst, value.NullCell...)
	}
	if id, ok := value.KeyUUID(part); ok {
		return value.AppendUUIDCell(dst, &id)
	}
	if size != len(part) || p.class != value.ClassInt && p.class != value.ClassReal {
		return value.AppendCell(dst, value.Blob(part))
	}
	v := value.DecodeKey(part, p.class, nil)
	var again [16]byte
	if v.IsNull() || !bytes.Equal(value.AppendKey(again[:0], v), part) { // the class was a wrong guess
		return value.AppendCell(dst, value.Blob(part))
	}
	if p.class == value.ClassInt {
		p.number = v.Int()
		v = value.Int(p.number - from)
	}
	return value.AppendCell(dst, v)
}

func (k *keyWriter) write(w *column.Writer) {
	w.Count(len(k.parts) - 1)
	w.Numbers(k.stepsAt)
	for _, p := range k.parts {
		w.Integers(p.fresh)
		w.Integers(p.steps)
		w.Numbers(p.shared)
	}
}

// guessClasses returns classes that cut some keys into parts. A wrong guess costs only bytes.
func guessClasses(keys [][]byte) (classes []value.Class) {
	keys = slices.Clone(keys)
	for len(classes) < mostParts {
		class := guessClass(keys)
		classes = append(classes, class)
		more := false
		for i, key := range keys {
			size := value.KeySize(key, class)
			if size == 0 {
				return classes
			}
			keys[i] = key[size:]
			more = more || size < len(key)
		}
		if !more {
			break
		}
	}
	return classes
}

func guessClass(keys [][]byte) value.Class {
	allFit := func(class value.Class) bool {
		return !slices.ContainsFunc(keys, func(key []byte) bool { return value.KeySize(key, class) == 0 })
	}
	anyStarts := func(least, most byte) bool {
		return slices.ContainsFunc(keys, func(key []byte) bool { return key[0] >= least && key[0] <= most })
	}
	// No UTF-8 starts as an integer from 0 on does, or a positive real of a usual size. Negative reals start as ? and @ do.
	switch {
	case allFit(value.ClassInt) && anyStarts(0x80, 0x88):
		return value.ClassInt
	case allFit(value.ClassReal) && (anyStarts(0xbe, 0xc1) || !anyStarts(0, 0x3d) && !anyStarts(0x41, 0xff)):
		return value.ClassReal
	case allFit(value.ClassText):
		return value.ClassText
	case allFit(value.ClassInt):
		return value.ClassInt
	default:
		return value.ClassBlob
	}
}

type keyReader struct {
	stepsAt *column.Numbers
	parts   []partReader
	// key is the last that was read, and before the one before it.
	key, before []byte
}

type partReader struct {
	fresh, steps partColumn
	shared       *column.Numbers
	end          int
	number       int64
}

type partColumn struct {
	cells *column.Cells
	// integers is a short cut, or nil.
	integers *column.Numbers
}

func newPartColumn(r *column.Reader) partColumn {
	cells := r.Cells()
	return partColumn{cells, cells.Integers()}
}

func newKeyReader(r *column.Reader) *keyReader {
	k := &keyReader{parts: make([]partReader, 1+r.Below(mostParts))}
	k.stepsAt = r.Numbers()
	for i := range k.parts {
		k.parts[i] = partReader{fresh: newPartColumn(r), steps: newPartColumn(r), shared: r.Numbers()}
	}
	return k
}

func (k *keyReader) next() {
	key := k.before[:0]
	stepsAt := k.stepsAt.Below(len(k.parts) + 1)
	if stepsAt > 1 {
		key = append(key, k.key[:k.parts[stepsAt-2].end]...)
	}
	if stepsAt > 0 {
		p := &k.parts[stepsAt-1]
		key = p.appendPart(key, p.steps, p.number, k.key[len(key):p.end])
	}
	for i := stepsAt; i < len(k.parts); i++ {
		p := &k.parts[i]
		key = p.appendPart(key, p.fresh, 0, nil)
	}
	k.before, k.key = k.key, key
}

// appendPart adds a column's next part to a key. An integer is counted from from, and a step in a blob shares the start of before.
func (p *partReader) appendPart(key []byte, c partColumn, from int64, before []byte) []byte {
	if c.integers != nil {
		p.number = from + c.integers.Next()
		key = value.AppendIntKey(key, p.number)
		p.end = len(key)
		return key
	}
	switch cell := c.cells.Next(); value.FormOf(cell) {
	case value.FormInt:
		p.number = from + value.DecodeCell(cell, nil).Int()
		key = value.AppendIntKey(key, p.number)
	case value.FormDecimal, value.FormFloat:
		key = value.AppendKey(key, value.DecodeCell(cell, nil))
	case value.FormUUID:
		key = value.AppendUUIDKey(key, (*[16]byte)(cell[1:]))
	case value.FormOther:
		if c == p.steps {
			key = append(key, before[:p.shared.Below(len(before)+1)]...)
		}
		key = append(key, value.DecodeCell(cell, nil).Bytes()...)
	}
	p.end = len(key)
	return key
}
