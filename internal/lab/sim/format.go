package sim

import (
	"bytes"
	"fmt"
	"slices"

	"tabletrail/internal/base/must"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// The auditor reads the host's files with these decoders, so that a fault in package remote can't vouch for itself.

const (
	packsFolder = "packs/"
	// headerSize covers a file's four letters and its format number.
	headerSize = 5
)

type id [10]byte

type manifest struct {
	generation, epoch uint64
	inbox             uint64
	lander            id
	snapshot          []extent
	snapshotIsList    bool
	stretch
}

// A stretch is a part of the log: index files, and then records.
type stretch struct {
	spans   []span
	records []record
}

type span struct {
	extent
	count uint64
}

// An extent is a range of a file, and half of its SHA-256.
type extent struct {
	name         string
	offset, size int64
	sum          [16]byte
}

type record struct {
	id       id
	packs    []extent
	inline   []byte
	moves    []move
	verdicts []verdict
	entries  []entry
	// jobFirst is the first record of the job that it offers, if any.
	jobFirst int
	// shipments is the field that names files of FILE cells.
	shipments []byte
}

// An entry is work in the queue: one pack, or a list of them.
type entry struct {
	request id
	file    extent
	isList  bool
	isLarge bool
}

type move struct {
	ref  string
	head chunk.Hash
}

func (m move) String() string { return m.ref + "=" + m.head.Short() }

type verdict struct {
	request id
	outcome int
	branch  string
	held    uint64
	reason  string
}

const (
	landed = iota
	already
	inReview
	setAside
)

var outcomeNames = [...]string{"landed", "already there", "in review", "set aside"}

func readID(r *wire.Reader) (i id) {
	copy(i[:], r.Raw(len(i)))
	return i
}

func readManifest(data []byte) (m manifest, err error) {
	r := wire.NewReader(data[headerSize : len(data)-len(extent{}.sum)])
	readID(r)
	for range r.Count() {
		readID(r)
	}
	m.generation, m.epoch = r.Uint(), r.Uint()
	for range 4 { // the floor, the rewrites, and the lander's generation and streak
		r.Uint()
	}
	m.lander = readID(r)
	r.Int()  // the manifest's time
	r.Int()  // the lander's
	r.Bool() // whether the lander is leaving
	for range r.Count() {
		m.snapshot = append(m.snapshot, readExtent(r))
	}
	if len(m.snapshot) > 0 {
		r.Hash()
		m.snapshotIsList = r.Bool()
	}
	r.Bool() // whether the lander merges
	r.Uint() // how far the joining is claimed
	r.Int()  // since when
	r.Uint() // the effort since
	m.inbox = readInboxFolder(r)
	m.stretch = readStretch(r)
	return m, r.End("the manifest")
}

func readIndex(data []byte) (stretch, error) {
	r := wire.NewReader(data[headerSize:])
	_, _ = r.Uint(), r.Uint()
	s := readStretch(r)
	return s, r.End("an index file")
}

func readStretch(r *wire.Reader) (s stretch) {
	for range r.Count() {
		at, _ := readExtent(r), r.Count()
		s.spans = append(s.spans, span{at, r.Uint() + 1})
	}
	for range r.Count() {
		s.records = append(s.records, readRecord(r))
	}
	return s
}

func readRecord(r *wire.Reader) record {
	rec := record{id: readID(r)}
	for range r.Count() {
		rec.packs = append(rec.packs, readExtent(r))
	}
	rec.inline = r.Raw(r.Count())
	for range r.Count() {
		rec.moves = append(rec.moves, move{r.Text(), r.Hash()})
	}
	for range r.Count() {
		v := verdict{request: readID(r), outcome: r.Below(len(outcomeNames))}
		if v.outcome == inReview {
			v.branch = r.Text()
			r.Uint() // the clashes
			v.held = r.Uint()
		}
		if v.outcome == setAside {
			v.reason = r.Text()
			r.Bool() // whether its files were spoilt
		}
		rec.verdicts = append(rec.verdicts, v)
	}
	rec.entries = readEntries(r)
	r.Require(r.Count() == 0) // stranded moves: no host is recovered in this world
	for range r.Count() {
		const jobTag, shipmentsTag = 13, 8
		tag, data := r.Uint(), r.Text()
		if tag == jobTag {
			rec.jobFirst = int(wire.NewReader([]byte(data)).Uint())
		}
		if tag == shipmentsTag {
			rec.shipments = []byte(data)
		}
	}
	return rec
}

func readEntries(r *wire.Reader) (entries []entry) {
	for range r.Count() {
		e := entry{request: readID(r), file: readExtent(r)}
		kind := r.Below(4)
		e.isList = kind&1 != 0
		e.isLarge = kind&2 != 0
		entries = append(entries, e)
	}
	return entries
}

// readInboxFolder reads the manifest's fields.
func readInboxFolder(r *wire.Reader) (folder uint64) {
	const inboxTag = 9
	for range r.Count() {
		tag := r.Uint()
		data := r.Text()
		if tag == inboxTag {
			folder = wire.NewReader([]byte(data)).Uint()
		}
	}
	return folder
}

func readExtent(r *wire.Reader) extent {
	base := fmt.Sprintf("%d-%x", r.Uint(), readID(r))
	e := extent{name: packsFolder + base, offset: int64(r.Uint()), size: int64(r.Uint())}
	if e.size == 0 {
		return readPosted(r, fmt.Sprintf("%s%d/%s", packsFolder, e.offset, base))
	}
	copy(e.sum[:], r.Raw(len(e.sum)))
	return e
}

// readPosted reads the rest of a pack that was its own ticket, given how its name starts.
func readPosted(r *wire.Reader, start string) extent {
	end := fmt.Sprintf("%d-%d-%x", r.Uint(), r.Uint(), readID(r))
	e := extent{size: int64(r.Uint())}
	copy(e.sum[:], r.Raw(len(e.sum)))
	e.name = fmt.Sprintf("%s-%d-%x-%s", start, e.size, e.sum, end)
	return e
}

// says reports whether two records are the same but for where their packs are kept.
func (rec record) says(other record) bool {
	return rec.id == other.id && bytes.Equal(rec.inline, other.inline) && slices.Equal(rec.moves, other.moves) && slices.Equal(rec.entries, other.entries) &&
		bytes.Equal(rec.shipments, other.shipments) && slices.Equal(rec.verdicts, other.verdicts) &&
		slices.EqualFunc(rec.packs, other.packs, func(a, b extent) bool { return a.sum == b.sum })
}

func readList(data []byte) (packs []extent, err error) {
	r := wire.NewReader(data[headerSize:])
	for range r.Count() {
		packs = append(packs, readExtent(r))
	}
	return packs, r.End("a list of packs")
}

// readPack borrows the product's decoder, which can't vouch for itself: the auditor names each chunk by its own hash of the bytes.
func readPack(data []byte) (chunks [][]byte, err error) {
	decoded, err := pack.Decode(data, pack.Max, "a pack")
	for _, c := range decoded {
		chunks = append(chunks, c.Data)
	}
	return chunks, err
}

// withoutChunk returns a pack that is sound but for one chunk that is left out, and its hash. Anything else it returns as it is.
func withoutChunk(data []byte, which dice) ([]byte, chunk.Hash) {
	chunks, err := pack.Decode(data, pack.Max, "a pack")
	if err != nil || len(chunks) == 0 {
		return data, chunk.Hash{}
	}
	i := int(which % dice(len(chunks)))
	for signature.IsChunk(chunks[i].Data) { // nothing shows that one is missing, so its commit goes instead
		i--
	}
	leftOut := chunks[i].Hash
	return must.Get(pack.Encode(slices.Delete(chunks, i, i+1))), leftOut
}
