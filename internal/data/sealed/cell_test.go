package sealed

import (
	"crypto/ed25519"
	"crypto/hpke"
	"math"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
)

func newKey() (Generation, hpke.PrivateKey) {
	g, key, err := newGeneration("office", Generation{}, 0, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	must.Do(err)
	return g, key
}

func sealedBy(g Generation, v value.Value) value.Sealed {
	cell, _ := value.SealedOf(must.Get(g.Seal("office", v)))
	return cell
}

func TestEveryValueComesBack(t *testing.T) {
	g, key := newKey()
	values := []value.Value{value.Int(0), value.Int(math.MinInt64), value.Int(0x8000), value.Real(-2.79), value.Blob([]byte{endOfValue, 0, 0})}
	for size := range 70 {
		values = append(values, value.Text(strings.Repeat("é", size/2)+strings.Repeat("\x00", size%2)))
	}
	for _, v := range values {
		if got, ok := Open(sealedBy(g, v), key); !ok || !got.Equal(v) {
			t.Errorf("%v came back as %v", v, got)
		}
	}
}

func TestACellShowsOnlyARoughLength(t *testing.T) {
	g, _ := newKey()
	first, again := sealedBy(g, value.Int(1)), sealedBy(g, value.Int(1))
	long := sealedBy(g, value.Text(strings.Repeat("9", 30)))
	if first.Value().Equal(again.Value()) || len(first.Box) != len(long.Box) {
		t.Error(first.Value(), again.Value(), long.Value())
	}
}

func TestAChangedCellDoesNotOpen(t *testing.T) {
	g, key := newKey()
	_, other := newKey()
	cell := sealedBy(g, value.Text("07700 900123"))
	opens := func(s value.Sealed, key hpke.PrivateKey) bool {
		_, ok := Open(s, key)
		return ok
	}
	if opens(cell, other) || opens(value.Sealed{Group: "wardens", Key: cell.Key, Box: cell.Box}, key) {
		t.Error("it opens with another key, or in another group")
	}
	for i := range cell.Box {
		cell.Box[i] ^= 1
		if opens(cell, key) {
			t.Errorf("it opens with byte %d changed", i)
		}
		cell.Box[i] ^= 1
	}
}

func TestWhatIsNoValueDoesNotOpen(t *testing.T) {
	notANumber := padded(value.Real(math.NaN()))
	for _, plain := range []string{"", "\x80", "\x00\x80", "\x01abc\x80", "\x03\xff\x80", "\x03sealed:x\x80", "\x09a\x80", "\x03a", string(notANumber)} {
		if v, ok := unpadded([]byte(plain)); ok {
			t.Errorf("%q opens as %v", plain, v)
		}
	}
}

func TestAProofIsOfOneGroupAndNumber(t *testing.T) {
	g, _ := newKey()
	later := g
	later.Number++
	if !g.IsProved("office") || g.IsProved("wardens") || later.IsProved("office") {
		t.Fail()
	}
}

func BenchmarkSeal(b *testing.B) {
	g, _ := newKey()
	for b.Loop() {
		sealedBy(g, value.Text("07700 900123"))
	}
}

func BenchmarkOpen(b *testing.B) {
	g, key := newKey()
	cell := sealedBy(g, value.Text("07700 900123"))
	for b.Loop() {
		Open(cell, key)
	}
}
