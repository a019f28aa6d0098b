package remote

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
)

// A markerQuestion is what the host says of the home's marker. Those who ask take turns, and so share one answer.
type markerQuestion struct {
	turn     *semaphore.Weighted
	answered bool
	stamps   []string
}

// hasMarker reports whether the host has a home's marker, which one that was the home before that naming lacks.
func (client *Client) hasMarker(ctx context.Context, home format.Home) (bool, error) {
	stamps, err := client.askOfMarker(ctx, home)
	return len(stamps) > 0, err
}

// LacksMarkerOf reports whether this host is surely not the home that another client has reached, nor a later copy of it.
func (client *Client) LacksMarkerOf(ctx context.Context, home *Client) (bool, error) {
	has, err := client.hasMarker(ctx, home.Current().Home)
	return !has && err == nil, err
}

// askOfMarker returns the stamps of a home's marker.
func (client *Client) askOfMarker(ctx context.Context, home format.Home) ([]string, error) {
	return client.askOnce(ctx, string(home.Encode()), func() ([]string, error) { return client.stamps(ctx, home.MarkerName()) })
}

// glanceAtMarker is askOfMarker for a bucket. It reads the marker, since listings are slow and dear, and lists it only if
// that doesn't bear out the record. A read tells only the second, which OutwaitStamp makes enough.
func (client *Client) glanceAtMarker(ctx context.Context, home format.Home) ([]string, error) {
	return client.askOnce(ctx, fmt.Sprint(home.MarkerName(), home.Stamps), func() ([]string, error) {
		got, err := client.Bucket.Get(ctx, home.MarkerName(), bucket.GetOptions{})
		if err == nil && len(home.Stamps) == 1 && got.Modified.Unix() == timeIn(home.Stamps[0]).Unix() {
			return home.Stamps, nil
		}
		return client.askOfMarker(ctx, home)
	})
}

// askOnce has a command ask only once for each key.
func (client *Client) askOnce(ctx context.Context, key string, ask func() ([]string, error)) (_ []string, err error) {
	stored, _ := client.markers.LoadOrStore(key, &markerQuestion{turn: semaphore.NewWeighted(1)})
	question := stored.(*markerQuestion)
	if err := question.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer question.turn.Release(1)
	if !question.answered {
		question.stamps, err = ask()
		question.answered = err == nil
	}
	return question.stamps, err
}

// askAheadIfHome asks what a laptop at a new address would otherwise ask after its first read of the manifest, if that
// is as it expects. The function that it returns waits for the answer, or gives it up if that read has failed.
func (client *Client) askAheadIfHome(ctx context.Context) (end func()) {
	if client.Repo == nil || client.Options.OnlyChecks {
		return func() {}
	}
	client.mu.Lock()
	identity := client.Identity
	client.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	asking := async.Start(func() (bool, error) {
		notes, known, err := client.knownHome()
		if !known.IsMarked() || err != nil {
			return false, err
		}
		return client.isHome(ctx, notes, &format.Manifest{Identity: identity, Home: known}, known)
	})
	return func() {
		if client.Current() == nil {
			cancel()
		}
		asking.Join()
		cancel()
	}
}
