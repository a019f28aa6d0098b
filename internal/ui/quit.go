package ui

import (
	"context"
	"net/http"
	"time"
)

// lastAnswer is how long the server stays after it has been asked to quit, so that its answer gets out.
const lastAnswer = 200 * time.Millisecond

// quitter returns the call that ends the server. Like an interrupt, that loses nothing which was saved.
func quitter(end func()) func(context.Context, nothing) (nothing, error) {
	return func(context.Context, nothing) (nothing, error) {
		time.AfterFunc(lastAnswer, end)
		return nothing{}, nil
	}
}

// awaitEnd never answers. The page learns that the program has ended, in whatever way, when the connection breaks.
func awaitEnd(ctx context.Context, _ nothing) (nothing, error) {
	<-ctx.Done()
	panic(http.ErrAbortHandler)
}

// endingWhenIdle calls end once no request has begun or ended for so long. Zero is for ever.
func endingWhenIdle(idle time.Duration, end func(), next http.Handler) http.Handler {
	if idle == 0 {
		return next
	}
	timer := time.AfterFunc(idle, end)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		timer.Reset(idle)
		defer timer.Reset(idle)
		next.ServeHTTP(w, r)
	})
}
