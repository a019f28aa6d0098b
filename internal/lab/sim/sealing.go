package sim

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"tabletrail/internal/base/must"
)

// The auditor's own code for the files of an encrypted host, from their description.

const (
	keysFolder   = "keys/"
	sealedMark   = "TTMF\xe1"
	hostKeyBytes = 32
	keyIDBytes   = 12
	blockText    = 8192
	blockBytes   = blockText + 40
)

type hostKey [hostKeyBytes]byte

func (k hostKey) id() string {
	start := must.Get(hkdf.Expand(sha256.New, k[:], "tabletrail key id", 8))
	return string(binary.BigEndian.AppendUint32(start, crc32.ChecksumIEEE(start)))
}

func (k hostKey) cipherFor(name string) cipher.AEAD {
	derived := must.Get(hkdf.Expand(sha256.New, k[:], "tabletrail file "+name, 32))
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(derived))))
}

func placeOfBlock(number, count int) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(2*number+(number+1)/count))
}

// seal returns the blocks of any file but the manifest.
func (k hostKey) seal(name string, text []byte) (stored []byte) {
	parts := slices.Collect(slices.Chunk(text, blockText))
	for i, part := range parts {
		stored = k.cipherFor(name).Seal(append(stored, k.id()...), nil, part, placeOfBlock(i, len(parts)))
	}
	return stored
}

// unseal returns the text of a file, and its key among some that are given by their ids.
func unseal(keys map[string]hostKey, name string, stored []byte) (text []byte, key hostKey, err error) {
	if name == manifestName {
		if !bytes.HasPrefix(stored, []byte(sealedMark)) {
			return nil, key, errors.New("the manifest is not encrypted")
		}
		stored = stored[len(sealedMark) : len(stored)-16]
	}
	blocks := slices.Collect(slices.Chunk(stored, blockBytes))
	for i, block := range blocks {
		known := false
		if key, known = keys[string(block[:min(len(block), keyIDBytes)])]; !known {
			return nil, key, fmt.Errorf("block %d is under no key that a laptop has made", i)
		}
		if text, err = key.cipherFor(name).Open(text, nil, block[keyIDBytes:], placeOfBlock(i, len(blocks))); err != nil {
			return nil, key, fmt.Errorf("block %d: %w", i, err)
		}
	}
	return text, key, nil
}
