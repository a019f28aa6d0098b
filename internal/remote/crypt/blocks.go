package crypt

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"

	"tabletrail/internal/remote/format"
)

// A file is a run of blocks, which all but the last fill. Each can be read alone, so a range takes one request.
//
//	block     key's id (12) | nonce (12) | up to 8 KiB, in AES-256-GCM | tag (16)
//	manifest  "TTMF" E1 | blocks | digest of all before (16)
//
// The cipher's key is derived from the host key and the file's name. The tag also covers the block's number, and whether
// it is the last. The manifest's frame is that of a later format, so that earlier releases ask for an upgrade.

const (
	idSize    = 12
	overhead  = idSize + 12 + 16
	blockText = 8 << 10
	blockSize = blockText + overhead

	manifestMark  = "TTMF\xe1"
	manifestFrame = int64(len(manifestMark) + len(format.Digest{}))
)

// A hostKey is 256 random bits.
type hostKey [32]byte

// Format prints nothing of the key.
func (hostKey) Format(f fmt.State, _ rune) { fmt.Fprint(f, "(secret)") }

func (k hostKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

func (k *hostKey) UnmarshalText(text []byte) error {
	secret, err := hex.AppendDecode(nil, text)
	if err != nil || len(secret) != len(k) {
		return errors.New("a host key is damaged")
	}
	*k = hostKey(secret)
	return nil
}

func (k hostKey) derive(purpose string, size int) []byte {
	derived, _ := hkdf.Expand(sha256.New, k[:], "tabletrail "+purpose, size) // only a huge size fails
	return derived
}

// A keyID names a host key. It ends in a checksum, which tells damage from a key that the laptop lacks.
type keyID [idSize]byte

func withChecksum(start []byte) keyID {
	return keyID(binary.BigEndian.AppendUint32(start[:8:8], crc32.ChecksumIEEE(start[:8])))
}

func (k hostKey) id() keyID { return withChecksum(k.derive("key id", 8)) }

func (id keyID) isSound() bool { return id == withChecksum(id[:]) }

// keysFolder has the key files.
const keysFolder = "keys/"

func (id keyID) String() string { return hex.EncodeToString(id[:]) }

func (id keyID) fileName() string { return keysFolder + id.String() }

// cipherFor returns the cipher of one file.
func (k hostKey) cipherFor(name string) cipher.AEAD {
	block, _ := aes.NewCipher(k.derive("file "+name, 32)) // the size is right
	aead, _ := cipher.NewGCMWithRandomNonce(block)        // and so is the cipher
	return aead
}

// placeOf returns what a block's tag covers beside its text.
func placeOf(number int64, isLast bool) []byte {
	place := uint64(number) * 2
	if isLast {
		place++
	}
	return binary.BigEndian.AppendUint64(nil, place)
}

// seal returns a file as the host stores it.
func (k hostKey) seal(name string, text []byte) []byte {
	stored := make([]byte, 0, len(text)+(len(text)/blockText+1)*overhead+int(manifestFrame))
	if name == format.ManifestName {
		stored = append(stored, manifestMark...)
	}
	id, aead := k.id(), k.cipherFor(name)
	for number := int64(0); len(text) > 0; number++ {
		size := min(len(text), blockText)
		stored = aead.Seal(append(stored, id[:]...), nil, text[:size], placeOf(number, size == len(text)))
		text = text[size:]
	}
	if name == format.ManifestName {
		sum := format.Checksum(stored)
		stored = append(stored, sum[:]...)
	}
	return stored
}

// textSize returns how many bytes some blocks hold. One that is too short to hold any counts as a byte, which is damaged.
func textSize(stored int64) int64 {
	size := stored / blockSize * blockText
	if rest := stored % blockSize; rest > 0 {
		size += max(rest-overhead, 1)
	}
	return size
}

// blocks are some of a file's.
type blocks struct {
	name string
	data []byte
	// first is the number of the first of them, and size counts the bytes of all that the file has.
	first, size int64
}

// open returns their text. A block that is damaged gives zeros, and never
// a byte of its own. The digests by which the protocol names its files then find it, as they find any damage.
func (b blocks) open(keyOf func(keyID) (*hostKey, error)) (text []byte, isSound bool, err error) {
	text = make([]byte, 0, len(b.data))
	isSound = true
	ciphers := map[keyID]cipher.AEAD{}
	for number, rest := b.first, b.data; len(rest) > 0; number++ {
		block := rest[:min(len(rest), blockSize)]
		rest = rest[len(block):]
		id := idIn(block)
		if ciphers[id] == nil && id.isSound() {
			key, err := keyOf(id)
			if err != nil {
				return nil, false, err
			}
			ciphers[id] = key.cipherFor(b.name)
		}
		if aead := ciphers[id]; aead != nil {
			if longer, err := aead.Open(text, nil, block[idSize:], placeOf(number, (number+1)*blockSize >= b.size)); err == nil {
				text = longer
				continue
			}
		}
		text = append(text, make([]byte, textSize(int64(len(block))))...)
		isSound = false
	}
	return text, isSound, nil
}

// idIn returns the id with which a block starts, or zeros.
func idIn(block []byte) keyID {
	if len(block) <= overhead {
		return keyID{}
	}
	return keyID(block)
}

// unframed returns the blocks in the start of a manifest that has a size.
func unframed(start []byte, size int64) blocks {
	b := blocks{name: format.ManifestName, size: max(size-manifestFrame, 0)}
	b.data = start[min(len(start), len(manifestMark)):]
	b.data = b.data[:min(int64(len(b.data)), b.size)]
	return b
}

func isFramed(manifest []byte) bool { return bytes.HasPrefix(manifest, []byte(manifestMark)) }
