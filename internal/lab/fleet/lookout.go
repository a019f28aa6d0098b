package fleet

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
	"tabletrail/internal/remote/format"
)

const (
	lookoutName = "lookout"
	lookEvery   = 100 * time.Millisecond
	// The lookout reads the log once the whole's head has stood for settledAfter, so that it seldom takes cores from an exchange.
	settledAfter = 2 * time.Second
)

// A lookout times each backlog's arrival in the whole survey. During the race it only notes the heads that the manifest
// shows, so a time is late by at most lookEvery, and never early. A nil lookout does nothing.
type lookout struct {
	files  bucket.Bucket
	remote string // the laptop's name for those
	laptop *proc.Laptop
	works  map[string]string // by the message of its last commit, each backlog of the run

	mu    sync.Mutex
	heads []sighting
}

// A sighting is when a head was first seen.
type sighting struct {
	head string
	at   Seconds
}

func (r *race) newLookout() *lookout {
	l := &lookout{files: r.site.files, remote: "origin", laptop: r.laptop(lookoutName), works: r.worksOf("laptop")}
	l.laptop.Cores = r.Cores
	if r.Failure == HomeDestroyed { // the standby's main has only what a home has judged
		l.remote = "standby"
		l.files = r.standby.files
	}
	return l
}

// worksOf returns a national programme's backlogs of one kind, by the messages of their last commits.
func (r *run) worksOf(kind string) map[string]string {
	works := map[string]string{}
	add := func(name string, commits int) { works[message(&survey.Backlog{Name: name}, commits)] = name }
	for _, s := range append([]*survey.Survey{r.survey}, r.survey.Regions...) {
		count, days := s.Own(r.Shape).Laptops, r.Shape.Days
		if kind == "earlier" {
			count, days = s.Own(r.Shape).Earlier, 3
		}
		for i := range count {
			add(s.Person(kind, i), 2*days)
		}
	}
	if r.Shape.Moves && kind != "earlier" {
		add(survey.MovingCurator, 1)
	}
	return works
}

// watch notes each new head until ctx ends.
func (l *lookout) watch(ctx context.Context, epoch time.Time) {
	var version bucket.Version
	for l != nil && async.Pause(ctx, lookEvery) {
		got, err := l.files.Get(ctx, format.ManifestName, bucket.GetOptions{IfNot: version})
		if err != nil {
			continue
		}
		version = got.Version
		if m, err := format.DecodeManifest(got.Data); err == nil {
			l.note(newestMain(m), since(epoch))
		}
	}
}

// newestMain returns the head of main, if the manifest's own records move it.
func newestMain(m *format.Manifest) (head string) {
	for _, record := range m.Tail {
		for _, move := range record.Moves {
			if move.Ref == judge.Main {
				head = move.Head.String()
			}
		}
	}
	return head
}

func (l *lookout) note(head string, at Seconds) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if head != "" && (len(l.heads) == 0 || l.heads[len(l.heads)-1].head != head) {
		l.heads = append(l.heads, sighting{head, at})
	}
}

func (l *lookout) seen() []sighting {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.heads)
}

// await returns when each backlog arrived, once all have or the deadline has passed.
func (l *lookout) await(ctx context.Context, deadline time.Time) (arrivals map[string]Seconds, err error) {
	lastCall, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for read := -1; l != nil && len(arrivals) < len(l.works); {
		heads := l.seen()
		isLast := !async.Pause(lastCall, settledAfter)
		if len(heads) > read && len(heads) == len(l.seen()) || isLast {
			read = len(heads)
			arrivals, err = l.arrivals(ctx, heads)
		}
		if err != nil || isLast {
			break
		}
	}
	return arrivals, err
}

func (l *lookout) arrivals(ctx context.Context, heads []sighting) (map[string]Seconds, error) {
	if err := l.laptop.Do(ctx, "fetch", l.remote); err != nil {
		return nil, err
	}
	commits, err := l.laptop.Log(ctx, l.remote+"/"+judge.Main, math.MaxInt32)
	return firstSightings(commits, heads, l.works), err
}

// firstSightings returns, for each of some works, the time of the first head that has it in its history.
func firstSightings(commits map[string]judge.Commit, heads []sighting, works map[string]string) map[string]Seconds {
	first, met := map[string]Seconds{}, map[string]bool{}
	for _, s := range heads {
		for next := []string{s.head}; len(next) > 0; next = next[1:] {
			if met[next[0]] {
				continue
			}
			met[next[0]] = true
			c := commits[next[0]]
			next = append(next, c.Parents...)
			if _, known := first[works[c.Message]]; !known && works[c.Message] != "" {
				first[works[c.Message]] = s.at
			}
		}
	}
	return first
}
