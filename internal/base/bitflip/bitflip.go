// Package bitflip finds the one bit that has turned in some bytes, by their CRC-32 (IEEE).
package bitflip

import (
	"hash/crc32"
	"iter"
)

// Suspects yields each bit of so many bytes that, by turning, changes their CRC by a difference. A bit is given as its
// byte's offset and a mask. Below 512 MiB there is at most one.
//
// A CRC is linear, so the difference between the two sums depends only on how far the bad bit is from the end.
func Suspects(size int64, difference uint32) iter.Seq2[int64, byte] {
	return func(yield func(int64, byte) bool) {
		effect := uint32(1)
		for bit := size*8 - 1; bit >= 0; bit-- {
			effect = effect>>1 ^ effect&1*crc32.IEEE
			if effect == difference && !yield(bit/8, 1<<(bit%8)) {
				return
			}
		}
	}
}
