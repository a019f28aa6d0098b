package column

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"

	"tabletrail/internal/storage/wire"
)

// The ways to write bytes.
const (
	bytesInHead = iota
	bytesPlain
	bytesRepeated
	bytesHuffman
	bytesZstd
	bytesFSE
	bytesWays
)

const (
	// mostInHead is the longest text that is compressed with the head, where it shares tables and matches with other text.
	mostInHead = 8 << 10
	// huffmanBlock is how many bytes share a table. From leastInterleaved on, they are four streams, which decode faster.
	huffmanBlock     = 128 << 10
	leastInterleaved = 4 << 10
	// leastGain is the share, as one in so many, that finite-state coding must take off Huffman codes.
	leastGain = 100
	// probeSize is how much of a sequence is searched for repeats before all of it is.
	probeSize = 8 << 10
	// frameOverhead is what zstd adds to any input.
	frameOverhead = 9
	// mostDecompressed is more than any frame holds.
	mostDecompressed = 128 << 20
)

// Coders are shared by the whole process, and made together.
type coders struct {
	small, large, quick *zstd.Encoder
	checked             *zstd.Encoder
	decoder             *zstd.Decoder
}

const (
	// mostCompressing is how many sequences zstd compresses at once. Each takes some megabytes of tables.
	mostCompressing = 4
	// mostSmall is the longest input that takes its turn on one set of tables, so that a small pack sets up no others.
	mostSmall = 64 << 10
)

var (
	shared = sync.OnceValue(func() coders {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(mostDecompressed),
			zstd.WithDecoderConcurrency(0)) // the options are valid
		return coders{
			small:   newEncoder(zstd.SpeedBetterCompression, 1, false),
			large:   newEncoder(zstd.SpeedBetterCompression, mostCompressing, false),
			checked: newEncoder(zstd.SpeedBetterCompression, 1, true),
			quick:   newEncoder(zstd.SpeedFastest, mostCompressing, false),
			decoder: decoder,
		}
	})
	huffmanCoders = sync.Pool{New: func() any { return &huff0.Scratch{Reuse: huff0.ReusePolicyNone} }}
)

func newEncoder(level zstd.EncoderLevel, atOnce int, checked bool) *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(atOnce), zstd.WithEncoderCRC(checked),
		zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true), zstd.WithAllLitEntropyCompression(true)) // the options are valid
	return e
}

// Compress appends a zstd frame of data to dst.
func Compress(dst, data []byte) []byte {
	if len(data) <= mostSmall {
		return shared().small.EncodeAll(data, dst)
	}
	return shared().large.EncodeAll(data, dst)
}

// CompressChecked is Compress for a frame that ends in a checksum of data, which Decompress checks.
func CompressChecked(dst, data []byte) []byte { return shared().checked.EncodeAll(data, dst) }

// QuickSize returns about how long a zstd frame of data is.
func QuickSize(data []byte) int { return len(shared().quick.EncodeAll(data, nil)) }

// Decompress returns the contents of zstd frames, or an error if they are over size bytes.
func Decompress(frames []byte, size int) ([]byte, error) {
	return shared().decoder.DecodeAll(frames, make([]byte, 0, size))
}

func (r *Reader) decompress(frame []byte, size int) []byte {
	data, err := Decompress(frame, size)
	if !r.Require(err == nil && len(data) == size) {
		return nil
	}
	return data
}

// Random writes bytes that can't be compressed.
func (w *Writer) Random(data []byte) {
	w.Count(len(data))
	w.Count(bytesPlain)
	w.body.Raw(data)
}

// Text writes bytes in which words may repeat.
func (w *Writer) Text(data []byte) {
	w.Count(len(data))
	if len(data) > mostInHead {
		w.writeLeast(data, bytesZstd, framed(data))
		return
	}
	w.Count(bytesInHead)
	w.head.Raw(data)
	if len(data) > 4*frameOverhead {
		w.saving += max(0, len(data)+frameOverhead-QuickSize(data))
	}
}

