package pack

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"tabletrail/internal/base/must"
)

var host = flag.String("host", "", "a host's folder, whose packs BenchmarkLayouts writes again")

// BenchmarkLayouts compares what Encode writes with the plain layout. Both times for writing include the proof.
func BenchmarkLayouts(b *testing.B) {
	packs := [][]Chunk{sampleChunks(b)}
	if *host != "" {
		packs = nil
		for _, path := range must.Get(filepath.Glob(filepath.Join(*host, "packs", "*-*"))) {
			if chunks, err := Decode(must.Get(os.ReadFile(path)), Max, path); err == nil { // index files are there too
				packs = append(packs, chunks)
			}
		}
	}
	benchmarkLayout(b, "plain", packs, func(chunks []Chunk) ([]byte, error) {
		data := claiming(sizeOf(chunks), appendPlain(nil, chunks))
		return data, prove(data, chunks)
	})
	benchmarkLayout(b, "chosen", packs, Encode)
}

func benchmarkLayout(b *testing.B, name string, packs [][]Chunk, encode func([]Chunk) ([]byte, error)) {
	encoded := make([][]byte, len(packs))
	size := 0
	for i, chunks := range packs {
		encoded[i] = must.Get(encode(chunks))
		size += len(encoded[i])
	}
	b.Run(name+"/write", func(b *testing.B) {
		for b.Loop() {
			for _, chunks := range packs {
				must.Get(encode(chunks))
			}
		}
		b.ReportMetric(float64(size), "bytes")
	})
	b.Run(name+"/read", func(b *testing.B) {
		for b.Loop() {
			for _, data := range encoded {
				must.Get(Decode(data, Max, "the pack"))
			}
		}
	})
}
