package remote

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
)

// A host that has been the home keeps each later naming in a file of its own too. So a laptop that has heard of no move
// can't recover it as a second home, if its manifest is damaged or put back.

// forward stores a naming on this host, if that has been the home before it.
func (client *Client) forward(ctx context.Context, m *format.Manifest, home format.Home) error {
	if !wasHomeBefore(m, home) {
		return nil
	}
	data := home.Encode()
	return client.Bucket.Put(bucket.Public(ctx), format.NamingName(data), data)
}

func wasHomeBefore(m *format.Manifest, home format.Home) bool {
	return slices.ContainsFunc(home.Earlier, m.Identity.IsAlike)
}

// lastForwarded returns the latest of a manifest's naming and those that its host has stored.
func (client *Client) lastForwarded(ctx context.Context, m *format.Manifest) (format.Home, error) {
	latest := m.Home
	listing, err := client.Bucket.List(ctx, format.NamingsPrefix)
	if err != nil {
		return latest, err
	}
	for _, f := range listing.Files {
		got, err := client.Bucket.Get(ctx, f.Name, bucket.GetOptions{Length: format.MaxManifest})
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return latest, err
		}
		home, err := format.DecodeHome(got.Data)
		if err == nil && format.NamingName(got.Data) == f.Name && wasHomeBefore(m, home) && home.Replaces(latest) {
			latest = home
		}
	}
	return latest, nil
}
