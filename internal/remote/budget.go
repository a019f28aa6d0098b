package remote

import (
	"context"
	"sync"
	"time"

	"tabletrail/internal/base/async"
)

const (
	// A download of up to leastPiece bytes is never cut up.
	leastPiece = 64 << 10
	// usualPiece is the size of a piece on a field link, which most joined files fit in.
	usualPiece = 256 << 10
	// bytesPerRequest turns a limit on requests into one on the bytes of pieces.
	bytesPerRequest = 32 << 10
	// firstBudget is how many bytes of pieces may be on their way before anything is known of the link.
	firstBudget = 512 << 10
	// unlimited bounds a budget that has no limit on requests.
	unlimited = 4 * mostBytes
	// A piece should take about pieceTrips round trips, or leastPieceTime. That fills the link. More on their way would only
	// delay other requests, end further out of order, and be lost to a kill.
	pieceTrips     = 3
	leastPieceTime = 500 * time.Millisecond
	// spreadTrips is over how many round trips the pieces of one budget start.
	spreadTrips = 1.5
)

// A budget says how many bytes of large downloads may be on their way, and how large each piece is.
type budget struct {
	roundTrip func() time.Duration

	mu sync.Mutex
	// bytes grows while pieces come quickly, and shrinks while they don't. most bounds it.
	bytes, most, onTheirWay int64
	// turn is held by the one download that is next to get room, and freed is signalled when some is given back.
	turn, freed chan struct{}
	// nextAt is when the next piece may start. It belongs to whoever has the turn.
	nextAt time.Time
}

func newBudget(roundTrip func() time.Duration) *budget {
	return &budget{roundTrip: roundTrip, bytes: firstBudget, most: unlimited, turn: make(chan struct{}, 1), freed: make(chan struct{}, 1)}
}

// admit waits for room, and returns how many of the wanted bytes the next piece may have.
func (b *budget) admit(ctx context.Context, wanted int64) (int64, error) {
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	if err := async.Sleep(ctx, time.Until(b.nextAt)); err != nil {
		return 0, err
	}
	for {
		if size, share := b.take(wanted); size > 0 {
			// Pieces that start together end together, and the link then idles for a round trip.
			b.nextAt = time.Now().Add(time.Duration(share * spreadTrips * float64(b.roundTrip())))
			return size, nil
		}
		select {
		case <-b.freed:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

// take is admit without the wait. It returns 0 if there is no room, and else also the piece's share of the budget.
func (b *budget) take(wanted int64) (size int64, share float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.onTheirWay >= b.bytes {
		return 0, 0
	}
	size = max(leastPiece, min(b.bytes/2, usualPiece), b.bytes/4)
	rest := size / 2
	if b.most == unlimited { // no poll has to pass it
		rest = size
	}
	if wanted <= size+rest { // so small a rest is not worth a request
		size = wanted
	}
	b.onTheirWay += size
	return size, min(1, float64(size)/float64(b.bytes))
}

// release gives back a piece's room. The time of one that was throttled says nothing of the link, and smaller pieces
// would only make more requests.
func (b *budget) release(size int64, took time.Duration, throttled bool) {
	pieceTime := max(leastPieceTime, pieceTrips*b.roundTrip())
	if size > usualPiece && size <= 2*usualPiece { // a whole wide file, of which two must be on their way or the link idles
		pieceTime = pieceTime * 3 / 2
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.onTheirWay -= size
	switch {
	case throttled:
	case took < pieceTime/2:
		b.bytes += 2 * size
	case took < pieceTime:
		b.bytes += size / 2
	case took > pieceTime*3/2:
		b.bytes -= size / 2
	}
	b.clamp()
}

// limit keeps the pieces on their way to the bytes of this many requests, unless that is as many as there may be.
func (b *budget) limit(requests int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.most = unlimited
	if requests < MostRequests {
		b.most = int64(requests) * bytesPerRequest
	}
	b.clamp()
}

// clamp must follow any change. It leaves room for several pieces if it may, since one at a time idles the link for a
// round trip each. The lock must be held.
func (b *budget) clamp() {
	b.bytes = max(leastPiece, min(max(b.bytes, 3*leastPiece), b.most))
	async.Signal(b.freed)
}
