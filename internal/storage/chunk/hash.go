package chunk

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

// Hash names a chunk. The zero Hash names nothing.
type Hash [HashSize]byte

// Sum returns the name of the chunk that holds data. That is its SHA-256, unless it is a box.
func Sum(data []byte) Hash {
	if len(data) > len(boxStart) && string(data[:len(boxStart)]) == boxStart {
		return sumOfBox(data)
	}
	return sha256.Sum256(data)
}

// IsZero reports whether h names nothing.
func (h Hash) IsZero() bool { return h == Hash{} }

// String returns all 64 hexadecimal digits.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short returns the 12 digits that are shown to people.
func (h Hash) Short() string { return hex.EncodeToString(h[:6]) }

// MarshalText writes h as String does.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*HashSize {
		return fmt.Errorf("a hash has %d hexadecimal digits, not %d", 2*HashSize, len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}
