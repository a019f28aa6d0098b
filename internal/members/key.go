package members

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"

	"tabletrail/internal/base/must"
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

// ErrDamagedKey means that the file of this user's key no longer has the key that was made.
var ErrDamagedKey = errors.New("this laptop's signing key is damaged")

const keyFile = "signing-key"

// A keptKey is what keyFile has. Any seed makes a key, so only Public can show damage. Up to 0.5.0 the file lacks that.
type keptKey struct {
	Secret Secret `json:"secret"`
	Public string `json:"public,omitempty"`
}

// UsersKey returns this user's key on this laptop, and makes it the first time. It is kept in the user's own settings
// folder, so a copy of a database's folder doesn't carry it.
func UsersKey() (ed25519.PrivateKey, error) {
	kept := keptKey{Secret: NewSecret()}
	kept.Public = publicOf(must.Get(kept.Secret.Key()))
	fresh := kept
	err := userdir.ReadOrMake(keyFile, &kept)
	if errors.Is(err, userdir.ErrDamaged) {
		return nil, errDamagedKey()
	}
	if err != nil {
		return nil, fmt.Errorf("this laptop has no signing key: %w", err)
	}
	if key, err := kept.Secret.Key(); err == nil && kept.Public == fresh.Public && kept.Secret != fresh.Secret { // the file has none
		kept.Public = publicOf(key)
		_ = userdir.Write(keyFile, kept) // the key works without it
	}
	return kept.key()
}

// CheckUsersKey returns an error that wraps ErrDamagedKey if this user has such a key. It makes none.
func CheckUsersKey() error {
	var kept keptKey
	found, err := userdir.Read(keyFile, &kept)
	if found || errors.Is(err, userdir.ErrDamaged) {
		_, err = kept.key()
	}
	return err
}

func (k keptKey) key() (ed25519.PrivateKey, error) {
	key, err := k.Secret.Key()
	if err != nil || k.Public != "" && k.Public != publicOf(key) {
		return nil, errDamagedKey()
	}
	return key, nil
}

func errDamagedKey() error {
	path, _ := userdir.Path(keyFile) // it has just been read
	return fmt.Errorf("%w: put %s back from a backup, or delete it and ask a curator for a new invitation", ErrDamagedKey, path)
}

func publicOf(key ed25519.PrivateKey) string { return hex.EncodeToString(key[ed25519.SeedSize:]) }
