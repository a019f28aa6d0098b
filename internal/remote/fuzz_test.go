package remote

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"runtime"
	"testing"

	"tabletrail/internal/bucket"
	"tabletrail/internal/chunk"
	"tabletrail/internal/history"
	"tabletrail/internal/repo"
)

func sampleLog() ([]span, []*record) {
	f := file{fileName{3, id{1}}, 10, 200, digest{2}}
	return []span{{f, 1, 1, 16}, {f, 0, 17, 20}}, []*record{
		{generation: 21, id: id{3}, packs: []file{f}, inline: []byte("pack"), moves: []move{{"main", chunk.Hash{4}}, {ref: "review/a"}}},
		{generation: 22, verdicts: []verdict{{id{5}, inReview, "review/b", 2}, {request: id{6}}}},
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
	m := &manifest{identity: id{1}, former: []id{{2}}, generation: 22, epoch: 4, floor: 3}
	m.index, m.tail = sampleLog()
	m.snapshot = snapshot{chunk.Hash{1}, m.tail[0].packs}
	data := m.encode()
	f.Add(data[:len(data)-len(digest{})])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, err := decodeManifest(body)
		refused(t, err)
		sum := checksum(body)
		m, err := decodeManifest(append(bytes.Clone(body), sum[:]...))
		if refused(t, err) {
			return
		}
		if again, err := decodeManifest(m.encode()); err != nil || !reflect.DeepEqual(m, again) {
			t.Fatalf("%+v reads back as %+v: %v", m, again, err)
		}
		if first := m.firstInTail(); m.tail[0].generation != first || len(m.index) > 0 && m.index[len(m.index)-1].last+1 != first {
			t.Fatalf("the log has a gap: %+v", m)
		}
	})
}

func FuzzIndex(f *testing.F) {
	spans, records := sampleLog()
	f.Add(encodeIndex(1, 20, index{spans: spans}), 2, uint64(5), uint64(20))
	f.Add(encodeIndex(21, 22, index{records: records}), 0, uint64(21), uint64(22))
	f.Fuzz(func(t *testing.T, data []byte, level int, first, last uint64) {
		x, err := decodeIndex(data, span{level: level, first: first, last: last})
		if refused(t, err) || first == 0 || first > last || last >= math.MaxInt64 { // no manifest has such a span
			return
		}
		next := first
		for _, s := range x.spans {
			if s.level >= level || s.first > next {
				t.Fatalf("%+v can't be in an index file of level %d, at %d", s, level, next)
			}
			next = max(next, s.last+1)
		}
		for _, rec := range x.records {
			if rec.generation == next {
				next++
			}
		}
		if next != last+1 {
			t.Fatalf("it covers %d to %d, not to %d", first, next-1, last)
		}
	})
}

func samplePack(t testing.TB, contents []byte) []byte {
	pack, err := encodePack(contents)
	if err != nil {
		t.Fatal(err)
	}
	return pack
}

// Whatever a pack holds, the store that reads it has no chunk without those that it refers to.
func FuzzPack(f *testing.F) {
	leaf := append(chunk.AppendHeader(nil, chunk.KindValue), "leaf"...)
	contents := appendChunk(appendChunk(nil, leaf), chunk.AppendHeader(nil, chunk.KindNode, chunk.Sum(leaf)))
	f.Add(contents, true)
	f.Add(samplePack(f, contents), false)
	f.Fuzz(func(t *testing.T, data []byte, compress bool) {
		if compress {
			data = samplePack(t, data)
		}
		var store chunk.Memory
		refused(t, eachChunk(data, 1<<20, "the pack", func(data []byte, refs chunk.Refs) error {
			err := putClosed(&store, data)
			for i := range refs.Len() {
				if h := refs.At(i); store.Has(chunk.Sum(data)) && !h.IsZero() && !store.Has(h) {
					t.Fatal("a chunk was stored without ", h)
				}
			}
			return err
		}))
	})
}

func FuzzTicket(f *testing.F) {
	f.Add(ticket{7, id{1}, fileName{2, id{3}}}.String())
	f.Add(fileName{2, id{3}}.String())
	f.Add(offerName(id{4}))
	f.Fuzz(func(t *testing.T, name string) {
		asked, isTicket := parseTicket(name)
		_, isFile := parseFileName(name)
		if (isTicket || isFile || isOffer(name)) && bucket.CheckName(name) != nil || isTicket && (isFile || bucket.CheckName(asked.pack.String()) != nil) {
			t.Fatalf("%q was accepted", name)
		}
	})
}

func FuzzMirror(f *testing.F) {
	var store chunk.Memory
	var stored repo.Remote
	m := newMirror()
	m.fetched, m.refs, m.lost = mark{3, id{1}}, history.Refs{"main": {1}, "~v1": {2}, "^old": {3}}, history.Refs{"main x": {4}}
	if err := m.save(&store, &stored); err != nil {
		f.Fatal(err)
	}
	for _, h := range []chunk.Hash{stored.Seen, stored.Branches} {
		data, _ := store.Get(h)
		f.Add(data)
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		with := &chunk.Memory{Under: &store}
		h, _ := with.Put(data)
		_, _ = loadMirror(with, repo.Remote{Seen: h})
		_, _ = loadMirror(with, repo.Remote{Seen: stored.Seen, Branches: h})
	})
}

func TestOversizedFilesAreRefusedInLittleMemory(t *testing.T) {
	bomb := samplePack(t, make([]byte, 32<<20))
	_, frame, _ := packHeader(bomb, maxPack, "")
	claiming := func(size int) []byte {
		w := header(packMagic)
		w.Count(size)
		return append(w, frame...)
	}
	spans, _ := sampleLog()
	spans[0].size = bucket.MaxFileSize
	countless := header(indexMagic)
	countless.Uint(1)
	countless.Uint(1 << 40)
	countless.Uint(1 << 40)
	read := func(pack []byte, limit int) error { _, err := unpack(pack, limit, "the pack"); return err }
	for name, decode := range map[string]func() error{
		"a pack that claims a terabyte":    func() error { return read(claiming(math.MaxInt), maxPack) },
		"a pack that holds more than that": func() error { return read(claiming(100), maxPack) },
		"a ticket's pack that is too big":  func() error { return read(bomb, maxTicketContents) },
		"an index file of too many spans":  func() error { _, err := decodeIndex(countless, span{level: 1, first: 1, last: 1 << 40}); return err },
		"a span of a huge index file": func() error {
			_, err := decodeIndex(encodeIndex(1, 20, index{spans: spans}), span{level: 2, first: 1, last: 20})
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
