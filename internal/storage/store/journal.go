package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"maps"
	"slices"

	"tabletrail/internal/storage/chunk"
)

// A journal is a header, then batches and receipts:
//
//	header:  magic (8) | version (4) | length of the body (4) | body | CRC-32
//	batch:   count (4) | length of the records (4) | root (32) | entries | CRC-32 | records
//	receipt: 0xFFFFFFFF | salt (12) | CRC-32
//
// A receipt is written after a sync, and proves that the file's name and all before it were durable. So a bad batch with
// a receipt after it is damage, and one without is a torn tail. The CRC of a batch or receipt also covers the salt and its own offset.
const (
	journalMagic  = "ttjournl"
	formatVersion = 2 // which adds patches, directories and lifetimes

	maxJournalSize = 64 << 20
	headerStart    = len(journalMagic) + 4 + 4
	batchStart     = 4 + 4 + chunk.HashSize
	receiptTag     = "\xff\xff\xff\xff"
	receiptSize    = len(receiptTag) + len(fileID{}) + crcSize
)

// head is the part of a journal's header that comes before the list of packs.
type head struct {
	Salt fileID
	// Epoch rises whenever a journal may lack chunks that the one before it showed.
	Epoch uint64
	// Settled is the store's size after the last collection.
	Settled int64
	Root    chunk.Hash
}

type header struct {
	head
	packs []packInfo // newest first
}

