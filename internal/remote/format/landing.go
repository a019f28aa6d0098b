package format

import (
	"cmp"
	"slices"
	"strings"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// A Landing is one move of a shared branch.
type Landing struct {
	Move
	Generation uint64
	// Time is that of its record, or 0 for one of an earlier format.
	Time int64
}

// A Delay says that the landings which bear the time From may have been stored as late as To. Both are Unix seconds.
type Delay struct{ From, To int64 }

func delaysOf(records []*Record) (delays []Delay) {
	for _, rec := range records {
		delays = append(delays, rec.Delays...)
	}
	return delays
}

// IsShared reports whether a ref is a shared branch: not a tag, a hidden ref or a review branch.
func IsShared(ref string) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(ref, prefix) }
	return !slices.ContainsFunc([]string{TagPrefix, HiddenPrefix, ReviewPrefix}, hasPrefix)
}

// Landings returns the moves that the record made of shared branches, or all that a summary's records made.
func (rec *Record) Landings() (landings []Landing) {
	if len(rec.landings) > 0 {
		landings = slices.Clone(rec.landings)
		for i := range landings {
			landings[i].Generation = cmp.Or(landings[i].Generation, rec.Generation)
		}
		return landings
	}
	for _, m := range rec.Moves {
		if IsShared(m.Ref) && !m.Head.IsZero() {
			landings = append(landings, Landing{Move: m, Generation: rec.Generation, Time: rec.Time})
		}
	}
	return landings
}

// Restating returns a record that moves nothing, and tells of landings that another log had.
func Restating(landings []Landing, delays []Delay, now int64) *Record {
	return &Record{landings: landings, Delays: delays, Time: now}
}

// timedLandings returns those of some records, or none if no record has a time.
func timedLandings(records []*Record) (landings []Landing) {
	if !slices.ContainsFunc(records, func(rec *Record) bool { return rec.Time != 0 }) {
		return nil
	}
	for _, rec := range records {
		landings = append(landings, rec.Landings()...)
	}
	return landings
}

func writeLandings(w *wire.Writer, landings []Landing) {
	w.Count(len(landings))
	for _, l := range landings {
		w.Text(l.Ref)
		w.Hash(l.Head)
		w.Uint(l.Generation)
		w.Int(l.Time)
	}
}

func readLandings(r *wire.Reader) (landings []Landing) {
	for range r.Items(chunk.HashSize) {
		landings = append(landings, Landing{Move: Move{Ref: r.Text(), Head: r.Hash()}, Generation: r.Uint(), Time: r.Int()})
	}
	return landings
}

func readDelays(r *wire.Reader) (delays []Delay) {
	for r.More() && r.OK() {
		delays = append(delays, Delay{From: r.Int(), To: r.Int()})
	}
	return delays
}
