package members

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"

	"tabletrail/internal/base/userdir"
)

// A Secret is the seed of an Ed25519 key, in hexadecimal. It is never printed.
type Secret string

// NewSecret returns a random one.
func NewSecret() Secret {
	seed := make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // it never fails
	return Secret(hex.EncodeToString(seed))
}

// Format prints nothing of the secret.
func (Secret) Format(f fmt.State, _ rune) { fmt.Fprint(f, "(secret)") }

// Key returns the key that the secret makes.
func (s Secret) Key() (ed25519.PrivateKey, error) {
	seed, err := hex.DecodeString(string(s))
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, errors.New("the signing key is damaged")
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// UsersKey returns this user's key on this laptop, and makes it the first time. It is kept in the user's own settings
// folder, so a copy of a database's folder doesn't carry it.
func UsersKey() (ed25519.PrivateKey, error) {
	kept := struct {
		Secret Secret `json:"secret"`
	}{NewSecret()}
	if err := userdir.ReadOrMake("signing-key", &kept); err != nil {
		return nil, fmt.Errorf("this laptop has no signing key: %w", err)
	}
	return kept.Secret.Key()
}
