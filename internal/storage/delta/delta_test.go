package delta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomBytes(r *rand.Rand, n, letters int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(r.IntN(letters))
	}
	return b
}

func edited(r *rand.Rand, base []byte, edits, letters int) []byte {
	data := bytes.Clone(base)
	for range edits {
		at := r.IntN(len(data) + 1)
		data = slices.Replace(data, at, min(len(data), at+r.IntN(100)), randomBytes(r, r.IntN(100), letters)...)
	}
	return data
}

func TestADeltaGivesItsBytesBack(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		letters := 1 << r.IntN(9)
		base := randomBytes(r, window+r.IntN(4000), letters)
		edits := r.IntN(6)
		data := edited(r, base, edits, letters)
		most := 2*len(data) + 10
		if letters == 256 {
			most = 2*window + edits*(100+4*window+10)
		}
		d, ok := Append([]byte("x"), base, data, most)
		if !ok {
			t.Fatalf("%d edits take over %d bytes", edits, most)
		}
		if back, ok := Apply([]byte("y"), base, d[1:]); !ok || !bytes.Equal(back[1:], data) {
			t.Fatalf("%x came back as %x", data, back)
		}
		if short, ok := Append(nil, base, data, len(d)-2); ok {
			t.Fatalf("a delta of %d bytes is over its limit", len(short))
		}
	}
}

func TestFormatIsPinned(t *testing.T) {
	if got, ok := Apply(nil, []byte("abcdef"), []byte("\x02xy\x03\x01\x01z\x00\x00")); !ok || string(got) != "xybcdz" {
		t.Errorf("got %q", got)
	}
}

func FuzzApply(f *testing.F) {
	for _, malformed := range []string{"\x05ab", "\x00", "\x00\x01", "\x00\x02\x05", "\x00\xff\xff\xff\x7f\x00", "\x80"} {
		if _, ok := Apply(nil, []byte("abcdef"), []byte(malformed)); ok {
			f.Errorf("%q was accepted", malformed)
		}
		f.Add([]byte("abcdef"), []byte(malformed))
	}
	f.Fuzz(func(t *testing.T, base, delta []byte) {
		if out, _ := Apply(nil, base, delta); len(out) > MaxSize {
			t.Errorf("%d bytes", len(out))
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	base := randomBytes(r, 2800, 256)
	data := edited(r, base, 6, 256)
	var d []byte
	for b.Loop() {
		d, _ = Append(d[:0], base, data, 1000)
	}
}
