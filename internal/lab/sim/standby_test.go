package sim

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/committing"
	"tabletrail/internal/laptop/desk"
	"tabletrail/internal/laptop/standby"
	"tabletrail/internal/query"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

var standbySeeds = flag.Int("standby-seeds", 0, "how many seeds to play with a standby, in place of the usual few")

// A fate is what befalls the two hosts while laptops work. It returns the host that is the home in the end.
type fate struct {
	name string
	play func(*pair, *rand.Rand) *provider
}

// lull lets the laptops work for up to a minute.
func (p *pair) lull(r *rand.Rand) {
	async.Pause(p.ctx, time.Duration(1+r.IntN(60_000))*time.Millisecond)
}

// outage has a host down for a while.
func (p *pair) outage(h *provider, r *rand.Rand, meanwhile func()) {
	p.fail(h, drawFailure(r, true))
	p.lull(r)
	meanwhile()
	p.lull(r)
	p.fail(h, nil)
}

// destroyFirst loses the first host for good, and makes the standby the home.
func (p *pair) destroyFirst(r *rand.Rand) *provider {
	if r.IntN(2) == 0 {
		p.fail(p.first, drawFailure(r, false))
	}
	p.empty(p.first)
	p.lull(r)
	p.promote()
	return p.second
}

// loseLaptops cuts all but the curator's off from the standby for good, so that none can put anything back.
func (p *pair) loseLaptops() {
	p.locked(func() { p.lostUpTo = int64(len(p.laptops)) })
	p.fail(p.second, func(l *Laptop) Fault {
		if l != p.curator && l.number <= p.lostUpTo {
			return Offline
		}
		return none
	})
}

// refillSecond empties the standby, and has the curator fill it again. It takes back the promises that rest on it alone.
func (p *pair) refillSecond(r *rand.Rand) {
	p.empty(p.second)
	async.Pause(p.ctx, 2*time.Minute) // a sync that has read its manifest before may still call its deposit a copy
	p.locked(func() {
		for key, was := range p.promised {
			p.promised[key] = promise{onFirst: was.onFirst}
		}
	})
	p.lull(r)
	var atHome []int64
	p.locked(func() { atHome = slices.Collect(maps.Keys(p.promised)) })
	p.declare()
	p.locked(func() {
		for _, key := range atHome {
			if p.promised[key].onFirst {
				p.promised[key] = promise{onFirst: true, onSecond: true}
			}
		}
	})
}

var fates = []fate{
	{"the home is destroyed", func(p *pair, r *rand.Rand) *provider { return p.destroyFirst(r) }},
	{"the home is down, and comes back", func(p *pair, r *rand.Rand) *provider {
		p.outage(p.first, r, func() {})
		return p.first
	}},
	{"both are down in turn and together", func(p *pair, r *rand.Rand) *provider {
		one, other := p.first, p.second
		if r.IntN(2) == 0 {
			one, other = other, one
		}
		p.outage(one, r, func() { p.fail(other, drawFailure(r, true)) })
		p.lull(r)
		p.fail(other, nil)
		return p.first
	}},
	{"the home is replaced, and comes back", func(p *pair, r *rand.Rand) *provider {
		p.outage(p.first, r, p.promote)
		if r.IntN(2) == 0 {
			p.outage(p.second, r, func() {})
		}
		return p.second
	}},
	{"the standby is down, and then the home is destroyed", func(p *pair, r *rand.Rand) *provider {
		p.outage(p.second, r, func() {})
		return p.destroyFirst(r)
	}},
	{"the home is down, comes back and is destroyed", func(p *pair, r *rand.Rand) *provider {
		p.outage(p.first, r, func() {})
		p.lull(r)
		return p.destroyFirst(r)
	}},
	{"the standby is emptied and filled, and then the home is destroyed", func(p *pair, r *rand.Rand) *provider {
		p.refillSecond(r)
		p.lull(r)
		return p.destroyFirst(r)
	}},
	{"the standby is down, and the home is destroyed with every laptop", func(p *pair, r *rand.Rand) *provider {
		p.fail(p.second, drawFailure(r, true))
		p.lull(r)
		p.loseLaptops()
		return p.destroyFirst(r)
	}},
}

