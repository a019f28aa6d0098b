// Package sim runs the real code of laptops against a simulated host, links, disks and clock, and holds it to the
// five promises.
//
// A World is one run. Time is virtual (testing/synctest), and what becomes of a request is a hash of the seed, the
// request and the moment, so it doesn't matter in which order goroutines ask. After every swap an auditor reads the
// host's files with decoders of its own, and whatever a command tells its user is checked against what the auditor
// knows. It checks promises and never rules, so that a rule can be taken out to see what it was for. What tables must
// hold and which rows should wait is for package ledger to say.
//
// A test that needs to choose each step itself, or to damage files, takes a [Rig] in place of a World's laptop. This
// package's own tests use rigs to crash whole commands at every write point.
package sim

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/judge/ledger"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/storage/chunk"
)

// Config is what a World is like. The zero value has field links and no faults.
type Config struct {
	Seed   uint64
	Faults Faults
	// SwapGap is the least time that the host allows between two swaps.
	SwapGap time.Duration
	// Sites is how many cells there are to clash on. The default is 3.
	Sites int
	// HoldBacklog sets the rule under which a clash holds all of a sync.
	HoldBacklog bool
	// Rules names curators, locks a table and sets most-rows.
	Rules bool
	// TakesSides has people answer a clash of cells in any way, and not only with a value of their own.
	TakesSides bool
	// Photos gives visits a FILE column, and has files follow the rows of each sync and push.
	Photos bool
	// Private gives visits a PRIVATE column, whose values are checked after every command and every swap.
	Private bool
	// Proved has names proved, and all laptops sign.
	Proved bool
	// Signs has them sign even if names are not proved.
	Signs bool
	// Encrypted has the hosts encrypted. It needs Proved.
	Encrypted bool
	// Rehearsing gives each sync an understudy, which merges what other landers have left.
	Rehearsing bool
	// Large leaves the tables of commits to be checked by Audit, since checking each costs as much as its history.
	Large bool
	// MergeCost is the time charged to a lander for each request that it decides, and BuildCost the time charged
	// for each sync that a laptop catches up on. All other computing is free.
	MergeCost, BuildCost time.Duration
	// JoinAfter, if set, has laptops join after so few packs that a short run has many joined files.
	JoinAfter int
	// LargeRows, if set, makes a large entry of each sync with more rows. LargeCost is the time charged for merging one.
	LargeRows uint64
	LargeCost time.Duration
	// LargestSlice, if set, has even small uploads go in slices.
	LargestSlice int64
	// Log, if set, gets a line for everything that happens.
	Log io.Writer
}

// A World is two hosts, and laptops that share a database through them.
type World struct {
	Config
	ctx   context.Context
	stop  context.CancelCauseFunc
	began time.Time
	// actors are the people at work, and strays the requests that outlive their senders.
	actors, strays sync.WaitGroup

	// mu guards what follows, and the bookkeeping of laptops and processes.
	mu sync.Mutex
	// home is the survey's host, and stick a carrier.
	home, stick *host
	laptops     []*Laptop
	names       map[string]bool
	meter       meter
	calm        bool
	// gone stands for the disk of each process that has ended.
	gone *crashfs.FS
	// drawers knows which process drew each random id.
	drawers map[id]*process
	ledger  *ledger.Ledger
	// deeds are by their commits' messages, and visits by their keys. bumps are the commits that only bump the tally.
	deeds  map[string]ledger.Deed
	visits map[int64]writes
	bumps  map[chunk.Hash]bool
	// photos are the files of visits, by their keys.
	photos map[int64]value.File
	// onStick is what syncs have said is saved on the stick.
	onStick []queued
	secrecy secrecy
	result  Result
}

// Result is what a run came to.
type Result struct {
	// Err is the first promise that was broken.
	Err error
	// Trace is a hash of every request, answer, manifest and outcome, each with its time.
	Trace uint64
	// Counts says how often each kind of thing happened.
	Counts map[string]int
}

