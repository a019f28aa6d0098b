// Package sealed is the cryptography of private columns, and the rows that say who reads them.
//
// A group of readers has a key pair, which is replaced by a new generation whenever somebody leaves. Anybody seals a cell
// to the newest public key, with HPKE (RFC 9180). Each reader's laptop and each spare has a copy of the private keys, wrapped
// with age. All that is rows of trail_rules, so only curators change it, and every backup has it. No key is ever removed.
package sealed

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"math"
	"unicode/utf8"

	"tabletrail/internal/data/value"
)

// endOfValue comes between a value and the zeros that fill its last block.
const endOfValue = 0x80

func kem() hpke.KEM { return hpke.DHKEM(ecdh.X25519()) }

// infoOf binds a box to its purpose, its group and its key.
func infoOf(s value.Sealed) []byte {
	return []byte("tabletrail: a private cell\x00" + s.Group + "\x00" + s.Key)
}

// Seal returns a cell that only the holders of this generation can read. No two calls give the same.
func (g Generation) Seal(group string, v value.Value) (value.Value, error) {
	public, err := kem().NewPublicKey(g.Public)
	if err != nil {
		return value.Value{}, err
	}
	s := value.Sealed{Group: group, Key: g.ID()}
	if s.Box, err = hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES128GCM(), infoOf(s), padded(v)); err != nil {
		return value.Value{}, err
	}
	return s.Value(), nil
}

// Open returns the value of a cell. It reports false unless that was sealed to this key, and is whole.
func Open(s value.Sealed, key hpke.PrivateKey) (value.Value, bool) {
	plain, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), infoOf(s), s.Box)
	if err != nil {
		return value.Value{}, false
	}
	return unpadded(plain)
}

// padded returns a value's class and bytes, in whole blocks.
func padded(v value.Value) []byte {
	plain := []byte{byte(v.Class())}
	switch v.Class() {
	case value.ClassInt:
		plain = binary.BigEndian.AppendUint64(plain, uint64(v.Int()))
	case value.ClassReal:
		plain = binary.BigEndian.AppendUint64(plain, math.Float64bits(v.Real()))
	default:
		plain = append(plain, v.Bytes()...)
	}
	plain = append(plain, endOfValue)
	for len(plain)%value.BoxBlock != 0 {
		plain = append(plain, 0)
	}
	return plain
}

// unpadded trusts nothing, since anybody can seal any bytes.
func unpadded(plain []byte) (value.Value, bool) {
	plain, ended := bytes.CutSuffix(bytes.TrimRight(plain, "\x00"), []byte{endOfValue})
	if !ended || len(plain) == 0 {
		return value.Value{}, false
	}
	switch class, body := value.Class(plain[0]), plain[1:]; {
	case class == value.ClassBlob:
		return value.Blob(body), true
	case class == value.ClassText && utf8.Valid(body) && !value.LooksSealed(value.TextBytes(body)):
		return value.TextBytes(body), true
	case class == value.ClassInt && len(body) == 8:
		return value.Int(int64(binary.BigEndian.Uint64(body))), true
	case class == value.ClassReal && len(body) == 8:
		if number := math.Float64frombits(binary.BigEndian.Uint64(body)); !math.IsNaN(number) {
			return value.Real(number), true
		}
	}
	return value.Value{}, false
}
