package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"tabletrail/internal/base/async"
)

const (
	probeRacers   = 3
	probeAttempts = 12
)

// Probe tests a host's swap on the scratch file name, which nobody else may use,
// and deletes the file afterwards. A true condition must pass, a false one must
// fail, and a race must have one winner. Lost and late answers don't sway it.
// b should be wrapped in Retry.
//
// The error wraps ErrUnsafeHost if the host failed. A probe can prove a host
// wrong, but never right.
func Probe(ctx context.Context, b Bucket, name string) error {
	p := prober{b, name}
	err := p.run(ctx)
	if !isAny(err, ErrUnreachable, ErrInvalid) {
		_ = b.Delete(ctx, name) // a leftover is harmless, and deleting may not be permitted
	}
	return err
}

type prober struct {
	bucket Bucket
	name   string
}

func (p prober) run(ctx context.Context) error {
	first, err := p.advance(ctx, "", make([]string, 1))
	if err != nil {
		return err
	}
	second, err := p.advance(ctx, first, make([]string, probeRacers))
	if err != nil {
		return err
	}
	var wg sync.WaitGroup
	var errs [2]error
	wg.Go(func() { errs[0] = p.mustFail(ctx, first, second, "it replaced a file that had changed") })
	wg.Go(func() { errs[1] = p.mustFail(ctx, "", second, "it created a file that existed") })
	wg.Wait()
	if errs[0] != nil {
		return errs[0]
	}
	return errs[1]
}

func (p prober) swap(ctx context.Context, expect Version) (Version, error) {
	return p.bucket.Swap(ctx, p.name, expect, []byte("tabletrail probe "+rand.Text()))
}

// version returns the file's version, which is empty if there is no file.
func (p prober) version(ctx context.Context) (Version, error) {
	obj, err := p.bucket.Get(ctx, p.name, GetOptions{})
	if errors.Is(err, ErrNotFound) {
		return "", nil
	}
	return obj.Version, err
}

// advance races swaps with a true condition until one has been applied, and
// returns the version that it made. Each racer has an address, which may be empty.
func (p prober) advance(ctx context.Context, from Version, addresses []string) (now Version, err error) {
	racers := len(addresses)
	err = p.persist(ctx, func() (bool, error) {
		versions := make([]Version, racers)
		errs := make([]error, racers)
		var wg sync.WaitGroup
		for i, address := range addresses {
			wg.Go(func() { versions[i], errs[i] = p.swap(Through(ctx, address), from) })
		}
		wg.Wait()
		winners, cause := 0, errs[0]
		for i, err := range errs {
			if err == nil {
				winners, now = winners+1, versions[i]
			} else if !errors.Is(err, ErrConflict) {
				cause = err
			}
		}
		switch {
		case winners > 1:
			return true, fmt.Errorf("%w: %d of %d rival writes all won", ErrUnsafeHost, winners, racers)
		case winners == 1 && now == from:
			return true, fmt.Errorf("%w: a write left the file's version as it was", ErrUnsafeHost)
		case winners == 1:
			return true, nil
		case isAny(cause, ErrDenied, ErrInvalid):
			return true, cause
		}
		var err error
		if now, err = p.version(ctx); err != nil || now != from {
			return true, err
		}
		if errors.Is(cause, ErrConflict) {
			cause = fmt.Errorf("%w: it refuses a write whose condition is true, as some hosts do once a bucket has versioning", ErrUnsafeHost)
		}
		return false, cause
	})
	return now, err
}

// mustFail checks that a swap with a false condition is refused and leaves the
// file at the version current.
func (p prober) mustFail(ctx context.Context, expect, current Version, complaint string) error {
	return p.persist(ctx, func() (bool, error) {
		_, cause := p.swap(ctx, expect)
		if errors.Is(cause, ErrDenied) {
			return true, cause
		}
		now, err := p.version(ctx)
		switch {
		case cause == nil || err == nil && now != current:
			return true, fmt.Errorf("%w: %s", ErrUnsafeHost, complaint)
		case err != nil || errors.Is(cause, ErrConflict):
			return true, err
		}
		return false, cause
	})
}

// persist repeats a step until it is done, or has been left open too often.
func (p prober) persist(ctx context.Context, step func() (done bool, err error)) error {
	for n := 0; ; n++ {
		done, err := step()
		if done || n == probeAttempts && errors.Is(err, ErrUnsafeHost) {
			return err
		}
		if n == probeAttempts {
			return fmt.Errorf("%w: testing its conditional writes: %w", ErrUnreachable, err)
		}
		if !async.Pause(ctx, time.Duration(n)*100*time.Millisecond) {
			return ctx.Err()
		}
	}
}
