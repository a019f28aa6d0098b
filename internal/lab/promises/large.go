package promises

import (
	"time"

	"tabletrail/internal/lab/judge/ledger"
)

// A load is the size of a large entry.
type load struct {
	rows       int64
	photoBytes int
}

// loads are one that is large for its rows, and one for its bytes.
var loads = []load{{101_000, 1}, {900, 10_000}}

// load is all that a loader does. She syncs one large work until she has its verdict, and then works as anybody does.
// Half of the time it has a cell that others change too.
func (l *laptop) load() {
	l.idle(l.For / 4)
	size := loads[(l.loaded.Add(1)-1)%int64(len(loads))]
	d := l.newDraft()
	d.addTo("tallies", d.insertSamples(size.rows, size.photoBytes, l.rng), l.amount())
	if l.chance(0.5) {
		d.replace(1+l.rng.IntN(cells), "v", ledger.Write{Value: d.Name})
	}
	l.commit(l.carryOut(d, l.local))
	l.fault("large entry")
	for l.hasLarge = true; l.hasLarge && !l.calm.Load(); l.idle(3 * time.Second) {
		l.hasLarge = !l.sync().Report.UpToDate
		l.view("")
	}
	for !l.calm.Load() {
		l.fieldDay()
	}
}
