package remote

import (
	"context"

	"golang.org/x/sync/semaphore"

	"tabletrail/internal/base/async"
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

// askOfMarker returns the stamps of a home's marker. A command asks only once for each record of the home.
func (client *Client) askOfMarker(ctx context.Context, home format.Home) (_ []string, err error) {
	stored, _ := client.markers.LoadOrStore(string(home.Encode()), &markerQuestion{turn: semaphore.NewWeighted(1)})
	question := stored.(*markerQuestion)
	if err := question.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer question.turn.Release(1)
	if !question.answered {
		question.stamps, err = client.stamps(ctx, home.MarkerName())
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
