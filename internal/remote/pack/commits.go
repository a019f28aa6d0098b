package pack

import (
	"bytes"

	"tabletrail/internal/remote/pack/column"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

const (
	// A commit's payload starts with four numbers, its snapshot's hash and its nonce, and its time.
	commitNumbers = 4
	commitRandom  = chunk.HashSize + 12
)

type commitParts struct {
	numbers      [commitNumbers]uint64
	random, rest []byte
	time         int64
}

func splitCommit(payload []byte) (c commitParts, ok bool) {
	r := wire.NewReader(payload)
	for i := range c.numbers {
		c.numbers[i] = r.Uint()
	}
	c.random = r.Raw(commitRandom)
	c.time = r.Int()
	c.rest = r.Rest()
	return c, r.OK()
}

type commitWriter struct {
	numbers [commitNumbers][]int64
	times   []int64
	random  [][]byte
	rest    wire.Writer
	// width is how many of the random bytes any commit has, less the zeros that end them.
	width int
}

func (w *commitWriter) add(kind chunk.Kind, payload []byte) {
	c, _ := splitCommit(payload)
	for i, n := range c.numbers {
		w.numbers[i] = append(w.numbers[i], int64(n))
	}
	w.times = append(w.times, c.time)
	w.random = append(w.random, c.random)
	w.width = max(w.width, len(bytes.TrimRight(c.random, "\x00")))
	w.rest = append(w.rest, byte(kind))
	w.rest.Count(len(c.rest))
	w.rest.Raw(c.rest)
}

func (w *commitWriter) write(to *column.Writer) {
	for _, numbers := range w.numbers {
		to.Numbers(numbers)
	}
	to.Numbers(w.times)
	var random []byte
	for _, whole := range w.random {
		random = append(random, whole[:w.width]...)
	}
	to.Random(random)
	to.Text(w.rest)
}

type commitReader struct {
	r            *column.Reader
	numbers      [commitNumbers]*column.Numbers
	times        *column.Numbers
	random, rest *wire.Reader
	width        int
}

func newCommitReader(r *column.Reader) *commitReader {
	c := &commitReader{r: r}
	for i := range c.numbers {
		c.numbers[i] = r.Numbers()
	}
	c.times = r.Numbers()
	random := r.Bytes()
	c.random = wire.NewReader(random)
	c.width = min(len(random)/max(1, c.times.Len()), commitRandom)
	c.rest = wire.NewReader(r.Bytes())
	return c
}

// appendPayload completes a chunk that has its header, and sets its kind.
func (c *commitReader) appendPayload(data wire.Writer) []byte {
	for _, numbers := range c.numbers {
		data.Uint(uint64(numbers.Next()))
	}
	var random [commitRandom]byte
	copy(random[:], c.random.Raw(c.width))
	data.Raw(random[:])
	data.Int(c.times.Next())
	copy(data, c.rest.Raw(1))
	data.Raw(c.rest.Raw(c.rest.Count()))
	c.r.Require(c.random.OK() && c.rest.OK())
	return data
}
