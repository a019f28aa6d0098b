package link

import (
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Rates are how many requests a host takes in a second, before it answers 503. Zero is no limit.
type Rates struct {
	// Reads count listings too.
	Reads  float64 `json:"reads,omitempty"`
	Writes float64 `json:"writes,omitempty"`
	// Swaps are the winning ones of each key.
	Swaps float64 `json:"swaps,omitempty"`
}

// S3Rates are those with which a prefix of an S3 bucket starts.
func S3Rates() Rates { return Rates{Reads: 5500, Writes: 3500} }

// Validate reports a rate that is out of range.
func (r Rates) Validate() error {
	if !(r.Reads >= 0 && r.Writes >= 0 && r.Swaps >= 0) {
		return errors.New("a number of requests a second can't be negative")
	}
	return nil
}

// Limits hold a host to its Rates. Links that share them share the limits. Nil Limits allow everything.
type Limits struct {
	reads, writes *rate.Limiter
	swapGap       time.Duration

	mu       sync.Mutex
	lastSwap map[string]time.Time
}

// NewLimits returns nil if no rate is set.
func NewLimits(r Rates) *Limits {
	if r == (Rates{}) {
		return nil
	}
	l := &Limits{reads: NewLimiter(r.Reads), writes: NewLimiter(r.Writes), lastSwap: map[string]time.Time{}}
	if r.Swaps > 0 {
		l.swapGap = time.Duration(float64(time.Second) / r.Swaps)
	}
	return l
}

// NewLimiter allows a second's requests at once, and any number if perSecond is zero.
func NewLimiter(perSecond float64) *rate.Limiter {
	if perSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(perSecond), max(1, int(perSecond)))
}

func (l *Limits) allow(r *http.Request) bool {
	switch {
	case l == nil:
		return true
	case !isWrite(r):
		return l.reads.Allow()
	case isSwap(r):
		l.mu.Lock()
		defer l.mu.Unlock()
		return time.Since(l.lastSwap[r.URL.Path]) >= l.swapGap && l.writes.Allow()
	default:
		return l.writes.Allow()
	}
}

func (l *Limits) noteSwap(key string) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastSwap[key] = time.Now()
}
