package format

import (
	"slices"

	"tabletrail/internal/storage/wire"
)

// The log is a tree. An index file of level 0 holds records, and one of a higher level lists index files. So the
// manifest stays small, no file is written twice, and any stretch of the log is O(log n) round trips away.
const (
	// IndexMagic starts an index file.
	IndexMagic = "TTIX"
	Fanout     = 16
	maxLevel   = 16
	// FlushAt is the size of the tail, in bytes, from which it is moved to an index file.
	FlushAt = 3 << 10
	// LongTail is the size from which no record is added until it has been, unless that would hold up a save.
	LongTail = 7 << 10
	// LongestTail takes its place then. It leaves room for the rest of a small manifest.
	LongestTail = SmallManifest - 2<<10
	// MaxIndex bounds an index file, and so one record: it leaves room to close 70,000 review branches of the longest name.
	MaxIndex = 16 << 20
)

// A Span is an index file, and the generations for which it is named. The file may also hold earlier ones, which
// cleanup has since rewritten.
type Span struct {
	File
	Level       int
	First, Last uint64
}

// An Index is what an index file holds: spans or records.
type Index struct {
	Spans   []Span
	Records []*Record
}

func writeLog(w *wire.Writer, spans []Span, records []*Record) {
	w.Count(len(spans))
	for _, s := range spans {
		s.write(w)
		w.Count(s.Level)
		w.Uint(s.Last - s.First)
	}
	w.Count(len(records))
	for _, rec := range records {
		rec.Write(w)
	}
}

// readLog reads spans and then records, which must cover exactly the generations from first to last.
func readLog(r *wire.Reader, version int, first, last uint64) (spans []Span, records []*Record) {
	for range r.Items(len(ID{}) + len(Digest{})) {
		s := Span{File: readFile(r), Level: r.Below(maxLevel), First: first}
		s.Last = first + r.Uint()
		r.Require(s.First <= s.Last && s.Last <= last && s.Size <= MaxIndex)
		spans = append(spans, s)
		first = s.Last + 1
	}
	for range r.Items(len(ID{})) {
		rec := readRecord(r, version)
		rec.Generation = first
		records = append(records, rec)
		first++
	}
	r.Require(first == last+1)
	return spans, records
}

// EncodeIndex returns the index file that holds x, which covers the generations from first to last.
func EncodeIndex(first, last uint64, x Index) []byte {
	w := header(IndexMagic)
	w.Uint(first)
	w.Uint(last)
	writeLog(&w, x.Spans, x.Records)
	return w
}

// DecodeIndex reads the index file that s names.
func DecodeIndex(data []byte, s Span) (x Index, err error) {
	what := "index file " + s.String()
	version, body, err := afterHeader(data, IndexMagic, what)
	if err != nil {
		return x, err
	}
	r := wire.NewReader(body)
	first := r.Uint()
	last := r.Uint()
	x.Spans, x.Records = readLog(r, version, first, last)
	r.Require(x.Fits(s))
	return x, r.End(what)
}

// Fits reports whether s can be the name of an index file that holds x.
func (x Index) Fits(s Span) bool {
	if s.Level == 0 {
		return len(x.Spans) == 0 && len(x.Records) > 0 && x.Records[0].Generation <= s.First && x.Records[len(x.Records)-1].Generation == s.Last
	}
	return len(x.Records) == 0 && len(x.Spans) > 0 && x.Spans[0].First <= s.First && x.Spans[len(x.Spans)-1].Last == s.Last &&
		!slices.ContainsFunc(x.Spans, func(child Span) bool { return child.Level >= s.Level })
}

// A Flush is index files that have been uploaded to take the place of a manifest's tail.
type Flush struct {
	Before, After []Span
	Epoch         uint64
}

// TailSize returns the bytes that m's tail takes.
func TailSize(m *Manifest) int {
	var w wire.Writer
	writeLog(&w, nil, m.Tail)
	return len(w)
}

// Shorten puts a fold in place of the records that it holds, if no other swap has changed the index or raised the
// floor over it. m must have a later record.
func (m *Manifest) Shorten(f *Flush) {
	if f == nil || !f.isCurrent(m) || !f.nameable(m) {
		return
	}
	m.Index, m.Tail = f.After, m.Tail[f.After[len(f.After)-1].Last+1-m.FirstInTail():]
}

// isCurrent reports whether m's index is still the one that the fold adds to.
func (f *Flush) isCurrent(m *Manifest) bool { return slices.Equal(f.Before, m.Index) }

// nameable reports whether a swap of m may begin to name the fold's files.
func (f *Flush) nameable(m *Manifest) bool { return f.Epoch >= m.Floor }
