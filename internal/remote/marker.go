package remote

import (
	"context"

	"golang.org/x/sync/semaphore"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
)

// A markerQuestion is whether the host has the home's own marker. Those who ask take turns, and so share one answer.
type markerQuestion struct {
	turn          *semaphore.Weighted
	answered, has bool
}

// hasOwnMarker is hasStamps, but is false for a marker that the host calls a replica, since that keeps its stamps.
// A command asks only once for each record of the home.
func (client *Client) hasOwnMarker(ctx context.Context, home format.Home) (_ bool, err error) {
	stored, _ := client.markers.LoadOrStore(string(home.Encode()), &markerQuestion{turn: semaphore.NewWeighted(1)})
	question := stored.(*markerQuestion)
	if err := question.turn.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer question.turn.Release(1)
	if !question.answered {
		question.has, err = client.askForMarker(ctx, home)
		question.answered = err == nil
	}
	return question.has, err
}

func (client *Client) askForMarker(ctx context.Context, home format.Home) (bool, error) {
	reading := async.Start(func() (bucket.Object, error) { return client.Bucket.Get(ctx, home.MarkerName(), bucket.GetOptions{}) })
	defer reading.Join()
	if has, err := client.hasStamps(ctx, home); !has || err != nil {
		return false, err
	}
	marker, err := reading.Wait()
	return err == nil && !marker.Replica, err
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