// symbols writes bytes that each stand for a value. Their number is not written.
func (w *Writer) symbols(data []byte) {
	if len(data) > 0 && bytes.Count(data, data[:1]) == len(data) {
		w.Count(bytesRepeated)
		w.head.Raw(data[:1])
		return
	}
	way, coded := bytesHuffman, huffman(data)
	// Huffman codes are whole bits, which is wasteful where one symbol is most of the data. But they are quicker to read.
	if finer := finiteState(data); len(finer) < len(coded)-len(coded)/leastGain {
		way, coded = bytesFSE, finer
	}
	// Neither sees any order.
	if len(coded) > 4*frameOverhead && repeats(data, min(len(coded), len(data))) {
		if frame := framed(data); len(frame) < len(coded) {
			way, coded = bytesZstd, frame
		}
	}
	w.writeLeast(data, way, coded)
}

// repeats reports whether zstd may well take data to fewer than size bytes.
func repeats(data []byte, size int) bool {
	probe := data[max(0, len(data)-probeSize)/2:]
	probe = probe[:min(len(probe), probeSize)]
	return float64(QuickSize(probe)) < 0.97*float64(size)*float64(len(probe))/float64(len(data))
}

// writeLeast writes what one way made of data, or else data if that is no longer.
func (w *Writer) writeLeast(data []byte, way int, coded []byte) {
	if len(coded) >= len(data) {
		way, coded = bytesPlain, data
	}
	w.Count(way)
	w.body.Raw(coded)
}

// framed returns a zstd frame after its length.
func framed(data []byte) (out wire.Writer) {
	frame := Compress(nil, data)
	out.Count(len(frame))
	return append(out, frame...)
}

// huffman returns each block after its length. One that can't be coded is as it was, which its length shows.
func huffman(data []byte) (out wire.Writer) {
	coder := huffmanCoders.Get().(*huff0.Scratch)
	defer huffmanCoders.Put(coder)
	for block := range slices.Chunk(data, huffmanBlock) {
		compress := huff0.Compress1X
		if len(block) >= leastInterleaved {
			compress = huff0.Compress4X
		}
		coder.TableLog = 0
		coded, _, err := compress(block, coder)
		if err != nil || len(coded) >= len(block) {
			coded = block
		}
		out.Count(len(coded))
		out.Raw(coded)
	}
	return out
}

// Bytes reads what Random or Text wrote.
func (r *Reader) Bytes() []byte { return r.symbols(r.Below(math.MaxInt32)) }

// symbols returns n bytes, or none after a fault.
func (r *Reader) symbols(n int) []byte {
	way := r.Below(bytesWays)
	switch {
	case way == bytesInHead:
		return r.head.Raw(n)
	case way == bytesPlain:
		return r.body.Raw(n)
	case !r.Spend(sequenceCost) || !r.Spend(n):
		return nil
	case way == bytesRepeated:
		return bytes.Repeat(r.head.Raw(1), n)
	case way == bytesHuffman:
		return r.huffman(n)
	case way == bytesFSE:
		return r.finiteState(n)
	default:
		return r.decompress(r.body.Raw(r.body.Count()), n)
	}
}

func (r *Reader) huffman(n int) []byte {
	coder := huffmanCoders.Get().(*huff0.Scratch)
	defer huffmanCoders.Put(coder)
	data := make([]byte, n)
	for block := range slices.Chunk(data, huffmanBlock) {
		if !r.Require(decodeHuffman(coder, block, r.body.Raw(r.body.Count()))) {
			return nil
		}
	}
	return data
}

// decodeHuffman fills a block that has no room beyond its length, and reports whether it could.
func decodeHuffman(coder *huff0.Scratch, block, coded []byte) bool {
	if len(coded) >= len(block) {
		return copy(block, coded) == len(coded)
	}
	_, coded, err := huff0.ReadTable(coded, coder)
	if err != nil {
		return false
	}
	decompress := coder.Decoder().Decompress1X
	if len(block) >= leastInterleaved {
		decompress = coder.Decoder().Decompress4X
	}
	got, err := decompress(block[:0], coded)
	return err == nil && len(got) == len(block)
}
