package tree

import (
	"encoding/binary"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/store"
)

// morningsRows returns what 1,000 backlogs add to the counts: a fortieth more, in clusters of eight at random places.
func morningsRows(morning int) Changes {
	r := rand.New(rand.NewPCG(uint64(morning), 1))
	samples := make([]uint64, *benchRows/40/8)
	for i := range samples {
		samples[i] = r.Uint64()
	}
	slices.Sort(samples)
	var changes []Change
	for _, sample := range samples {
		for species := range 8 {
			key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, sample), scramble(sample))
			changes = append(changes, Change{Key: append(key, 2, byte(species), 0), New: countValue(nil, r.Int())})
		}
	}
	return changeStream(changes...)
}

// BenchmarkMornings weighs a flat table against one that is layered as the indexes are, once its delta is full. A commit
// names its tables by hash, which a layered one has only if it is folded.
func BenchmarkMornings(b *testing.B) {
	const untilFull = 6
	shrink := func(l Layered) (Layered, error) { return l.Shrink(b.Context(), int64(*benchRows/10)) }
	ways := map[string]func(Layered, Changes) (Layered, error){
		"flat": func(l Layered, changes Changes) (Layered, error) {
			base, err := l.Base.Patch(b.Context(), changes)
			return base.Layered(), err
		},
		"layered": func(l Layered, changes Changes) (Layered, error) {
			l, err := l.Patch(b.Context(), changes)
			check(b, err)
			return shrink(l)
		},
		"layered and hashed": func(l Layered, changes Changes) (Layered, error) {
			l, err := l.Patch(b.Context(), changes)
			check(b, err)
			unsaved := NewStore(hashOnly{l.Base.store.chunks})
			run := Run{unsaved.Open(l.Runs[0].Added.root), unsaved.Open(l.Runs[0].Removed.root)}
			_, err = Layered{unsaved.Open(l.Base.root), []Run{run}}.Fold(b.Context())
			check(b, err)
			return shrink(l)
		},
	}
	for name, take := range ways {
		b.Run(name, func(b *testing.B) {
			dir := filepath.Join(b.TempDir(), "store")
			check(b, store.Create(disk.OS, dir))
			chunks, err := store.Open(disk.OS, dir)
			check(b, err)
			defer chunks.Close()
			base, err := NewStore(chunks).Open(chunk.Hash{}).Apply(b.Context(), countRows)
			l := base.Layered()
			morning := 0
			for ; morning < untilFull && err == nil; morning++ {
				l, err = take(l, morningsRows(morning))
			}
			before := chunks.Written()
			for ; err == nil && b.Loop(); morning++ {
				l, err = take(l, morningsRows(morning))
			}
			check(b, err)
			b.ReportMetric(float64(chunks.Written()-before)/1e6/float64(b.N), "MB/op")
		})
	}
}
