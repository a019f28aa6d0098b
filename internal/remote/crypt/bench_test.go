package crypt

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/members/signature"
)

func BenchmarkSealAndOpen(b *testing.B) {
	for _, size := range []int{5900, 8 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			key, text := hostKey{1}, make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				stored := key.seal("packs/a", text)
				sealed := blocks{name: "packs/a", data: stored, size: int64(len(stored))}
				if _, isSound, _ := sealed.open(func(keyID) (*hostKey, error) { return &key, nil }); !isSound {
					b.Fatal("it does not open")
				}
			}
		})
	}
}

func BenchmarkKeyFile(b *testing.B) {
	for _, laptops := range []int{12, 1200, 10_000} {
		var holders []signature.Key
		var own ed25519.PrivateKey
		for range laptops {
			_, own, _ = ed25519.GenerateKey(nil)
			holders = append(holders, signature.KeyOf(own))
		}
		g := &grant{key: hostKey{1}}
		b.Run(fmt.Sprint("make/", laptops), func(b *testing.B) {
			for b.Loop() {
				must.Do(g.issue(own, holders))
			}
			b.ReportMetric(float64(len(g.file)), "bytes")
		})
		b.Run(fmt.Sprint("open/", laptops), func(b *testing.B) {
			must.Do(g.issue(own, holders))
			for b.Loop() {
				f, _ := decodeKeyFile(g.key.id(), g.file)
				key, _ := (&ring{}).unlock(f, own)
				if _, ok := f.open(key); !ok {
					b.Fatal("it does not open")
				}
			}
		})
	}
}
