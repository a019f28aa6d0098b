package clerk

import (
	"crypto/ed25519"
	"errors"

	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/bucket"
	"tabletrail/internal/members"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/repo"
)

// AsMember calls use with an encrypted host's files as the laptop with a key sees them.
func AsMember(files bucket.Bucket, key ed25519.PrivateKey, use func(bucket.Bucket) error) error {
	signer := members.Signer{Key: func() (ed25519.PrivateKey, error) { return key, nil }}
	db, err := repo.Create("/", repo.Options{FS: crashfs.New().Process(), Signer: signer})
	if err != nil {
		return err
	}
	plain, err := crypt.Wrap(files, db, repo.Origin, nil)
	if err == nil {
		err = use(plain)
	}
	return errors.Join(err, db.Close())
}
