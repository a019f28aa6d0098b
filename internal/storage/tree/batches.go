package tree

import (
	"iter"
	"tabletrail/internal/base/async"
)

const (
	// firstBatch and mostBatch are how many changes a batch has. Each has twice as many as the one before, so that a reader
	// who wants only a few pays for no more.
	firstBatch = 16
	mostBatch  = 1024
	// batchBytes ends a batch sooner.
	batchBytes = 256 << 10
)

// MapBatches yields what work makes of copies of some changes, many at a time and in order. It works ahead on all cores, if
// the changes are many and small.
func MapBatches[Out any](changes Changes, work func([]Change) (Out, error)) iter.Seq2[Out, error] {
	heavy := func(batch []Change) bool {
		last := batch[len(batch)-1]
		return len(last.Old)+len(last.New) > batchBytes
	}
	return async.Map(batches(changes), heavy, work)
}

// batches yields the copies. The changes before an error come first.
func batches(changes Changes) iter.Seq2[[]Change, error] {
	return func(yield func([]Change, error) bool) {
		var batch []Change
		var kept []byte
		keep := func(b []byte) []byte {
			if len(b) == 0 {
				return b[:0:0]
			}
			kept = append(kept, b...)
			return kept[len(kept)-len(b) : len(kept) : len(kept)]
		}
		size := firstBatch
		var failure error
		for c, err := range changes {
			if err != nil {
				failure = err
				break
			}
			batch = append(batch, Change{keep(c.Key), keep(c.Old), keep(c.New)})
			if len(batch) < size && len(kept) < batchBytes {
				continue
			}
			if !yield(batch, nil) {
				return
			}
			size = min(2*size, mostBatch)
			batch = make([]Change, 0, size)
			kept = make([]byte, 0, min(len(kept)+len(kept)/8, batchBytes))
		}
		if (len(batch) == 0 || yield(batch, nil)) && failure != nil {
			yield(nil, failure)
		}
	}
}
