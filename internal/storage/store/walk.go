package store

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/storage/chunk"
)

// roots returns where a walk from a root starts. A zero root leads nowhere.
func roots(root chunk.Hash) []chunk.Hash {
	if root.IsZero() {
		return nil
	}
	return []chunk.Hash{root}
}

// walk visits some chunks, then those that visit returns, level by level and on all cores. visit must remember what it
// has seen.
func walk[T any](ctx context.Context, level []T, visit func(T) ([]T, error)) error {
	const share = 64 // chunks that a worker takes at a time
	for len(level) > 0 {
		found := make([][]T, min(runtime.GOMAXPROCS(0), (len(level)+share-1)/share))
		var taken atomic.Int64
		work := func(ctx context.Context, worker int) error {
			for ctx.Err() == nil {
				start := int(taken.Add(share)) - share
				if start >= len(level) {
					break
				}
				for _, h := range level[start:min(start+share, len(level))] {
					refs, err := visit(h)
					if err != nil {
						return err
					}
					found[worker] = append(found[worker], refs...)
				}
			}
			return ctx.Err()
		}
		if err := inParallel(ctx, len(found), work); err != nil {
			return err
		}
		level = slices.Concat(found...)
	}
	return ctx.Err()
}

// walkOnce reads each chunk that a root leads to, once. read returns nil for one that it can't see past.
func walkOnce(ctx context.Context, root chunk.Hash, read func(chunk.Hash) ([]byte, error)) error {
	var mu sync.Mutex
	seen := map[chunk.Hash]struct{}{}
	return walk(ctx, roots(root), func(h chunk.Hash) ([]chunk.Hash, error) {
		data, err := read(h)
		refs := refsOf(data)
		mu.Lock()
		defer mu.Unlock()
		return slices.DeleteFunc(refs, func(ref chunk.Hash) bool {
			_, again := seen[ref]
			seen[ref] = struct{}{}
			return again
		}), err
	})
}

// inParallel starts no goroutine for one worker, since a long history is many narrow levels.
func inParallel(ctx context.Context, workers int, work func(context.Context, int) error) error {
	if workers == 1 {
		return work(ctx, 0)
	}
	group, ctx := errgroup.WithContext(ctx)
	for i := range workers {
		group.Go(func() error { return work(ctx, i) })
	}
	return group.Wait()
}
