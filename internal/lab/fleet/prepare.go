package fleet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// A crew is the laptops of a run that are on this machine.
type crew struct {
	*run
	site *site
	part Part
	dir  string
	// wires are the laptops' links. A laptop is cloned through its own, so the race finds it at an address that it knows.
	wires   *wires
	standby *standby // nil unless the run has one
}

func newCrew(r *run, s *site, part Part, dir string) crew {
	return crew{run: r, site: s, part: part, dir: dir, wires: &wires{upstream: s.addrs, open: map[string]*link.Link{}}}
}

const janitor = "janitor" // the laptop that cleans the host

func (c crew) laptop(name string) *proc.Laptop { return c.run.laptop(c.site, c.dir, name) }

// clone makes a laptop from a copy in seed.
func (c crew) clone(ctx context.Context, name, seed string) error {
	return c.laptop(name).Clone(ctx, c.site.url, seed)
}

// plays reports whether the backlog at a position of the plan is this crew's to save.
func (c crew) plays(position int, b *survey.Backlog) bool {
	if c.returns(position) {
		return c.part.Number == 1 // which has the old survey
	}
	return b.Role != survey.Earlier && (c.isNational() || position%c.part.Of == c.part.Number-1)
}

func (c crew) cleansHost() bool { return c.GC && c.part.Number == 1 }

// getReady makes the laptops. Part 1 adds the earlier syncs once the other parts have made theirs, which must lack them.
func (c crew) getReady(ctx context.Context, seed string, others peers) error {
	if c.isNational() {
		return c.prepareNation(ctx, seed, others)
	}
	if err := c.prepare(ctx, seed); err != nil || c.part.Number > 1 {
		return err
	}
	if err := others.hear(ctx, "prepared", nil); err != nil {
		return err
	}
	return c.addEarlier(ctx, seed)
}

// prepare makes the laptops, from a copy in seed. If they are to be stale, it plays the earlier syncs on the way.
func (c crew) prepare(ctx context.Context, seed string) error {
	plan, err := c.plan()
	if err != nil {
		return err
	}
	mine, stale, names := c.divide(plan)
	c.logf("cloning %d laptops", len(names)+len(stale))
	err = forEach(ctx, names, func(ctx context.Context, name string) error {
		if c.returns(slices.IndexFunc(plan, func(b *survey.Backlog) bool { return b.Name == name })) {
			return c.copyAbsent(ctx, c.laptop(name))
		}
		return c.clone(ctx, name, seed)
	})
	if err != nil {
		return err
	}
	if c.Stale {
		if err := c.playEarlier(ctx, seed, plan[:c.Shape.Earlier], stale); err != nil {
			return err
		}
	}
	c.logf("committing their backlogs")
	return forEach(ctx, mine, func(ctx context.Context, b *survey.Backlog) error {
		if c.takesPhotos(slices.Index(plan, b), b) {
			if err := c.commitPhotos(ctx, c.laptop(b.Name)); err != nil {
				return err
			}
		}
		return commitBacklog(ctx, c.laptop(b.Name), b)
	})
}

// divide returns the crew's backlogs, those of them whose laptops are to have some of the earlier syncs, and the names
// of the laptops that are to have none.
func (c crew) divide(plan []*survey.Backlog) (mine, stale []*survey.Backlog, names []string) {
	for i, b := range plan {
		if !c.plays(i, b) {
			continue
		}
		mine = append(mine, b)
		if c.Stale && b.Role == survey.Syncer {
			stale = append(stale, b)
		} else {
			names = append(names, b.Name)
		}
	}
	if c.cleansHost() {
		names = append(names, janitor)
	}
	return mine, stale, names
}

// message is that of a backlog's nth commit, counted from 1.
func message(b *survey.Backlog, n int) string { return fmt.Sprintf("%s, commit %d", b.Name, n) }

// workName is the message of a backlog's last commit. A bulk change is one commit.
func workName(b *survey.Backlog) string { return message(b, max(1, len(b.Commits))) }

func commitBacklog(ctx context.Context, laptop *proc.Laptop, b *survey.Backlog) error {
	if b.Role == survey.Pusher {
		if err := laptop.Do(ctx, "switch", "-c", b.Name); err != nil {
			return err
		}
	}
	for i, script := range b.Scripts() {
		if err := laptop.Commit(ctx, script, message(b, i+1)); err != nil {
			return err
		}
	}
	return nil
}

