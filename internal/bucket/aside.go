package bucket

import "context"

type asideKey struct{}

// Aside marks requests that use connections of their own. Opening one takes two round trips, which a request that
// somebody waits for must not pay because downloads have taken those that were open.
func Aside(ctx context.Context) context.Context { return context.WithValue(ctx, asideKey{}, true) }

// IsAside reports whether a request was marked by Aside.
func IsAside(ctx context.Context) bool { return ctx.Value(asideKey{}) != nil }
