package bucket

import "context"

// A Displaced file is one as an unfinished swap had moved it out of its place. Only a folder has such. If that is copied over
// an older copy of itself, the older file stays in the place, and this one is the newer.
type Displaced struct {
	Data []byte
	// PutBack swaps it for the version that is in the place.
	PutBack func(ctx context.Context, expect Version) error
}

// LeftAside returns the displaced files that a host has of a name.
func LeftAside(ctx context.Context, b Bucket, name string) ([]Displaced, error) {
	if keeper, ok := As[asideKeeper](b); ok {
		return keeper.LeftAside(ctx, name)
	}
	return nil, nil
}

type asideKeeper interface {
	Bucket
	LeftAside(ctx context.Context, name string) ([]Displaced, error)
}

// SweepLitter has a host remove what killed writers have left of unfinished files, if it keeps any, without its usual wait.
func SweepLitter(b Bucket) {
	if keeper, ok := As[litterKeeper](b); ok {
		keeper.SweepLitter()
	}
}

type litterKeeper interface {
	Bucket
	SweepLitter()
}
