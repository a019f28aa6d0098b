package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tabletrail/internal/base/async"
)

// A DropKind is what a drop does.
type DropKind string

// The kinds.
const (
	// Reset closes every connection, and any that is opened while the drop lasts.
	Reset DropKind = "reset"
	// Silence leaves those connections open, and nothing ever crosses them again.
	Silence DropKind = "silence"
	// Kill ends the program instead, which is for whoever runs that to do.
	Kill DropKind = "kill"
)

// Drops say how a link fails as a whole. The zero value never does.
type Drops struct {
	Kind DropKind
	// It works for Every, and is then down for For.
	Every, For time.Duration
}

// Validate reports a setting that is out of range.
func (d Drops) Validate() error {
	switch {
	case d.Every < 0 || d.For < 0:
		return errors.New("the times of drops can't be negative")
	case d.Kind != "" && d.Kind != Reset && d.Kind != Silence && d.Kind != Kill:
		return fmt.Errorf("a drop is a %s, a %s or a %s, and not %q", Reset, Silence, Kill, d.Kind)
	}
	return nil
}

// Of returns the drops of the nth of several links. If d names no kind, the links have each in turn.
func (d Drops) Of(n int) Drops {
	kinds := []DropKind{Reset, Silence, Kill}
	d.Kind = cmp.Or(d.Kind, kinds[n%len(kinds)])
	return d
}

// WorksFor returns how much longer a link of this age works, or 0 if it is down.
func (d Drops) WorksFor(age time.Duration) time.Duration { return max(0, d.Every-age%(d.Every+d.For)) }

// Drop plays the link's drops from now until stop is called. The first comes at a random moment. It calls kill for each
// of that kind.
func (l *Link) Drop(kill func()) (stop func()) {
	d := l.shape().Drops
	ctx, stop := context.WithCancel(l.ctx)
	set := map[DropKind]func(bool){Reset: l.Cut, Silence: l.mute, Kill: func(down bool) {
		if down {
			kill()
		}
	}}[d.Kind]
	if set == nil || d.Every == 0 {
		return stop
	}
	first := time.Duration(rand.New(rand.NewPCG(l.shape().Seed, 3)).Int64N(int64(d.Every)))
	go func() {
		for works := first; async.Pause(ctx, works); works = d.Every {
			set(true)
			if d.Kind != Kill {
				async.Pause(ctx, d.For)
			}
			set(false)
		}
	}()
	return stop
}

// mute silences every connection for good, and while it is set any new one.
func (l *Link) mute(muted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.muted = muted
	if muted {
		for c := range l.conns {
			c.muted.Store(true)
		}
	}
}
