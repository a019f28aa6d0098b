// Package keywrap encrypts a small secret so that each of many laptops can open it with the Ed25519 key that it signs with.
//
// The result is a run of age files, each after its length in four bytes. It does not say who made it: sign it.
package keywrap

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"golang.org/x/crypto/ssh"
)

// batch is how many laptops share one age file. age reads at most 1,024.
const batch = 512

var (
	// ErrLeftOut says that the secret was not wrapped for this key.
	ErrLeftOut = errors.New("the secret was not wrapped for this laptop")
	// ErrDamaged says that the bytes are not what Wrap returned.
	ErrDamaged = errors.New("the wrapped secret is damaged")
)

// Wrap encrypts the secret for public keys, which are in hexadecimal.
// It leaves out text that is nobody's key, so that one bad member can't keep the secret from the rest.
func Wrap[Key ~string](secret []byte, keys []Key) ([]byte, error) {
	var recipients []age.Recipient
	for _, key := range keys {
		if recipient, err := recipientOf(string(key)); err == nil {
			recipients = append(recipients, recipient)
		}
	}
	if len(recipients) == 0 {
		return nil, errors.New("there is no laptop's key to wrap the secret for")
	}
	var wrapped []byte
	for some := range slices.Chunk(recipients, batch) {
		reader, err := age.EncryptReader(bytes.NewReader(secret), some...)
		if err != nil {
			return nil, err
		}
		file, err := io.ReadAll(reader)
		if err != nil {
			return nil, err
		}
		wrapped = binary.BigEndian.AppendUint32(wrapped, uint32(len(file)))
		wrapped = append(wrapped, file...)
	}
	return wrapped, nil
}

func recipientOf(key string) (age.Recipient, error) {
	public, err := hex.DecodeString(key)
	if err != nil {
		return nil, err
	}
	asSSH, err := ssh.NewPublicKey(ed25519.PublicKey(public))
	if err != nil {
		return nil, err
	}
	recipient, err := agessh.NewEd25519Recipient(asSSH) //nolint:staticcheck // deprecated as not post-quantum, but laptops have only these keys
	if err != nil {
		return nil, err
	}
	// A point of low order is refused only when it is used.
	_, err = recipient.Wrap(make([]byte, 16))
	return recipient, err
}

// Unwrap returns the secret. Its errors are ErrLeftOut and ErrDamaged.
func Unwrap(wrapped []byte, key ed25519.PrivateKey) ([]byte, error) {
	identity, err := agessh.NewEd25519Identity(key)
	if err != nil {
		return nil, err
	}
	for len(wrapped) > 0 {
		if len(wrapped) < 4 || int64(binary.BigEndian.Uint32(wrapped)) > int64(len(wrapped)-4) {
			return nil, ErrDamaged
		}
		end := 4 + int(binary.BigEndian.Uint32(wrapped))
		secret, err := open(wrapped[4:end], identity)
		if err == nil {
			return secret, nil
		}
		if _, other := errors.AsType[*age.NoIdentityMatchError](err); !other {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		wrapped = wrapped[end:]
	}
	return nil, ErrLeftOut
}

func open(file []byte, identity age.Identity) ([]byte, error) {
	reader, err := age.Decrypt(bytes.NewReader(file), identity)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
