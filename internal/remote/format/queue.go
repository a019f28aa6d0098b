package format

import (
	"slices"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// An Entry is work that has been saved, and waits to be merged. It is a root: every fetch brings it, and cleanup keeps
// it. It leaves the queue with its request's verdict.
type Entry struct {
	Request ID
	// File is the work's one pack or, with IsList, the list of its packs. The last chunk of the last pack is a
	// history.Refs with one entry: the shared branch, and the commit to merge into it.
	File   File
	IsList bool
	// Large is its owner's word that it takes long to download or to merge. No other sync waits for it.
	Large bool
	// Generation is that of the record that queued it.
	Generation uint64
}

// IsLarge returns e.Large.
func (e Entry) IsLarge() bool { return e.Large }

// The bits of an entry's kind.
const (
	kindList = 1 << iota
	kindLarge
	kindsEnd
)

// kindNames are how tickets spell the kinds.
var kindNames = [kindsEnd]string{"false", "true", "large", "largelist"}

func (e Entry) kind() (kind int) {
	if e.IsList {
		kind |= kindList
	}
	if e.Large {
		kind |= kindLarge
	}
	return kind
}

func (e Entry) withKind(kind int) Entry {
	e.IsList = kind&kindList != 0
	e.Large = kind&kindLarge != 0
	return e
}

// A Queue is the entries that have no verdict, oldest first.
type Queue []Entry

// After returns the queue as a record leaves it, and doesn't change q.
func (q Queue) After(rec *Record) Queue {
	if len(rec.Verdicts) > 0 && len(q) > 0 {
		decided := make(map[ID]bool, len(rec.Verdicts))
		for _, v := range rec.Verdicts {
			decided[v.Request] = true
		}
		q = slices.DeleteFunc(slices.Clone(q), func(e Entry) bool { return decided[e.Request] })
	}
	for _, e := range rec.Entries {
		e.Generation = rec.Generation
		q = append(slices.Clip(q), e)
	}
	return q
}

// Has reports whether a request is in the queue.
func (q Queue) Has(request ID) bool {
	return slices.ContainsFunc(q, func(e Entry) bool { return e.Request == request })
}

// Write appends the queue, as a laptop keeps it.
func (q Queue) Write(w *wire.Writer) {
	writeEntries(w, q)
	for _, e := range q {
		w.Uint(e.Generation)
	}
}

// ReadQueue reads what Write wrote.
func ReadQueue(r *wire.Reader) Queue {
	q := readEntries(r)
	for i := range q {
		q[i].Generation = r.Uint()
	}
	return q
}

func writeEntries(w *wire.Writer, entries []Entry) {
	w.Count(len(entries))
	for _, e := range entries {
		w.Raw(e.Request[:])
		e.File.write(w)
		w.Count(e.kind())
	}
}

func readEntries(r *wire.Reader) (entries []Entry) {
	for range r.Items(2*len(ID{}) + len(Digest{})) {
		entries = append(entries, Entry{Request: ReadID(r), File: readFile(r)}.withKind(r.Below(kindsEnd)))
	}
	return entries
}

const listMagic = "TTPL"

// EncodeList returns the file that lists the packs of one entry.
func EncodeList(packs []File) []byte {
	w := header(listMagic)
	w.Count(len(packs))
	for _, f := range packs {
		f.write(&w)
	}
	return w
}

// DecodeList reads the list in the file with this name. Its packs must be of its own epoch, so that one look at the
// floor does for them all.
func DecodeList(data []byte, name FileName) (packs []File, err error) {
	what := "the list " + name.String()
	_, body, err := afterHeader(data, listMagic, what)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(body)
	for range r.Items(len(ID{}) + len(Digest{})) {
		f := readFile(r)
		r.Require(f.Epoch == name.Epoch && f.Offset == 0)
		packs = append(packs, f)
	}
	if err := r.End(what); err != nil {
		return nil, err
	}
	if len(packs) == 0 {
		return nil, Damagef("%w: %s is empty", chunk.ErrCorrupt, what)
	}
	return packs, nil
}