// toil has a laptop work and sync until the fate has ended, and reports whether it is still there. One that closes on "saved" may
// be thrown away.
func (p *pair) toil(l *Laptop, ended <-chan struct{}) (survives bool) {
	r := p.Random(l.Name)
	for range 12 {
		select {
		case <-ended:
			return true
		case <-time.After(time.Duration(r.IntN(45_000)) * time.Millisecond):
		}
		for range r.IntN(3) {
			v := Visit{Site: r.Int64N(int64(p.Sites)), SetStatus: r.IntN(8) == 0, namesSpecies: p.Rules && r.IntN(10) == 0}
			if p.Photos && r.IntN(2) == 0 {
				v.photoSeed, v.PhotoBytes = r.Uint64(), 1+r.IntN(3000)
			}
			p.visit(l, v)
		}
		closes := r.IntN(2) == 0
		if t := p.sync(l, closes); closes && t.saved > 0 && r.IntN(3) == 0 {
			return false
		}
		if p.Photos {
			_ = p.command(l, "files drop", func(_ context.Context, _ *process, l *laptop.Laptop) error {
				_, err := ship.Drop(l.Repo, l.Repo.Files.All(filestore.Cached))
				return err
			})
		}
	}
	return true
}

// playPair plays one seed: a fate, and then a check of what a new clone has.
func playPair(t *testing.T, seed uint64) Result {
	r := rand.New(rand.NewPCG(seed, 78))
	c := Config{Seed: seed, Sites: 6, Signs: true, Rules: r.IntN(3) > 0, Photos: r.IntN(2) == 0, Log: logTo()}
	c.Proved = c.Rules && r.IntN(2) == 0
	if r.IntN(3) > 0 {
		c.Faults = FieldFaults
		c.Faults[Late] = 0.002
		c.Faults[Paused] = 0.0005
		c.Faults[Killed] = 0.0005
	}
	return Run(t, c, func(w *World) {
		w.calm = true
		p := newPair(w, c.Proved && r.IntN(2) == 0)
		var team []*Laptop
		for i := range 4 + r.IntN(4) {
			team = append(team, p.join(fmt.Sprint("field", i), p.first))
		}
		p.declare()
		for _, l := range team {
			p.mustSync(l)
		}
		w.locked(func() { w.calm = false })
		ended := make(chan struct{})
		survives := make([]bool, len(team))
		var working sync.WaitGroup
		for i, l := range team {
			working.Go(func() { survives[i] = p.toil(l, ended) })
		}
		p.lull(r)
		home := fates[seed%uint64(len(fates))].play(p, r)
		p.lull(r)
		close(ended)
		working.Wait()
		w.Calm()
		w.Wait()
		survivors := []*Laptop{p.curator}
		for i, l := range team {
			if survives[i] && l.number > p.lostUpTo {
				survivors = append(survivors, l)
			}
		}
		p.settle(home, survivors)
	})
}

// settle has the laptops that are left sync, and holds the home to all that was promised.
func (p *pair) settle(home *provider, survivors []*Laptop) {
	async.Pause(p.ctx, 2*time.Minute)
	for _, l := range slices.Concat(survivors, survivors) {
		p.mustSync(l)
	}
	if p.ctx.Err() != nil {
		return
	}
	office := p.join("office", home)
	office.curates = p.Rules
	p.check(office, home, false)
	p.acceptAll(office)
	p.check(p.join("newcomer", home), home, true)
	p.must(office, "verify", func(ctx context.Context, l *laptop.Laptop) error {
		return l.OnRemote(ctx, origin, func(client *remote.Client) error {
			found, err := upkeep.Verify(ctx, client, false)
			return errors.Join(append(found.Damage, err)...)
		})
	})
	if home == p.first {
		p.must(office, "gc", func(ctx context.Context, l *laptop.Laptop) error {
			_, err := standby.Keep(ctx, l)
			return err
		})
		p.check(p.join("from the standby", p.second), home, true)
	}
}

