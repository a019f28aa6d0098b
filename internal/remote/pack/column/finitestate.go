package column

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/fse"

	"tabletrail/internal/storage/wire"
)

var finiteStateCoders = sync.Pool{New: func() any { return new(fse.Scratch) }}

// finiteState returns zstd's finite-state coding of data after its length, or data itself if that can't be coded.
func finiteState(data []byte) (out wire.Writer) {
	coder := finiteStateCoders.Get().(*fse.Scratch)
	defer finiteStateCoders.Put(coder)
	coded, err := fse.Compress(data, coder)
	if err != nil {
		return data
	}
	out.Count(len(coded))
	return append(out, coded...)
}

func (r *Reader) finiteState(n int) []byte {
	coder := finiteStateCoders.Get().(*fse.Scratch)
	defer finiteStateCoders.Put(coder)
	coder.DecompressLimit = n + 1
	data, err := fse.Decompress(r.body.Raw(r.body.Count()), coder)
	if !r.Require(err == nil && len(data) == n) {
		return nil
	}
	return slices.Clone(data)
}