func (h header) encode() []byte {
	body, _ := binary.Append(nil, order, h.head) // fails only for types of no fixed size
	body, _ = binary.Append(body, order, h.packs)
	data := order.AppendUint32(order.AppendUint32([]byte(journalMagic), formatVersion), uint32(len(body)))
	data = append(data, body...)
	return order.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func parseHeader(path string, data []byte) (h header, size int, err error) {
	const start = headerStart
	bad := func(what string) (header, int, error) { return header{}, 0, damaged(path, 0, what) }
	if len(data) < start+crcSize || !bytes.HasPrefix(data, []byte(journalMagic)) {
		return bad("this is no journal")
	}
	end := int64(start) + int64(order.Uint32(data[start-4:]))
	if end+crcSize > int64(len(data)) || crc32.ChecksumIEEE(data[:end]) != order.Uint32(data[end:]) {
		return bad("the header fails its checksum")
	}
	version := order.Uint32(data[start-8:])
	if version > formatVersion {
		return header{}, 0, fmt.Errorf("%s (store format %d) was %w", path, version, chunk.ErrNewerFormat)
	}
	n, err := binary.Decode(data[start:end], order, &h.head)
	list := data[start+n : end]
	each := binary.Size(packInfo{})
	if version == 1 {
		each-- // it lacks Lifetime
	}
	if err != nil || version == 0 || len(list)%each != 0 {
		return bad("the header is malformed")
	}
	h.packs = make([]packInfo, len(list)/each)
	padded := make([]byte, binary.Size(packInfo{}))
	for i := range h.packs {
		copy(padded, list[i*each:][:each])
		_, _ = binary.Decode(padded, order, &h.packs[i]) // the length is right
	}
	if slices.ContainsFunc(h.packs, func(p packInfo) bool { return p.Count == 0 || p.IndexAt < 0 || p.IndexAt > 1<<60 }) {
		return bad("the header names an impossible pack")
	}
	return h, int(end) + crcSize, nil
}

// journal is a journal file as it was at one moment, all in memory. It never changes.
type journal struct {
	header // with the Root of the last batch
	file   string
	data   []byte // up to the end of the last whole batch or receipt
	index  map[chunk.Hash]extent
	// torn is set if the file goes on after data.
	torn bool
	// proven is the offset of the last receipt, or 0. What follows may be readable, and yet never reach the disk.
	proven int
	// lastSum is the offset of the CRC of the last batch, or else of the header.
	lastSum int
}

// newJournal returns a journal with a salt of its own, ready to be written.
func newJournal(h header) *journal {
	h.Salt = newID()
	return &journal{header: h, data: h.encode()}
}

func parseJournal(path string, data []byte) (*journal, error) {
	h, size, err := parseHeader(path, data)
	if err != nil {
		return nil, err
	}
	return (&journal{header: h, file: path, data: data[:size], index: map[chunk.Hash]extent{}, lastSum: size - crcSize}).extend(data)
}

// extend returns the journal that data holds, which starts with j.data.
func (j *journal) extend(data []byte) (*journal, error) {
	next := *j
	next.index = maps.Clone(j.index)
	at := len(j.data)
	durable := j.lastReceipt(data, at)
	next.proven = max(j.proven, durable)
	for at < len(data) {
		n := receiptSize
		if !j.isReceipt(data, at) {
			n = next.takeBatch(data, at, at < durable)
		}
		if n == 0 {
			break
		}
		at += n
	}
	if at < durable {
		return nil, damaged(j.file, int64(at), "a saved update fails its checksum")
	}
	next.data = data[:at]
	next.torn = at < len(data)
	return &next, nil
}

// isIn reports whether a file still starts with j. Its name doesn't show that, since another folder may have taken the
// place of j's. The CRC that it compares covers the salt, the root and the offset.
func (j *journal) isIn(f io.ReaderAt) bool {
	sum := make([]byte, crcSize)
	n, _ := f.ReadAt(sum, int64(j.lastSum)) // whoever reads the file afresh reports a failure
	return n == crcSize && bytes.HasPrefix(j.data[j.lastSum:], sum)
}

func (j *journal) sum(at int, frame []byte) uint32 {
	return checksum(order.AppendUint64(j.Salt[:], uint64(at)), frame)
}

func (j *journal) receipt(at int) []byte {
	frame := append([]byte(receiptTag), j.Salt[:]...)
	return order.AppendUint32(frame, j.sum(at, frame))
}

func (j *journal) isReceipt(data []byte, at int) bool {
	return bytes.HasPrefix(data[at:], []byte(receiptTag)) && bytes.HasPrefix(data[at:], j.receipt(at))
}

// lastReceipt returns the offset of the last receipt at or after from, or 0.
func (j *journal) lastReceipt(data []byte, from int) int {
	for at := len(data) - receiptSize; at >= from; at-- {
		if data[at] == receiptTag[0] && j.isReceipt(data, at) {
			return at
		}
	}
	return 0
}

// batchFrame returns what comes before the records of the batch at an offset, or nil if that is unsound or they are cut short.
func (j *journal) batchFrame(data []byte, at int) []byte {
	batch := data[at:]
	if len(batch) < batchStart {
		return nil
	}
	sumAt := batchStart + int64(order.Uint32(batch))*entrySize
	size := sumAt + crcSize + int64(order.Uint32(batch[4:]))
	if size > int64(len(batch)) || j.sum(at, batch[:sumAt]) != order.Uint32(batch[sumAt:]) {
		return nil
	}
	return batch[:sumAt+crcSize]
}

// takeBatch applies the batch at an offset and returns its length, or 0 if it isn't whole. The records of a durable
// batch are checked when they are read, so that one damaged chunk doesn't shut the store.
func (j *journal) takeBatch(data []byte, at int, durable bool) int {
	frame := j.batchFrame(data, at)
	if frame == nil {
		return 0
	}
	entries := frame[batchStart : len(frame)-crcSize]
	size := len(frame) + int(order.Uint32(frame[4:]))
	for b := range slices.Chunk(entries, entrySize) {
		e := parseEntry(b)
		if !e.within(int64(at+len(frame)), int64(at+size)) || !durable && !intact(e.hash, data[e.off:][:e.size]) {
			return 0
		}
	}
	for b := range slices.Chunk(entries, entrySize) {
		e := parseEntry(b)
		j.index[e.hash] = e.extent
	}
	j.Root = chunk.Hash(frame[8:])
	j.lastSum = at + len(frame) - crcSize
	return size
}

// encodeBatch returns what to append to the journal to store the chunks of some sources, and a root.
func (j *journal) encodeBatch(root chunk.Hash, from sources) ([]byte, error) {
	var entries []entry
	var records, buf []byte
	for _, src := range slices.Backward(from) { // the last copy wins
		for _, e := range inFileOrder(src) {
			record, err := src.record(e, &buf)
			if err != nil {
				return nil, err
			}
			e.off = int64(len(records))
			entries = append(entries, e)
			records = append(records, record...)
		}
	}
	recordsAt := batchStart + len(entries)*entrySize + crcSize
	batch := order.AppendUint32(make([]byte, 0, recordsAt+len(records)), uint32(len(entries)))
	batch = append(order.AppendUint32(batch, uint32(len(records))), root[:]...)
	for _, e := range entries {
		e.off += int64(len(j.data) + recordsAt)
		batch = e.appendTo(batch)
	}
	return append(order.AppendUint32(batch, j.sum(len(j.data), batch)), records...), nil
}

func (j *journal) path() string { return j.file }

func (j *journal) find(h chunk.Hash) (extent, bool) {
	at, ok := j.index[h]
	return at, ok
}

func (j *journal) record(e entry, _ *[]byte) ([]byte, error) { return j.data[e.off:][:e.size], nil }

func (j *journal) entries() iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for h, at := range j.index {
			if !yield(entry{h, at}) {
				return
			}
		}
	}
}
