package format

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"tabletrail/internal/bucket"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

func sampleLog() ([]Span, []*Record) {
	f := File{FileName{Epoch: 3, ID: ID{1}}, 10, 200, Digest{2}}
	return []Span{{f, 1, 1, 16}, {f, 0, 17, 20}}, []*Record{
		{Generation: 21, ID: ID{3}, Packs: []File{f}, Inline: []byte("pack"), Moves: []Move{{"main", chunk.Hash{4}}, {Ref: "review/a"}}},
		{Generation: 22, Verdicts: []Verdict{{Request: ID{5}, Outcome: InReview, Branch: "review/b", Clashes: 2, Held: 3}, {Request: ID{6}, Outcome: SetAside, Reason: "torn"}}, Entries: []Entry{{Request: ID{7}, File: f}, postedPack.Entry}},
	}
}

// refused fails the test unless err is nil, or says that the input is damaged or too new.
func refused(t *testing.T, err error) bool {
	if err != nil && !errors.Is(err, chunk.ErrCorrupt) && !errors.Is(err, chunk.ErrNewerFormat) {
		t.Fatal(err)
	}
	return err != nil
}

func FuzzManifest(f *testing.F) {
	m := &Manifest{Identity: ID{1}, Former: []ID{{2}}, Generation: 22, Epoch: 4, Floor: 3}
	m.Index, m.Tail = sampleLog()
	m.Snapshot = Snapshot{Commit: chunk.Hash{1}, Packs: m.Tail[0].Packs}
	data := m.Encode()
	f.Add(data[:len(data)-len(Digest{})])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, err := DecodeManifest(body)
		refused(t, err)
		sum := Checksum(body)
		m, err := DecodeManifest(append(bytes.Clone(body), sum[:]...))
		if refused(t, err) {
			return
		}
		if again, err := DecodeManifest(m.Encode()); err != nil || !reflect.DeepEqual(m, again) {
			t.Fatalf("%+v reads back as %+v: %v", m, again, err)
		}
		if first := m.FirstInTail(); m.Tail[0].Generation != first || len(m.Index) > 0 && m.Index[len(m.Index)-1].Last+1 != first {
			t.Fatalf("the log has a gap: %+v", m)
		}
	})
}

func FuzzIndex(f *testing.F) {
	spans, records := sampleLog()
	f.Add(EncodeIndex(1, 20, Index{Spans: spans}), 2, uint64(5), uint64(20))
	f.Add(EncodeIndex(21, 22, Index{Records: records}), 0, uint64(21), uint64(22))
	f.Fuzz(func(t *testing.T, data []byte, level int, first, last uint64) {
		x, err := DecodeIndex(data, Span{Level: level, First: first, Last: last})
		if refused(t, err) || first == 0 || first > last || last >= math.MaxInt64 { // no manifest has such a span
			return
		}
		next := first
		for _, s := range x.Spans {
			if s.Level >= level || s.First > next {
				t.Fatalf("%+v can't be in an index file of level %d, at %d", s, level, next)
			}
			next = max(next, s.Last+1)
		}
		for _, rec := range x.Records {
			if rec.Generation == next {
				next++
			}
		}
		if next != last+1 {
			t.Fatalf("it covers %d to %d, not to %d", first, next-1, last)
		}
	})
}

var postedPack = PackTicket(ID{1}, 2, Posting{Folder: 3, Searched: 7, Base: Mark{4, ID{5}}, Size: 9, Sum: Digest{6}})

func sampleTickets() map[string]Ticket {
	again := postedPack
	again.Searched++
	large := Ticket{7, Entry{Request: ID{1}, File: File{FileName: FileName{Epoch: 2, ID: ID{3}}, Size: 9}, IsList: true}, Mark{4, ID{5}}}
	return map[string]Ticket{postedPack.Entry.File.String(): postedPack, again.Name(8): again, large.Name(8): large}
}

func TestATicketsNameSaysAllOfIt(t *testing.T) {
	for name, want := range sampleTickets() {
		if got, ok := ListedTicket(bucket.File{Name: name, Size: 9}); !ok || got != want {
			t.Errorf("%s was read as %+v", name, got)
		}
	}
}

func FuzzTicket(f *testing.F) {
	for name := range sampleTickets() {
		f.Add(name)
	}
	f.Add(FileName{Epoch: 2, ID: ID{3}}.String())
	f.Add(Offer{Generation: 7, Laptop: ID{4}}.Name(1))
	f.Fuzz(func(t *testing.T, name string) {
		asked, isTicket := ListedTicket(bucket.File{Name: name, Size: 9})
		_, isFile := ParseFileName(name)
		if isFile && (bucket.CheckName(name) != nil || IsNotice(name)) || isTicket && bucket.CheckName(asked.Entry.File.String()) != nil {
			t.Fatalf("%q was accepted", name)
		}
	})
}

func FuzzList(f *testing.F) {
	name := FileName{Epoch: 3, ID: ID{1}}
	f.Add(EncodeList([]File{{FileName: name, Size: 9}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		packs, err := DecodeList(data, name)
		if refused(t, err) {
			return
		}
		if len(packs) == 0 || slices.ContainsFunc(packs, func(f File) bool { return f.Epoch != name.Epoch }) {
			t.Fatalf("%+v was accepted", packs)
		}
	})
}

func TestOversizedFilesAreRefusedInLittleMemory(t *testing.T) {
	spans, _ := sampleLog()
	spans[0].Size = bucket.MaxFileSize
	countless := header(IndexMagic)
	countless.Uint(1)
	countless.Uint(1 << 40)
	countless.Uint(1 << 40)
	for name, decode := range map[string]func() error{
		"an index file of too many spans": func() error { _, err := DecodeIndex(countless, Span{Level: 1, First: 1, Last: 1 << 40}); return err },
		"a span of a huge index file": func() error {
			_, err := DecodeIndex(EncodeIndex(1, 20, Index{Spans: spans}), Span{Level: 2, First: 1, Last: 20})
			return err
		},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := decode()
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, chunk.ErrCorrupt) || used > 4<<20 {
			t.Errorf("%s took %d bytes: %v", name, used, err)
		}
	}
}

func FuzzShipment(f *testing.F) {
	name := FileName{Epoch: 3, ID: ID{1}}
	s, list := NewShipment(name, []value.File{{Size: 9}, {Size: PieceSize}})
	f.Add(list)
	f.Add(s.Ticket())
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, ok := DecodeShipmentTicket(data, name); ok && (s.IsReceipt() || !bytes.Equal(s.Ticket(), data)) {
			t.Fatalf("%+v was accepted", s)
		}
		files, err := DecodeShipmentList(data, name)
		if refused(t, err) {
			return
		}
		if s, _ := NewShipment(name, files); s.IsReceipt() || s.Bytes < 0 {
			t.Fatalf("%+v was accepted", files)
		}
	})
}
