package ui

import (
	"context"
	"sync"

	"tabletrail"
)

// hostWaits are the calls that may wait long for the host. A person stops them with a call of its own, and not by
// dropping the request, so that its answer still says whether the deed was done.
type hostWaits struct {
	mu      sync.Mutex
	cancels map[*func()]bool
}

// stoppable lets stop cancel a call.
func stoppable[In, Out any](w *hostWaits, do func(context.Context, *tabletrail.DB, In) (Out, error)) func(context.Context, *tabletrail.DB, In) (Out, error) {
	return func(ctx context.Context, db *tabletrail.DB, in In) (Out, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer w.add(cancel)()
		return do(ctx, db, in)
	}
}

func (w *hostWaits) add(cancel func()) (remove func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cancels == nil {
		w.cancels = map[*func()]bool{}
	}
	w.cancels[&cancel] = true
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.cancels, &cancel)
	}
}

func (w *hostWaits) stop(context.Context, nothing) (nothing, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for cancel := range w.cancels {
		(*cancel)()
	}
	return nothing{}, nil
}
