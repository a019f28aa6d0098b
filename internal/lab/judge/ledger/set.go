package ledger

import (
	"iter"
	"math/big"
	"math/bits"
)

// A set holds numbers of nodes, or of one story's events. It is never changed, and its zero value is empty.
type set struct{ bits big.Int }

func (a set) has(i int) bool { return a.bits.Bit(i) == 1 }

func (a set) with(i int) (s set) {
	s.bits.SetBit(&a.bits, i, 1)
	return s
}

func (a set) or(b set) (s set) {
	s.bits.Or(&a.bits, &b.bits)
	return s
}

func (a set) and(b set) (s set) {
	s.bits.And(&a.bits, &b.bits)
	return s
}

func (a set) minus(b set) (s set) {
	s.bits.AndNot(&a.bits, &b.bits)
	return s
}

func (a set) isEmpty() bool { return a.bits.Sign() == 0 }

func (a set) equals(b set) bool { return a.bits.Cmp(&b.bits) == 0 }

func (a set) meets(b set) bool { return !a.and(b).isEmpty() }

func (a set) within(b set) bool { return a.minus(b).isEmpty() }

// last is the greatest member, or -1.
func (a set) last() int { return a.bits.BitLen() - 1 }

func (a set) members() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range a.bits.Bits() {
			for ; word != 0; word &= word - 1 {
				if !yield(i*bits.UintSize + bits.TrailingZeros(uint(word))) {
					return
				}
			}
		}
	}
}

func union(sets []set) (all set) {
	for _, s := range sets {
		all = all.or(s)
	}
	return all
}

// key returns a set as a map's key.
func (a set) key() string { return string(a.bits.Bytes()) }
