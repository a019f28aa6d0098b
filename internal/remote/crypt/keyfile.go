package crypt

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"tabletrail/internal/base/keywrap"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// A key file gives one host key to the laptops and the invitations that the survey had when it was made.
//
//	file   "TTKY" 01 | its maker's key | the host key, as package keywrap wraps it | terms, in blocks | signature (64)
//	terms  the survey's first commit (32) | list of earlier keys (32 each) | list of holders | list of: row | commit (32)

const (
	keyFileMark = "TTKY\x01"
	// keyFilePurpose starts what is signed, so that no signature can pass for one of another sort.
	keyFilePurpose = "tabletrail: I made this host key\x00"
)

// A keyFile is what anybody can read of one. Its maker has signed it.
type keyFile struct {
	id             keyID
	maker          signature.Key
	wrapped, terms []byte
}

// A grant is a key file that has been opened.
type grant struct {
	key     hostKey
	maker   signature.Key
	survey  chunk.Hash
	earlier []hostKey
	// holders has the short form of each key for which it was wrapped.
	holders map[string]bool
	// shutOut has each row of the members that was revoked, with a commit of main that had it so.
	shutOut map[string]chunk.Hash
	// file is the key file's bytes.
	file []byte
}

// keys returns all that a grant holds, oldest first.
func (g *grant) keys() []hostKey { return append(slices.Clip(g.earlier), g.key) }

// addedTo appends those of its keys that some lack.
func (g *grant) addedTo(keys []hostKey) []hostKey {
	for _, key := range g.keys() {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// termsName stands for a file's name in the blocks of the terms. It keeps anybody else from signing them as their own.
func termsName(id keyID, maker signature.Key) string { return id.fileName() + " by " + string(maker) }

func signed(id keyID, file []byte) []byte { return slices.Concat([]byte(keyFilePurpose), id[:], file) }

// issue completes a grant for some keys and the maker's own, and makes its file.
func (g *grant) issue(maker ed25519.PrivateKey, holders []signature.Key) error {
	g.maker = signature.KeyOf(maker)
	holders = slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(holders), g.maker))))
	wrapped, err := keywrap.Wrap(g.key[:], holders)
	if err != nil {
		return err
	}
	g.holders = map[string]bool{}
	for _, holder := range holders {
		g.holders[holder.Short()] = true
	}
	w := wire.Writer(keyFileMark)
	w.Text(string(g.maker))
	w.Text(string(wrapped))
	w.Text(string(g.key.seal(termsName(g.key.id(), g.maker), g.encodeTerms())))
	g.file = append(w, ed25519.Sign(maker, signed(g.key.id(), w))...)
	return nil
}

func (g *grant) encodeTerms() []byte {
	var w wire.Writer
	w.Hash(g.survey)
	w.Count(len(g.earlier))
	for _, key := range g.earlier {
		w.Raw(key[:])
	}
	w.Count(len(g.holders))
	for _, holder := range slices.Sorted(maps.Keys(g.holders)) {
		w.Text(holder)
	}
	w.Count(len(g.shutOut))
	for _, row := range slices.Sorted(maps.Keys(g.shutOut)) {
		w.Text(row)
		w.Hash(g.shutOut[row])
	}
	return w
}

// decodeKeyFile reports false unless the bytes are a key file with this id, as its maker signed it.
func decodeKeyFile(id keyID, data []byte) (keyFile, bool) {
	end := max(len(data)-ed25519.SignatureSize, 0)
	r := wire.NewReader(data[:end])
	r.Require(string(r.Raw(len(keyFileMark))) == keyFileMark)
	f := keyFile{id: id, maker: signature.Key(r.Text()), wrapped: r.Raw(r.Count()), terms: r.Raw(r.Count())}
	return f, r.End("a key file") == nil && f.maker.Signed(signed(id, data[:end]), data[end:])
}

// open reads the terms, and reports false if they are not those of this key. It leaves the grant's file empty.
func (f keyFile) open(key hostKey) (*grant, bool) {
	sealed := blocks{name: termsName(f.id, f.maker), data: f.terms, size: int64(len(f.terms))}
	terms, isSound, _ := sealed.open(func(keyID) (*hostKey, error) { return &key, nil })
	r := wire.NewReader(terms)
	g := &grant{key: key, maker: f.maker, survey: r.Hash(), holders: map[string]bool{}, shutOut: map[string]chunk.Hash{}}
	for range r.Items(len(key)) {
		g.earlier = append(g.earlier, hostKey(r.Hash()))
	}
	for range r.Count() {
		g.holders[r.Text()] = true
	}
	for range r.Items(chunk.HashSize) {
		row := r.Text()
		g.shutOut[row] = r.Hash()
	}
	return g, isSound && key.id() == f.id && r.End("a key file") == nil
}