// Run plays a script in a new World, and waits until all that it started has ended.
func Run(t *testing.T, c Config, script func(*World)) (result Result) {
	warmUp()
	w := &World{
		Config:  c,
		ledger:  ledger.New(c.rules()),
		deeds:   map[string]ledger.Deed{},
		visits:  map[int64]writes{},
		photos:  map[int64]value.File{},
		names:   map[string]bool{},
		drawers: map[id]*process{},
		bumps:   map[chunk.Hash]bool{},
		result:  Result{Counts: map[string]int{}},
	}
	w.gone = crashfs.New()
	w.gone.Kill()
	if w.Sites == 0 {
		w.Sites = 3
	}
	defer func() {
		if stuck := recover(); stuck != nil && w.result.Err == nil {
			w.result.Err = fmt.Errorf("a goroutine never ended: %v", stuck)
		}
		result = w.result
	}()
	synctest.Test(t, func(*testing.T) {
		w.ctx, w.stop = context.WithCancelCause(context.Background())
		w.began = time.Now()
		w.home = newHost(w, origin)
		w.stick = newHost(w, "stick")
		script(w)
		w.Wait()
		w.stop(nil)
	})
	return w.result
}

// warmUp makes the compressors that packs share, which must belong to no bubble of synctest's.
var warmUp = sync.OnceFunc(func() {
	for _, size := range []int{100, 1 << 20} {
		text := append(chunk.AppendHeader(nil, chunk.KindValue), make([]byte, size)...)
		must.Get(pack.Encode([]pack.Chunk{{Hash: chunk.Sum(text), Data: text}}))
	}
})

// Go starts an actor after a while.
func (w *World) Go(after time.Duration, act func()) {
	w.actors.Go(func() {
		if async.Pause(w.ctx, after) {
			act()
		}
	})
}

// Wait waits for all actors, and for the last late request to reach the host.
func (w *World) Wait() {
	w.actors.Wait()
	w.strays.Wait()
}

// Calm ends all faults, but for requests that are already on their way.
func (w *World) Calm() { w.locked(func() { w.calm = true }) }

// Count returns how often a kind of thing has happened so far.
func (w *World) Count(kind string) (n int) {
	w.locked(func() { n = w.result.Counts[kind] })
	return n
}

// Failf ends the run, because a promise is broken.
func (w *World) Failf(format string, args ...any) { w.locked(func() { w.failf(format, args...) }) }

func (w *World) failf(format string, args ...any) {
	if w.result.Err == nil {
		w.result.Err = fmt.Errorf("at %v: %s", time.Since(w.began).Round(time.Millisecond), fmt.Sprintf(format, args...))
		w.logf("FAILED", "%v", w.result.Err)
		w.stop(w.result.Err)
	}
}

func (w *World) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

// note counts an event and adds it to the trace. Events of one moment may come in any order. The lock must be held.
func (w *World) note(kind string, detail dice) {
	w.result.Counts[kind]++
	w.result.Trace += uint64(detail.with(kind).at(time.Now()))
}

func (w *World) logf(who, format string, args ...any) {
	if w.Log != nil {
		fmt.Fprintf(w.Log, "%14.9f %-12s %s\n", time.Since(w.began).Seconds(), who, fmt.Sprintf(format, args...))
	}
}

// Random returns a stream of chance that depends on the seed and the name alone.
func (w *World) Random(name string) *rand.Rand {
	return rand.New(rand.NewPCG(w.Seed, uint64(dice(0).with(name))))
}

// dice are a hash that stands for a random draw.
type dice uint64

func (d dice) plus(n uint64) dice {
	x := (uint64(d)^n)*0x9e3779b97f4a7c15 + 0x632be59bd9b4e019
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return dice(x ^ x>>29)
}

func (d dice) with(text string) dice {
	for i := range len(text) {
		d = (d ^ dice(text[i])) * 0x100000001b3
	}
	return d.plus(0)
}

func (d dice) at(t time.Time) dice { return d.plus(uint64(t.UnixNano())) }

// share returns a number from 0 up to 1.
func (d dice) share() float64 { return float64(d>>11) / (1 << 53) }

// between returns a time from least to most, each order of magnitude being as likely as another.
func (d dice) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), d.share()))
}

// moment returns up to a millisecond, which keeps two things from happening at the very same time.
func (d dice) moment() time.Duration { return 1 + time.Duration(d%dice(time.Millisecond)) }
