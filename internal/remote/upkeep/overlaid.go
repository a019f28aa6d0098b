package upkeep

import (
	"context"
	"fmt"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// A folder that is copied over an older backup during a swap leaves that backup's manifest in place, with its own aside.

// laterManifest returns one that lies aside and goes on from the manifest in place, or nil. It also returns the version in place.
func laterManifest(ctx context.Context, client *remote.Client) (*bucket.Displaced, bucket.Version, error) {
	all, err := bucket.LeftAside(ctx, client.Bucket, format.ManifestName)
	if len(all) == 0 || err != nil {
		return nil, "", err
	}
	got, err := client.GetManifest(ctx, "") // afterwards, so that no live swap seems later
	if err != nil {
		return nil, "", unlessDamage(err)
	}
	inPlace, err := format.DecodeManifest(got.Data)
	if err != nil {
		return nil, "", unlessDamage(err)
	}
	for _, aside := range all {
		if later, err := goesOnFrom(ctx, client.Stranger(client.Repo), aside.Data, inPlace); later || unlessDamage(err) != nil {
			return &aside, got.Version, err
		}
	}
	return nil, "", nil
}

// goesOnFrom reports whether a stored manifest came after another, in the same history.
func goesOnFrom(ctx context.Context, stranger *remote.Client, stored []byte, earlier *format.Manifest) (bool, error) {
	m, err := format.DecodeManifest(stored)
	switch {
	case err != nil:
		return false, err
	case m.Identity != earlier.Identity:
		return m.Follows(earlier.Identity, earlier.Epoch) && m.Epoch > earlier.Epoch, nil
	case m.Generation <= earlier.Generation || len(earlier.Tail) == 0:
		return false, nil
	}
	records, err := stranger.Records(ctx, &remote.View{Manifest: m}, earlier.Generation)
	return err == nil && records[0].ID == earlier.Tail[len(earlier.Tail)-1].ID, err
}

// checkNotOverlaid calls it damage if the host has a later manifest aside.
func (a *audit) checkNotOverlaid(ctx context.Context, client *remote.Client) error {
	later, _, err := laterManifest(ctx, client)
	if later != nil && err == nil {
		a.Damage = append(a.Damage, fmt.Errorf("%s was copied over an older copy during a sync, and its manifest is still the older one: copy it again, or recover it", client.Name))
	}
	return err
}

// takeLaterManifest puts such a manifest in its place. It must come before any swap, which would clear it away.
func takeLaterManifest(ctx context.Context, client *remote.Client) error {
	later, inPlace, err := laterManifest(ctx, client)
	if later == nil || err != nil {
		return err
	}
	return later.PutBack(ctx, inPlace)
}
