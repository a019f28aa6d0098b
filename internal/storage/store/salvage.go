package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/storage/chunk"
)

// A salvage puts a journal together from its file and its mirror, either of which may be damaged or missing. It takes
// each frame and each record from a copy in which it is sound, or lacks only one bit, and steps over what is neither.
type salvage struct {
	copies  [][]byte
	journal *journal
	// durable is the offset up to which a receipt shows that the updates were saved.
	durable int
	// lostFrom is where the saved updates begin that came after the root, and could not be read. It is 0 if none did.
	lostFrom int
	// foreign is set if the journal's file is from another copy of the store, and was left out.
	foreign bool
}

func salvageJournal(fsys disk.FS, path string) (*salvage, error) {
	mirror, _, err := readCopy(fsys, mirrorOf(path))
	if err != nil {
		return nil, err
	}
	own, badUpTo, err := readCopy(fsys, path)
	if err != nil {
		return nil, err
	}
	s := &salvage{durable: int(badUpTo)} // a bad sector may have held a receipt
	shown := startProof(mirror)
	copy(mirror, journalMagic)
	s.add(mirrorOf(path), mirror)
	s.add(path, own)
	if s.journal == nil {
		return nil, fmt.Errorf("%w: the header of %s is beyond repair", chunk.ErrCorrupt, path)
	}
	s.journal.file = path
	if shown.salt == s.journal.Salt {
		s.durable = max(s.durable, shown.at)
	}
	s.readFrames()
	return s, nil
}

// readCopy returns as much of a file as can belong to a journal, as readAround does, and nothing if it is missing.
func readCopy(fsys disk.FS, path string) (data []byte, badUpTo int64, err error) {
	f, err := fsys.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	if err != nil {
		return nil, 0, err
	}
	data = make([]byte, min(size, maxJournalSize))
	badUpTo, err = readAround(f, data, 0)
	return data, badUpTo, err
}

// add takes a copy, unless its header is that of another journal than the first.
func (s *salvage) add(path string, data []byte) {
	size := func(length int64) int64 { return int64(headerStart) + length + crcSize }
	frame := mendFrame(data, headerStart-4, size, crc32.ChecksumIEEE)
	h, _, err := parseHeader(path, frame)
	switch {
	case err != nil: // the rest may be of use under the other copy's header
	case s.journal == nil:
		s.journal = &journal{header: h, data: frame, index: map[chunk.Hash]extent{}}
	case h.Salt != s.journal.Salt:
		s.foreign = true
		return
	}
	s.copies = append(s.copies, data)
}

func (s *salvage) readFrames() {
	j := s.journal
	at := len(j.data)
	end := max(at, s.durable)
	for _, data := range s.copies {
		end = max(end, len(data))
		s.durable = max(s.durable, j.lastReceipt(data, at))
	}
	j.data = append(j.data, make([]byte, end-at)...)
	for at < end {
		if n := s.takeFrame(at); n > 0 {
			at += n
			continue
		}
		gap := at
		at++
		for at < end && !s.startsFrame(at) {
			at++
		}
		if gap < s.durable && at-gap > receiptSize && s.lostFrom == 0 {
			s.lostFrom = gap
		}
	}
}

func (s *salvage) startsFrame(at int) bool {
	return slices.ContainsFunc(s.copies, func(data []byte) bool {
		return at < len(data) && (s.journal.isReceipt(data, at) || s.journal.batchFrame(data, at) != nil)
	})
}

// takeFrame applies the batch or receipt at an offset, and returns its length, or 0 if there is none.
func (s *salvage) takeFrame(at int) int {
	j := s.journal
	var rests [][]byte
	for _, data := range s.copies {
		if at < len(data) {
			rests = append(rests, data[at:])
		}
	}
	// A batch wins over a receipt, since it may have been written where a power cut took the journal's receipt away.
	size := func(count int64) int64 { return batchStart + count*entrySize + crcSize }
	for _, rest := range rests {
		if frame := mendFrame(rest, 0, size, func(body []byte) uint32 { return j.sum(at, body) }); frame != nil {
			if n := s.takeBatch(at, frame); n > 0 {
				return n
			}
		}
	}
	for _, rest := range rests {
		if bytes.HasPrefix(rest, j.receipt(at)) {
			return receiptSize
		}
	}
	return 0
}

// takeBatch gathers the records of the batch that starts with a sound frame, and applies it.
func (s *salvage) takeBatch(at int, frame []byte) int {
	j := s.journal
	copy(j.data[at:], frame)
	for b := range slices.Chunk(frame[batchStart:len(frame)-crcSize], entrySize) {
		if e := parseEntry(b); e.within(int64(at+len(frame)), int64(len(j.data))) {
			copy(j.data[e.off:], soundRecord(e, s.copies))
		}
	}
	before := j.Root
	n := j.takeBatch(j.data, at, at < s.durable)
	if n == 0 {
		return 0
	}
	// Nothing can be opened under a root whose own chunk is beyond repair.
	if j.hasDamagedRoot() {
		j.Root = before
		s.lostFrom = cmp.Or(s.lostFrom, at)
	} else {
		s.lostFrom = 0
	}
	return n
}

// soundRecord returns an entry's record from a copy that has it whole, or else with one bit wrong. Otherwise it returns nil.
func soundRecord(e entry, copies [][]byte) []byte {
	var records [][]byte
	for _, data := range copies {
		if e.within(0, int64(len(data))) {
			records = append(records, data[e.off:][:e.size])
		}
	}
	for _, record := range records {
		if intact(e.hash, record) {
			return record
		}
	}
	for _, record := range records {
		if mended := mendRecord(e, record); mended != nil {
			return mended
		}
	}
	return nil
}

func (j *journal) hasDamagedRoot() bool {
	root, ok := j.index[j.Root]
	return ok && !intact(j.Root, j.data[root.off:][:root.size])
}

// damagedRecords returns the entries of a journal whose records fail their checksums.
func (j *journal) damagedRecords() []entry {
	var found []entry
	for e := range j.entries() {
		if !intact(e.hash, j.data[e.off:][:e.size]) {
			found = append(found, e)
		}
	}
	return found
}

// withSoundRecords returns j, or a copy in which damaged records have been replaced as far as they can be.
func (j *journal) withSoundRecords(fsys disk.FS) *journal {
	found := j.damagedRecords()
	if len(found) == 0 {
		return j
	}
	mirror, _, _ := readCopy(fsys, mirrorOf(j.file)) // without it, single bits can still be mended
	mended := *j
	mended.data = bytes.Clone(j.data)
	for _, e := range found {
		copy(mended.data[e.off:], soundRecord(e, [][]byte{mirror, j.data}))
	}
	return &mended
}
