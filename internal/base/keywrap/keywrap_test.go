package keywrap

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
)

var secret = []byte("a secret of thirty-two bytes, so")

func laptops(n int) (public []string, private []ed25519.PrivateKey) {
	for range n {
		half, key, _ := ed25519.GenerateKey(nil)
		public = append(public, hex.EncodeToString(half))
		private = append(private, key)
	}
	return public, private
}

func TestEachBatchOpensAndNobodyElseDoes(t *testing.T) {
	public, private := laptops(2*batch + 2)
	wrapped := must.Get(Wrap(secret, public[1:]))
	for _, i := range []int{1, batch, batch + 1, 2*batch + 1} {
		if got, err := Unwrap(wrapped, private[i]); err != nil || !bytes.Equal(got, secret) {
			t.Errorf("laptop %d got %q, %v", i, got, err)
		}
	}
	if _, err := Unwrap(wrapped, private[0]); !errors.Is(err, ErrLeftOut) {
		t.Errorf("a laptop that was left out got %v", err)
	}
}

func TestBadKeysAreLeftOut(t *testing.T) {
	public, private := laptops(1)
	bad := []string{"", "xyz", "abcd", "01" + strings.Repeat("00", 31), "02" + strings.Repeat("00", 31)}
	if _, err := Wrap(secret, bad); err == nil {
		t.Error("a secret was wrapped for nobody")
	}
	wrapped := must.Get(Wrap(secret, append(bad, public...)))
	if got, err := Unwrap(wrapped, private[0]); err != nil || !bytes.Equal(got, secret) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestDamageGivesNoSecret(t *testing.T) {
	public, private := laptops(1)
	wrapped := must.Get(Wrap(secret, public))
	for i := range wrapped {
		changed := bytes.Clone(wrapped)
		changed[i] ^= 4
		for _, damaged := range [][]byte{changed, wrapped[:i]} {
			if _, err := Unwrap(damaged, private[0]); !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrLeftOut) {
				t.Fatalf("at byte %d: %v", i, err)
			}
		}
	}
}
