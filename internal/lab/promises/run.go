// Package promises plays a storm of real tabletrail processes against a host whose nodes fail, and records what every
// laptop sent and was told. It drives the program through its command line alone. Package judge checks the record.
package promises

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
)

const remoteURL = "s3://promises/survey"

// throttle is the rates of a throttled home, and listDelay what each page of its listings takes. One swap a second is Google's limit.
var throttle = link.Rates{Reads: 120, Writes: 40, Swaps: 1}

const listDelay = 1500 * time.Millisecond

// errOver ends a run that was finished.
var errOver = errors.New("the run is over")

// The parts that a run may play, besides syncs, pushes, cleanups and curators who race.
const (
	Lab        = "lab"        // a second shared branch, which is merged with main both ways
	Stick      = "stick"      // a crew that shares a folder
	Crew       = "crew"       // a crew with a `bucket serve` of its own
	Rules      = "rules"      // named curators, a locked table, and most-rows
	Rejections = "rejections" // `review --reject`
	Typed      = "typed"      // counts that are typed, and not only added to
	Photos     = "photos"     // files in a FILE column, which others open
	Linked     = "linked"     // mappers, who edit a linked file
	Drops      = "drops"      // slow links that are reset or fall silent every few seconds
	Large      = "large"      // two large entries
)

// UsualParts returns those that are played unless others are named.
func UsualParts() []string { return []string{Lab, Stick, Crew, Rules, Rejections, Typed, Photos} }

// Parts returns them all.
func Parts() []string { return append(UsualParts(), Linked, Drops, Large) }

func (s Settings) plays(part string) bool { return slices.Contains(s.Plays, part) }

// Settings describe a run.
type Settings struct {
	Program string // the build to check
	Dir     string // an empty folder for the host and the laptops
	Nodes   int    // 1 runs `bucket serve`
	Laptops int    // that sync; curators, crews, pushers, cleaners and a verifier come on top
	Plays   []string
	// From, if it is set, is an earlier release that founds the survey. Its laptops are upgraded one by one in the storm.
	From string
	// HoldBacklog sets the rule under which a clash holds all of a sync.
	HoldBacklog bool
	// Proved has everybody join by invitation, so that names are proved. Two people then send work that must never land.
	Proved bool
	// Encrypted has the hosts encrypted. It needs Proved. Nobody can then be an impostor, and the leaver must be refused.
	Encrypted bool
	// Throttled has the home list slowly, and answer 503 beyond a few requests a second, for as long as the storm lasts.
	Throttled bool
	For       time.Duration
	Seed      uint64 // fixes each actor's choices, but not how they interleave
}

// A run is the state that all actors share.
type run struct {
	Settings
	ctx        context.Context
	fail       context.CancelCauseFunc // ends a run that can't go on
	began      time.Time
	stormBegan time.Duration
	deadEnd    string // a URL that refuses connections
	host       *host
	limits     *link.Limits
	carriers   []*carrier
	// spares has the names on invitations that nobody has taken yet.
	spares    chan string
	calm      atomic.Bool // set while no fault is injected
	hasLanded atomic.Bool // set once work of the leaver's has
	serial    atomic.Uint64
	culled    atomic.Int64 // the blocks of stock that somebody has set out to delete
	loaded    atomic.Int64 // the large entries that somebody has set out to make

	mu      sync.Mutex
	record  judge.Record
	cleanup []func()
	logs    []*os.File
}

// Run plays one storm. It returns the record so far even with an error, which means that the run couldn't be finished.
func Run(ctx context.Context, s Settings) (*judge.Record, error) {
	r := &run{Settings: s, began: time.Now()}
	r.record.Commits = map[string]judge.Commit{}
	r.record.Accepted = map[string]bool{}
	r.record.Owed = map[string][]string{}
	r.record.Warnings = map[string][]string{}
	r.record.Told = map[string][]string{}
	r.record.Copies = map[string]judge.Copy{}
	r.record.People = map[string]string{}
	r.record.Faults = map[string]int{}
	r.record.HoldsRows = !s.HoldBacklog
	if s.Throttled {
		r.limits = link.NewLimits(throttle)
	}
	r.ctx, r.fail = context.WithCancelCause(ctx)
	r.calm.Store(true)
	r.together(r.play)
	err := context.Cause(r.ctx)
	r.fail(errOver)
	for _, f := range r.cleanup {
		f()
	}
	for _, log := range r.logs {
		log.Close()
	}
	return &r.record, err
}

