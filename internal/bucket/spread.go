package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// A Spread back end reaches its host at any of several addresses.
type Spread interface {
	Bucket
	// Addresses returns them sorted, each once and in one spelling.
	Addresses() []string
	// InUse returns the one that requests go to at the moment.
	InUse() string
	// Confine has all later requests keep to some of them, unless they are marked by Through.
	Confine(addresses []string)
}

type throughKey struct{}

// Through marks requests that must go to one address of a Spread back end. An empty address marks nothing.
func Through(ctx context.Context, address string) context.Context {
	return context.WithValue(ctx, throughKey{}, address)
}

// AddressOf returns the address that a request was marked with, if any.
func AddressOf(ctx context.Context) string {
	address, _ := ctx.Value(throughKey{}).(string)
	return address
}

// Answering returns the address in use, and then the others that answer a request for a file within some time.
func Answering(ctx context.Context, b Spread, name string, patience time.Duration) []string {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	inUse := b.InUse()
	others := slices.DeleteFunc(b.Addresses(), func(address string) bool { return address == inUse })
	var wg sync.WaitGroup
	for i, address := range others {
		wg.Go(func() {
			if _, err := b.Get(Through(ctx, address), name, GetOptions{}); err != nil && !isAny(err, ErrNotFound, ErrThrottled) {
				others[i] = ""
			}
		})
	}
	wg.Wait()
	return slices.Insert(slices.DeleteFunc(others, func(address string) bool { return address == "" }), 0, inUse)
}

// raceRounds is how often the addresses race. Sites that replicate pass a round if one is slower than the replication.
const raceRounds = 4

// ProbeAcross is Probe for the question whether some addresses are one host: each must show a write at once, and a race
// between them must have one winner.
func ProbeAcross(ctx context.Context, b Bucket, name string, addresses []string) error {
	err := prober{b, name}.runAcross(ctx, addresses)
	if !isAny(err, ErrUnreachable, ErrInvalid) {
		_ = b.Delete(Through(ctx, addresses[0]), name) // as in Probe
	}
	if errors.Is(err, ErrUnsafeHost) {
		for _, address := range addresses[1:] {
			_ = b.Delete(Through(ctx, address), name)
		}
	}
	return err
}

func (p prober) runAcross(ctx context.Context, addresses []string) error {
	var version Version
	racers := addresses[:1]
	for range 1 + raceRounds {
		var err error
		if version, err = p.advance(Through(ctx, addresses[0]), version, racers); err != nil {
			return err
		}
		if err := p.requireShown(ctx, version, addresses); err != nil {
			return err
		}
		racers = addresses
	}
	return nil
}

// requireShown checks that every address has the file at a version.
func (p prober) requireShown(ctx context.Context, version Version, addresses []string) error {
	errs := make([]error, len(addresses))
	var wg sync.WaitGroup
	for i, address := range addresses {
		wg.Go(func() {
			var shown Version
			if shown, errs[i] = p.version(Through(ctx, address)); errs[i] == nil && shown != version {
				errs[i] = fmt.Errorf("%w: %s doesn't show what another address has just stored", ErrUnsafeHost, address)
			}
		})
	}
	wg.Wait()
	return cmp.Or(errs...)
}
