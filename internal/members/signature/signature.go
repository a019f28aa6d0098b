// Package signature is what a laptop's key says of the commits that it made, and where a laptop keeps that.
//
// A signature is no part of its commit, and nothing refers to it. It travels as a chunk of its own, after the commit in
// the same pack. One signature covers a run of commits, so that a whole backlog needs one:
//
//	kind 14 | the newest commit (32) | length of the run | program's version | length and key, or 0 | Ed25519 signature (64)
//
// An exchange's signature of a translated commit is a [Relay], which goes on:
//
//	its maker's address | length and the original's key, or 0 | 1 if the commit needs no author's word
package signature

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"sync/atomic"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

const (
	// LongestRun is the most commits that one signature covers.
	LongestRun = 32
	// longestVersion bounds the text of a program's version.
	longestVersion = 64
	// purpose starts what is signed, so that no signature can pass for one of another sort.
	purpose  = "tabletrail: I made these commits\x00"
	relaying = "tabletrail: I translated this commit\x00"
)

// A Key is the public half of an Ed25519 key, in hexadecimal.
type Key string

// KeyOf returns the public half of a key.
func KeyOf(private ed25519.PrivateKey) Key {
	return Key(hex.EncodeToString(private.Public().(ed25519.PublicKey)))
}

// Short returns as much of the key as people compare.
func (k Key) Short() string { return string(k[:min(len(k), 16)]) }

// IsWhole reports whether the text is all of a key.
func (k Key) IsWhole() bool { return len(k.bytes()) == ed25519.PublicKeySize }

// Signed reports whether the key made this signature of a message. Text that is no key made none.
func (k Key) Signed(message, signature []byte) bool {
	public := k.bytes()
	if len(public) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false
	}
	slot, sum := slotOf(public, message, signature)
	if known := slot.Load(); known != nil && *known == *sum {
		return true
	}
	isGood := ed25519.Verify(public, message, signature)
	if isGood {
		slot.Store(sum)
	}
	return isGood
}

// good has the hashes of some signatures that this process has made or checked, each with its key and message. A lander is asked
// about each three times: by the rules, for its own warnings, and when it reads its log again.
var good [1 << 16]atomic.Pointer[[sha256.Size]byte]

func slotOf(public, message, signature []byte) (*atomic.Pointer[[sha256.Size]byte], *[sha256.Size]byte) {
	sum := sha256.Sum256(slices.Concat(public, signature, message))
	return &good[binary.LittleEndian.Uint16(sum[:])], &sum
}

func (k Key) bytes() []byte {
	public, err := hex.DecodeString(string(k))
	if err != nil {
		return nil
	}
	return public
}

// A Signature says that one key made a run of commits. It proves nothing until IsBy has been asked.
type Signature struct {
	// Commit is the newest of Run commits, each of which is the only parent of the next.
	Commit chunk.Hash
	Run    int
	// Version is that of the program that made Commit.
	Version string
	// Key is empty if the survey's members list it under the commits' author.
	Key Key
	// Relay is the zero value unless the key only translated the commit. Version is then the original's.
	Relay Relay

	bytes string
}

// A Relay is what an exchange has found of the commit that it translated. It says who signed, and not whether they may.
type Relay struct {
	// By is the address of the exchange's user.
	By string
	// For made the original. It is empty if no key did.
	For Key
	// Sound says that the commit needs no author's word: it follows from its parents, or the whole survey has judged it.
	Sound bool
}

// IsRelay reports whether the signature is an exchange's.
func (s Signature) IsRelay() bool { return s.Relay.By != "" }

func (r Relay) appendTo(w *wire.Writer) {
	w.Text(r.By)
	w.Text(string(r.For.bytes()))
	w.Bool(r.Sound)
}

// Signed returns the signature as a key makes it.
func (s Signature) Signed(private ed25519.PrivateKey) Signature {
	message := s.message()
	s.bytes = string(ed25519.Sign(private, message))
	slot, sum := slotOf(private.Public().(ed25519.PublicKey), message, []byte(s.bytes))
	slot.Store(sum)
	return s
}

// IsBy reports whether a key made the signature.
func (s Signature) IsBy(key Key) bool {
	return (s.Key == "" || s.Key == key) && key.Signed(s.message(), []byte(s.bytes))
}

func (s Signature) message() []byte {
	w := wire.Writer(purpose)
	if s.IsRelay() {
		w = wire.Writer(relaying)
		s.Relay.appendTo(&w)
	}
	w.Hash(s.Commit)
	w.Count(s.Run)
	w.Text(s.Version)
	return w
}

// Encode returns the signature's chunk.
func (s Signature) Encode() []byte {
	w := wire.Writer(chunk.AppendHeader(nil, chunk.KindSignature, s.Commit))
	w.Count(s.Run)
	w.Text(s.Version)
	w.Text(string(s.Key.bytes()))
	w.Raw([]byte(s.bytes))
	if s.IsRelay() {
		s.Relay.appendTo(&w)
	}
	return w
}

// IsChunk reports whether a chunk is of the kind that Decode reads.
func IsChunk(data []byte) bool { return len(data) > 0 && chunk.Kind(data[0]) == chunk.KindSignature }

// Decode reads a signature's chunk.
func Decode(data []byte) (Signature, error) {
	kind, refs, payload, err := chunk.Split(data)
	if err != nil {
		return Signature{}, err
	}
	if kind != chunk.KindSignature || refs.Len() != 1 {
		return Signature{}, fmt.Errorf("%w: a signature is of one commit", chunk.ErrCorrupt)
	}
	r := wire.NewReader(payload)
	s := Signature{Commit: refs.At(0), Run: r.Below(LongestRun + 1), Version: r.Text()}
	public := r.Raw(r.Count())
	s.Key = Key(hex.EncodeToString(public))
	s.bytes = string(r.Raw(ed25519.SignatureSize))
	if r.More() {
		s.Relay = Relay{By: r.Text(), For: Key(hex.EncodeToString(r.Raw(r.Count()))), Sound: r.Bool()}
		r.Require(s.IsRelay() && s.Run == 1 && s.Key != "" && (s.Relay.For == "" || s.Relay.For.IsWhole()))
	}
	r.Require(s.Run > 0 && len(s.Version) <= longestVersion)
	r.Require(len(public) == 0 || len(public) == ed25519.PublicKeySize)
	return s, r.End("a signature")
}
