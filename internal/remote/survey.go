package remote

import (
	"context"
	"errors"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// KnownIdentity returns the identity of the database that a remote held when it was last reached, or zero.
func KnownIdentity(r *repo.Repo, stored repo.Remote) (format.ID, error) {
	m, err := loadMirror(r.Store, stored)
	if err != nil {
		return format.ID{}, err
	}
	return m.Identity, nil
}

// Holds returns ErrEmpty if a host holds no database, and ErrOtherDatabase unless that has or had each of these identities.
// It changes nothing, there or here.
func Holds(ctx context.Context, b bucket.Bucket, identities ...format.ID) error {
	got, err := (&Client{Bucket: b}).GetManifest(ctx, "")
	if errors.Is(err, bucket.ErrNotFound) {
		return ErrEmpty
	}
	if err != nil {
		return err
	}
	m, err := format.DecodeManifest(got.Data)
	if err != nil {
		return err
	}
	for _, identity := range identities {
		if !m.Holds(identity) {
			return ErrOtherDatabase
		}
	}
	return nil
}