func (r *run) play() {
	r.must(os.MkdirAll(filepath.Join(r.Dir, "logs"), 0o777))
	r.host = r.startHost("", r.Nodes, proc.Key{})
	r.startCarriers()
	r.deadEnd = r.openDeadEnd()
	founder := r.newLaptop(judge.CuratorPrefix + "-founder")
	staff := r.hire()
	r.onEach(append(staff, founder), (*laptop).planUpgrade)
	founder.found(staff)
	r.onEach(staff, func(l *laptop) { l.setUp() })

	r.stormBegan = r.now()
	r.calm.Store(false)
	acting := []func(){r.host.torment, func() {
		r.sleep(r.For)
		r.calm.Store(true)
	}}
	for _, c := range r.carriers {
		if c.server != nil {
			acting = append(acting, c.server.torment)
		}
	}
	for _, l := range staff {
		acting = append(acting, l.act)
	}
	if r.Proved {
		acting = append(acting, func() { founder.revoke(withRole(staff, leaver)[0]) })
	}
	r.together(acting...)
	if r.Encrypted {
		staff = r.withoutLeaver(staff)
	}
	r.settle(staff)
	if r.host.backup != "" {
		r.restore(staff)
	}
	if r.Encrypted {
		r.searchHosts()
	}
}

// stop is the panic with which an actor leaves a run that has failed.
type stop struct{}

// must ends the whole run on an error. It may be called only beneath together.
func (r *run) must(err error) {
	if err != nil {
		r.fail(err)
		panic(stop{})
	}
}

// together runs the functions at once and waits for them. If the run fails, they end early.
func (r *run) together(fs ...func()) {
	var wg sync.WaitGroup
	for _, f := range fs {
		wg.Go(func() {
			defer func() {
				if p := recover(); p != nil && p != (stop{}) {
					r.fail(fmt.Errorf("the checker panicked: %v", p))
				}
			}()
			f()
		})
	}
	wg.Wait()
}

func (r *run) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
		r.must(context.Cause(r.ctx))
	}
}

// eventually tries until it succeeds, and ends the run if that takes over two minutes.
func (r *run) eventually(what string, try func() bool) {
	r.eventuallyApartFrom(new(time.Duration), what, try)
}

// eventuallyApartFrom is eventually, without counting the time that try adds to excused.
func (r *run) eventuallyApartFrom(excused *time.Duration, what string, try func() bool) {
	for began := time.Now(); !try(); r.sleep(100 * time.Millisecond) {
		if time.Since(began)-*excused > 2*time.Minute {
			r.must(errors.New("two minutes were not enough for " + what))
		}
	}
}

func (r *run) now() time.Duration { return time.Since(r.began) }

func (r *run) minuteLeft() bool { return r.For-r.now() > time.Minute }

// note changes the record.
func (r *run) note(f func(*judge.Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.record)
}

func (r *run) fault(kind string) { r.note(func(rec *judge.Record) { rec.Faults[kind]++ }) }

// atEnd has f called once every actor has stopped.
func (r *run) atEnd(f func()) { r.note(func(*judge.Record) { r.cleanup = append(r.cleanup, f) }) }

// log opens a file under logs/ for the rest of the run.
func (r *run) log(name string) *os.File {
	f, err := os.OpenFile(filepath.Join(r.Dir, "logs", name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o666)
	r.must(err)
	r.note(func(*judge.Record) { r.logs = append(r.logs, f) })
	return f
}

// openDeadEnd returns a URL that refuses connections. Its port is one end of a connection that stays open, so no
// other program is given it.
func (r *run) openDeadEnd() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	r.atEnd(func() { listener.Close() })
	conn, err := net.Dial("tcp", listener.Addr().String())
	r.must(err)
	r.atEnd(func() { conn.Close() })
	return "http://" + conn.LocalAddr().String()
}