// acceptAll has a curator accept all that waits, one branch at a time.
func (p *pair) acceptAll(l *Laptop) {
	for p.ctx.Err() == nil {
		p.mustSync(l)
		done := false
		p.must(l, "review", func(ctx context.Context, own *laptop.Laptop) error {
			waiting, err := desk.Waiting(ctx, own, desk.Options{})
			if done = len(waiting) == 0; done || err != nil {
				return err
			}
			next := waiting[max(0, slices.IndexFunc(waiting, func(r desk.Review) bool { return remote.IsFork(r.Branch) }))]
			p.locked(func() { p.result.Counts[fmt.Sprint("reviews, of a fork: ", remote.IsFork(next.Branch))]++ })
			merged, err := desk.Open(ctx, own, desk.Options{Branches: []string{next.Branch}, Accept: true})
			if err != nil || merged.Conflicts == 0 {
				return err
			}
			return takeTheirs(ctx, own)
		})
		if done {
			return
		}
	}
}

func takeTheirs(ctx context.Context, l *laptop.Laptop) error {
	session := query.NewSession(l.Repo, query.Options{})
	defer session.Close()
	for left := 1; left > 0; {
		resolved, err := session.Resolve(ctx, query.Resolution{Take: merge.Theirs.String()})
		if err != nil {
			return err
		}
		left = resolved.Remaining
	}
	_, err := committing.Commit(ctx, l, "Review", func(*repo.Work) error { return nil })
	return err
}

// check holds a new clone to the promises. Before the reviews, it has only to lack what the rules hold.
func (p *pair) check(l *Laptop, home *provider, isReviewed bool) {
	p.must(l, "check", func(ctx context.Context, own *laptop.Laptop) error {
		w, err := own.Repo.View()
		if err != nil {
			return err
		}
		if !isReviewed && p.Rules {
			return scan(w.Data, speciesTable, func(row *table.Row) { p.Failf("visit %d has passed the lock", row.Column(0).Int()) })
		}
		if !isReviewed {
			return nil
		}
		has, totals := map[int64]value.Value{}, map[int64]int64{}
		err = scan(w.Data, visitsTable, func(row *table.Row) {
			key := row.Column(0).Int()
			totals[p.made[key].Site] += p.made[key].Count
			has[key] = value.Value{}
			if p.Photos {
				has[key] = row.Column(3).Clone()
			}
		})
		err = errors.Join(err, scan(w.Data, sitesTable, func(row *table.Row) {
			if site, total := row.Column(0).Int(), row.Column(1).Int(); total != totals[site] {
				p.Failf("site %d has the total %d, and its visits add up to %d", site, total, totals[site])
			}
		}))
		for _, key := range slices.Sorted(maps.Keys(p.promised)) {
			if p.isOwed(key, home) {
				p.result.Counts["visits that were owed"]++
				err = errors.Join(err, p.checkVisit(ctx, own, key, has))
			}
		}
		return err
	})
}

// isOwed reports whether a visit was said to be on a host that has kept its files.
func (p *pair) isOwed(key int64, home *provider) bool {
	return p.promised[key].onSecond || p.promised[key].onFirst && home == p.first
}

func (p *pair) checkVisit(ctx context.Context, l *laptop.Laptop, key int64, has map[int64]value.Value) error {
	cell, ok := has[key]
	if !ok {
		return fmt.Errorf("visit %d is lost, though it was promised: %+v", key, p.promised[key])
	}
	f, isPhoto := value.FileOf(cell)
	if !isPhoto {
		return nil
	}
	fetcher := ship.Fetcher{Repo: l.Repo, Dial: l.Connect}
	r, err := fetcher.Open(ctx, f)
	if err != nil {
		return fmt.Errorf("the photo of visit %d: %w", key, err)
	}
	data, err := io.ReadAll(r)
	if err == nil && sha256.Sum256(data) != sha256.Sum256(p.made[key].photo()) {
		err = fmt.Errorf("visit %d has another photo", key)
	}
	p.result.Counts["photos that were owed"]++
	return errors.Join(err, r.Close())
}

// No row or photo is lost that a sync has said the standby has, and no count is added twice, whichever host fails, and in any order.
func TestTheSurveyOutlivesEitherHost(t *testing.T) {
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+uint64(cmp.Or(*standbySeeds, long.Costly(len(fates), 4*len(fates)))); seed++ {
		result := steadily(t, seed, func() Result { return playPair(t, seed) })
		if result.Err != nil {
			t.Errorf("seed %d, in which %s: %v", seed, fates[seed%uint64(len(fates))].name, result.Err)
		}
		for kind, n := range result.Counts {
			counts[kind] += n
		}
	}
	logCounts(t, counts)
	if counts["visits that were owed"] == 0 {
		t.Error("no sync has promised anything")
	}
}
