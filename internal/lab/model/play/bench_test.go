package play

import "testing"

func BenchmarkStory(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		Play(b.Context(), QuickFolder(), Invent(seed, Features()), false)
	}
}
