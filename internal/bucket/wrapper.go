package bucket

import "context"

// As returns the bucket of a type that b is, or that its method Unwrap leads to.
func As[T any](b Bucket) (T, bool) {
	found, ok := b.(T)
	if wrapper, wraps := b.(interface{ Unwrap() Bucket }); wraps && !ok {
		return As[T](wrapper.Unwrap())
	}
	return found, ok
}

// A Grained bucket may store files in blocks, which take a little more room and are fetched whole.
type Grained interface {
	// Grain returns how many of a file's bytes one block holds, or 0 if there are no blocks.
	Grain() int64
}

// Grain returns that of a bucket, or 0.
func Grain(b Bucket) int64 {
	if grained, ok := As[Grained](b); ok {
		return grained.Grain()
	}
	return 0
}

type publicKey struct{}

// Public marks writes that hold none of a survey's work, and so may go to a plain host of an encrypted survey.
func Public(ctx context.Context) context.Context { return context.WithValue(ctx, publicKey{}, true) }

// IsPublic reports whether a write was marked by Public.
func IsPublic(ctx context.Context) bool { return ctx.Value(publicKey{}) != nil }
