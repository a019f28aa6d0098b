package sim

import (
	"time"

	"golang.org/x/time/rate"

	hostlink "tabletrail/internal/host/link"
)

// usualDelay is the time that a host takes for a request.
const usualDelay = 30 * time.Millisecond

// Limits say how slow the survey's host is, and how much it takes. The zero value takes usualDelay for anything.
type Limits struct {
	// Read, Write, Swap and List are added to the time of each such request.
	Read, Write, Swap, List time.Duration
	// Reads, which count listings, and Writes are the requests that it takes in a second. Zero is any number.
	Reads, Writes float64
	// Marker is what a listing takes for each file under its prefix that was ever deleted, as in a versioned bucket.
	Marker time.Duration
	// NoSwaps has it answer 503 to every swap of the manifest.
	NoSwaps bool
}

// S3Limits are those with which a prefix of an S3 bucket starts.
func S3Limits() Limits {
	rates := hostlink.S3Rates()
	return Limits{Reads: rates.Reads, Writes: rates.Writes}
}

// A meter holds a host to its Limits. The world's lock guards it.
type meter struct {
	Limits
	reads, writes *rate.Limiter
	markers       hostlink.Markers
}

// SetLimits changes the host's limits from now on.
func (w *World) SetLimits(l Limits) {
	w.locked(func() {
		w.meter.Limits = l
		w.meter.reads = hostlink.NewLimiter(l.Reads)
		w.meter.writes = hostlink.NewLimiter(l.Writes)
	})
}

// delay returns the time that the host takes for a request.
func (m *meter) delay(q request) time.Duration {
	delay := usualDelay + map[string]time.Duration{"get": m.Read, "put": m.Write, "delete": m.Write, "swap": m.Swap, "list": m.List}[q.verb]
	if q.verb == "list" {
		delay += time.Duration(m.markers.Under(q.name)) * m.Marker
	}
	return delay
}

// admits counts a request, and reports whether the host has room for it.
func (m *meter) admits(q request) bool {
	if q.verb == "delete" && m.Marker > 0 {
		m.markers.Add(q.name)
	}
	if m.NoSwaps && q.verb == "swap" && q.name == manifestName {
		return false
	}
	limiter := m.reads
	if q.writes() {
		limiter = m.writes
	}
	return limiter == nil || limiter.Allow()
}
