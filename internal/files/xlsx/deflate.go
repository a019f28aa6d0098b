package xlsx

import (
	"bytes"
	"cmp"
	"io"
	"runtime"
	"sync"

	"github.com/klauspost/compress/flate"
)

const (
	deflateLevel = 3
	pieceSize    = 512 << 10
	mostPieces   = 8
)

// A deflater compresses pieces side by side. Each ends on a whole byte, so one after another they are one stream.
type deflater struct {
	out     io.Writer
	piece   []byte
	pending []chan []byte
	err     error
}

var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, deflateLevel) // which is a valid level
	return w
}}

func (d *deflater) Write(data []byte) (int, error) {
	if d.piece = append(d.piece, data...); len(d.piece) >= pieceSize {
		d.start((*flate.Writer).Flush)
		d.piece = make([]byte, 0, cap(d.piece))
		d.drain(min(runtime.GOMAXPROCS(0), mostPieces))
	}
	return len(data), d.err
}

func (d *deflater) Close() error {
	d.start((*flate.Writer).Close)
	d.drain(0)
	return d.err
}

// start begins to compress the piece.
func (d *deflater) start(end func(*flate.Writer) error) {
	piece, done := d.piece, make(chan []byte, 1)
	d.pending = append(d.pending, done)
	go func() {
		var packed bytes.Buffer
		w := compressors.Get().(*flate.Writer)
		defer compressors.Put(w)
		w.Reset(&packed)
		_, _ = w.Write(piece) // a buffer takes everything
		_ = end(w)
		done <- packed.Bytes()
	}()
}

// drain writes the oldest pieces, until only so many are pending.
func (d *deflater) drain(left int) {
	for ; len(d.pending) > left; d.pending = d.pending[1:] {
		_, err := d.out.Write(<-d.pending[0])
		d.err = cmp.Or(d.err, err)
	}
}