// addEarlier puts the earlier syncs on the host, once every laptop is made, and then any markers, new key and rule.
func (c crew) addEarlier(ctx context.Context, seed string) error {
	if err := c.addEarlierSyncs(ctx, seed); err != nil {
		return err
	}
	if err := c.leaveMarkers(ctx); err != nil || !c.HoldBacklog && !c.NewKey {
		return err
	}
	office := c.laptop("office")
	if err := office.Clone(ctx, c.site.url, seed); err != nil {
		return err
	}
	if c.NewKey {
		if err := office.Do(ctx, "members", "revoke", writerName(0)+"@example.invalid"); err != nil || !c.HoldBacklog {
			return err
		}
	}
	if err := office.Do(ctx, "rule", "hold", "backlog"); err != nil {
		return err
	}
	return office.Do(ctx, "sync", "-m", "Hold whole backlogs")
}

// addEarlierSyncs takes them from the cache, or else plays and caches them.
func (c crew) addEarlierSyncs(ctx context.Context, seed string) error {
	plan, err := c.plan()
	if err != nil || c.Stale || c.Shape.Earlier == 0 {
		return err
	}
	earlier := plan[:c.Shape.Earlier]
	dir := c.cache().earlier(len(earlier))
	if exists(dir) {
		return c.site.upload(ctx, dir)
	}
	if err := c.playEarlier(ctx, seed, earlier, nil); err != nil {
		return err
	}
	have, err := filesIn(c.cache().bucket())
	if err != nil {
		return err
	}
	return c.cached(dir, func(draft string) error { return c.site.download(ctx, draft, have) })
}

// playEarlier has a few writers sync the earlier backlogs side by side. It
// clones the laptop of each stale backlog at an even step along the way.
func (c crew) playEarlier(ctx context.Context, seed string, earlier, stale []*survey.Backlog) error {
	var names []string
	for i := range max(1, c.Writers) {
		names = append(names, writerName(i))
	}
	w, err := c.newWriters(ctx, names, seed, earlier)
	defer w.dismiss()
	if err != nil {
		return err
	}
	for i, b := range stale {
		if err := w.playUpTo(ctx, i*len(earlier)/len(stale)); err != nil {
			return err
		}
		if err := c.clone(ctx, b.Name, seed); err != nil {
			return err
		}
		seed = c.laptop(b.Name).Dir // so that the next shares its files
	}
	return w.playUpTo(ctx, len(earlier))
}

// writers are the laptops that sync the earlier backlogs.
type writers struct {
	crew
	idle    chan *proc.Laptop
	earlier []*survey.Backlog
	done    int
	dirs    []string
}

// newWriters clones some from a copy in seed. The caller must dismiss them, also after an error.
func (c crew) newWriters(ctx context.Context, names []string, seed string, earlier []*survey.Backlog) (*writers, error) {
	w := &writers{crew: c, idle: make(chan *proc.Laptop, len(names)), earlier: earlier}
	for _, name := range names {
		writer := c.run.laptop(c.site, filepath.Join(c.scratch, "writers"), name)
		w.dirs = append(w.dirs, writer.Dir)
		if err := writer.Clone(ctx, c.site.url, seed); err != nil {
			return w, err
		}
		w.idle <- writer
	}
	return w, nil
}

// dismiss deletes the writers, since the race needs the room.
func (w *writers) dismiss() {
	for _, dir := range w.dirs {
		_ = os.RemoveAll(dir)
	}
}

func (w *writers) playUpTo(ctx context.Context, end int) error {
	for batch := range slices.Chunk(w.earlier[w.done:end], 100) {
		if w.done%100 == 0 && !w.isNational() {
			w.logf("playing earlier syncs: %d of %d", w.done, len(w.earlier))
		}
		w.done += len(batch)
		if err := forEach(ctx, batch, w.land); err != nil {
			return err
		}
	}
	return nil
}

// land commits and syncs a backlog that clashes with nothing.
func (w *writers) land(ctx context.Context, b *survey.Backlog) error {
	writer := <-w.idle
	defer func() { w.idle <- writer }()
	if err := commitBacklog(ctx, writer, b); err != nil {
		return err
	}
	call := &judge.Call{Verb: "sync", Args: []string{"sync"}}
	if _, err := writer.Record(ctx, time.Now(), call, proc.Command{}); err != nil {
		return err
	}
	if call.Report.Outcome != judge.Landed || !call.ReportFits() {
		return fmt.Errorf("%s clashes with nothing, yet %v ended as %q: %s", b.Name, call, call.Report.Outcome, call.Stderr)
	}
	return nil
}
