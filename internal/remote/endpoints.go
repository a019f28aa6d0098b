package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// A list of endpoints must be one host. Sites that replicate to each other each judge a swap by their own copy, so two
// laptops could both win, and one's work be overwritten. Work therefore goes only to addresses that have passed a test
// together. The manifest keeps the result for all laptops, so that an ordinary sync makes no request for it.

const (
	// listsNote names the laptop's own format.TestedLists. It may make no swap, or the manifest have no room for its list.
	listsNote = "tested endpoints"
	// answerPatience is how long an address gets to answer, beyond a few round trips. One that doesn't stays untested.
	answerPatience = 3 * time.Second
)

// unity is what one command knows of its host's addresses.
type unity struct {
	mu sync.Mutex
	// all are the addresses, and passed those to which the command keeps. Both are nil until it has asked.
	all, passed []string
	isNews      bool
}

// RequireOneHost keeps the command to addresses that are known to be one host. It tests them first unless the one in use
// has passed. The error wraps bucket.ErrUnsafeHost if they fail.
func (client *Client) RequireOneHost(ctx context.Context) error { return client.unite(ctx, false) }

// unite is RequireOneHost. With afresh, it tests the addresses whatever is known of them.
func (client *Client) unite(ctx context.Context, afresh bool) error {
	spread, ok := bucket.As[bucket.Spread](client.Bucket)
	if !ok || len(spread.Addresses()) < 2 {
		return nil
	}
	u := &client.unity
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.isNews || u.passed != nil && !afresh {
		return nil
	}
	all := spread.Addresses()
	passed := client.passedBefore(all)
	if afresh || !slices.Contains(passed, spread.InUse()) {
		var err error
		if passed, err = client.testAcross(ctx, spread, passed); err != nil {
			return err
		}
		u.isNews = true
		client.keepPassed(all, passed)
	}
	u.all, u.passed = all, passed
	spread.Confine(passed)
	return nil
}

// passedBefore returns the addresses that have passed by the manifest or, if that knows of fewer, by the laptop's own record.
func (client *Client) passedBefore(all []string) (passed []string) {
	if v := client.Current(); v != nil {
		passed = v.Lists.Passed(all)
	}
	var kept format.TestedLists
	if notes, err := client.Repo.Metadata(); err == nil {
		_, _ = notes.Recall(listsNote, &kept) // without it, they are tested again
	}
	if own := kept.Passed(all); len(own) > len(passed) && isLinked(passed, own) {
		return own
	}
	return passed
}

// isLinked reports whether some addresses have one of those that passed earlier, if any did.
func isLinked(earlier, addresses []string) bool {
	return len(earlier) == 0 || slices.ContainsFunc(addresses, func(address string) bool { return slices.Contains(earlier, address) })
}

func (client *Client) keepPassed(all, passed []string) {
	_ = client.Repo.ChangeMetadata(func(n *repo.Metadata) error { // a full disk only costs another test
		var kept format.TestedLists
		_, _ = n.Recall(listsNote, &kept)
		return n.Remember(listsNote, kept.With(all, passed))
	})
}

// testAcross tests the addresses that answer, and returns them with those that had passed before.
func (client *Client) testAcross(ctx context.Context, spread bucket.Spread, earlier []string) ([]string, error) {
	name := probePrefix + client.NewID().String()
	answering := bucket.Answering(ctx, spread, name, answerPatience+4*client.RoundTrip())
	if !isLinked(earlier, answering) {
		return nil, fmt.Errorf("%w: %s doesn't answer, and %s has never been shown to be the same host. If it has taken that one's place, leave the other out of the endpoint",
			ErrUnreachable, strings.Join(earlier, " or "), strings.Join(answering, " or "))
	}
	err := ctx.Err()
	if len(answering) > 1 {
		err = bucket.ProbeAcross(ctx, client.Bucket, name, answering)
	}
	if errors.Is(err, bucket.ErrUnsafeHost) {
		return nil, fmt.Errorf("the addresses in the endpoint of %s are not one host, so it takes no work: %w. Sites that replicate to each other won't do. Set every laptop's endpoint to the same site",
			client.Name, err)
	}
	passed := slices.Concat(earlier, answering)
	slices.Sort(passed)
	return slices.Compact(passed), err
}

// tell gives a manifest what the command knows, if that is more than it has.
func (u *unity) tell(next *format.Manifest) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if told := next.Lists.Passed(u.all); len(u.passed) > len(told) && isLinked(told, u.passed) {
		next.Lists = next.Lists.With(u.all, u.passed)
	}
}
