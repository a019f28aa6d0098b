// Package crypt encrypts a host. It wraps the host's bucket, so the protocol above it sees only plain files.
// docs/threat-model.md says whom that stops, and docs/inside/format.md has the bytes.
//
// A survey has a line of host keys. Each has a key file on the host, which gives it to the members' laptops, and holds
// all earlier keys. Every block of every other file names its key. Four rules keep a revoked laptop out:
//
//  1. A laptop reads the manifest before it writes, and a new key's first use is a swap of the manifest. So a laptop
//     that was away learns the key before it sends anything.
//  2. It writes with the key that holds the one with which it wrote before. A revoked laptop can make no such key, so
//     nobody who has the new one goes back.
//  3. If neither of two keys holds the other, it takes the home's, provided that this holds the last one that it saw there.
//     After a race or a restore, a curator's next sync makes a key that holds both. So does any laptop whose own
//     key would undo a revocation at the home.
//  4. Once it knows of an encrypted home, it sends no work in the clear.
package crypt

import (
	"errors"

	"tabletrail/internal/bucket"
)

var (
	// ErrNoKey means that the host is encrypted with a key that this laptop can't get. That is never taken for damage.
	ErrNoKey = errors.New("the host is encrypted, and this laptop lacks its key")
	// ErrPlain means that a host which should be encrypted is not.
	ErrPlain = errors.New("the host is not encrypted")
)

// A refusal is the error of a write that was not sent, and that is not worth repeating.
type refusal struct{ error }

func (r refusal) Unwrap() []error { return []error{r.error, bucket.ErrDenied} }
