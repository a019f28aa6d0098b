package remote

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
)

// A host that was restored from a backup may have grown again since, so only its record at a laptop's own place in the
// log shows whether it still has what that laptop builds on. Finding that takes one small request, however far back it is.

// A rolledPlace is a place that was found in the roll of an index file.
type rolledPlace struct {
	file  format.FileName
	place format.Mark
}

// HasPlace reports whether v's log has a place. It makes no request: known is false if FindPlace must come first.
func (client *Client) HasPlace(v *View, place format.Mark) (has, known bool) {
	found, missing := client.cachedPlace(v, place)
	return found == place, missing == nil
}

// FindPlace reads what HasPlace needs, and checks the record that it finds against what the laptop has seen.
func (client *Client) FindPlace(ctx context.Context, v *View, place format.Mark) error {
	_, err := client.RetryAfterCleanup(ctx, v, func(v *View) error {
		found, err := client.placeAt(ctx, v, place)
		if err != nil {
			return err
		}
		return client.Witness([]*format.Record{{Generation: found.Generation, ID: found.ID}})
	})
	return err
}

// placeAt returns what v's log has at a place's generation.
func (client *Client) placeAt(ctx context.Context, v *View, place format.Mark) (format.Mark, error) {
	for {
		found, missing := client.cachedPlace(v, place)
		if missing == nil {
			return found, nil
		}
		if client.isInRoll(ctx, *missing, place) {
			continue
		}
		if _, err := client.ReadIndex(ctx, *missing); err != nil {
			return format.Mark{}, err
		}
	}
}

// cachedPlace returns what v's log has at a place's generation, or else the index file that must be read to find out.
// For a generation that the log doesn't have it returns neither.
func (client *Client) cachedPlace(v *View, place format.Mark) (found format.Mark, missing *format.Span) {
	x := format.Index{Spans: v.Index, Records: v.Tail}
	for {
		if i := slices.IndexFunc(x.Records, func(rec *format.Record) bool { return rec.Generation == place.Generation }); i >= 0 {
			return x.Records[i].Mark(), nil
		}
		i := slices.IndexFunc(x.Spans, func(s format.Span) bool { return s.First <= place.Generation && place.Generation <= s.Last })
		if i < 0 {
			return format.Mark{}, nil
		}
		if _, ok := client.places.Load(rolledPlace{file: x.Spans[i].FileName, place: place}); ok || client.isInKnownRoll(x.Spans[i], place) {
			return place, nil
		}
		child, ok := client.cachedIndex(x.Spans[i])
		if !ok {
			return format.Mark{}, &x.Spans[i]
		}
		x = child
	}
}

// recentPlaces is how far back LearnPlaces reads. Each takes ten bytes.
const recentPlaces = 4096

// LearnPlaces reads what HasPlace needs for any recent place, as far as it can. In a storm each laptop has its own.
func (client *Client) LearnPlaces(ctx context.Context, v *View) {
	first := v.Generation - min(v.Generation, recentPlaces)
	ctx = bucket.Aside(ctx)
	var reading sync.WaitGroup
	for _, s := range v.Index {
		switch {
		case s.Last < first:
		case s.HasRoll():
			s.First = max(s.First, first)
			reading.Go(func() { client.rolls.LoadOrStore(s.FileName, client.rollOf(ctx, s)) })
		default:
			reading.Go(func() { _, _ = client.ReadIndex(ctx, s) }) // FindPlace meets the error again, if it matters
		}
	}
	reading.Wait()
}

func (client *Client) isInKnownRoll(s format.Span, place format.Mark) bool {
	at := int(s.Last-place.Generation) * len(place.ID)
	roll := client.knownRoll(s)
	return place.ID != format.ID{} && at >= 0 && at < len(roll) && bytes.HasPrefix(roll[at:], place.ID[:])
}

// knownRoll returns as much of the start of a span's roll as this command has.
func (client *Client) knownRoll(s format.Span) []byte {
	stored, _ := client.rolls.Load(s.FileName)
	roll, _ := stored.([]byte)
	return roll
}

// isInRoll asks the host once, however many callers want to know.
func (client *Client) isInRoll(ctx context.Context, s format.Span, place format.Mark) bool {
	if !s.HasRoll() || place.ID == (format.ID{}) {
		return false
	}
	rolled := rolledPlace{file: s.FileName, place: place}
	unlock, err := client.lockFile(ctx, rolled)
	if err != nil {
		return false
	}
	defer unlock()
	if _, ok := client.places.Load(rolled); ok {
		return true
	}
	offset, size := s.RollAt(place.Generation)
	got, err := client.Bucket.Get(ctx, s.String(), bucket.GetOptions{Offset: offset, Length: size})
	if err != nil || !bytes.Equal(got.Data, place.ID[:]) {
		return false
	}
	client.places.Store(rolled, true)
	return true
}

// rollOver returns the roll of an index file that lists these spans. It leaves out the oldest records, as far as the
// link can't carry them in one request.
func (client *Client) rollOver(ctx context.Context, spans []format.Span) []byte {
	all := format.Span{First: spans[0].First, Last: spans[len(spans)-1].Last}
	roll := make([]byte, min(int64(all.RollSize()), client.Link.WholeSize()))
	rest := roll
	var reading sync.WaitGroup
	for _, s := range slices.Backward(spans) {
		part := rest[:min(s.RollSize(), len(rest))]
		rest = rest[len(part):]
		if len(part) > 0 {
			reading.Go(func() { copy(part, client.rollOf(ctx, s)) })
		}
	}
	reading.Wait()
	return roll
}

// rollOf returns the ids of a span's records, newest first, as far as they can be had.
func (client *Client) rollOf(ctx context.Context, s format.Span) (roll []byte) {
	if s.Level == 0 {
		x, _ := client.ReadIndex(ctx, s)
		for _, rec := range slices.Backward(x.Records) {
			roll = append(roll, rec.ID[:]...)
		}
		return roll
	}
	if known := client.knownRoll(s); len(known) >= s.RollSize() {
		return known
	}
	offset, _ := s.RollAt(s.Last)
	got, _ := client.Bucket.Get(ctx, s.String(), bucket.GetOptions{Offset: offset, Length: int64(s.RollSize())})
	return got.Data
}

// IsNear reports whether the laptop can catch up to v with no request, and nothing waits in the queue. No catch-up may be running.
func (client *Client) IsNear(v *View) bool {
	m := client.Mirror
	if m.Fetched.Generation < v.Generation && max(m.Fetched.Generation, 1) < v.FirstInTail() {
		return false
	}
	queue := m.Queue
	for _, rec := range m.wanted(slices.Clone(v.Tail), nil) {
		if len(rec.Packs) > 0 && !client.Holds(rec) {
			return false
		}
		queue = queue.After(rec)
	}
	return len(queue) == 0
}
