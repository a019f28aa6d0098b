package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
)

// A Part is one machine's share of a fleet: every Of-th laptop. Number counts from 1.
type Part struct {
	Number int `json:"number"`
	Of     int `json:"of"`
}

var whole = Part{1, 1}

// ParsePart reads a part in the form 2/5.
func ParsePart(text string) (Part, error) {
	var p Part
	if _, err := fmt.Sscanf(text, "%d/%d", &p.Number, &p.Of); err != nil || p.Number < 1 || p.Number > p.Of || p.String() != text {
		return p, fmt.Errorf("the part %q is not I/N with I from 1 to N", text)
	}
	return p, nil
}

func (p Part) String() string { return fmt.Sprintf("%d/%d", p.Number, p.Of) }

func (p Part) name() string { return fmt.Sprintf("part-%d-of-%d", p.Number, p.Of) }

// The parts have no channel but the bucket. The remote is URL/survey, and beside it:
//
//	URL/fleet/notice                  the scenario, once the first day is on the host
//	URL/fleet/part-I-of-N.prepared    that part's laptops are ready
//	URL/fleet/part-I-of-N.report      what they did
type board struct {
	site  *site
	notes bucket.Bucket
}

type notice struct {
	Scenario Scenario `json:"scenario"`
	Parts    int      `json:"parts"`
}

// withBoard connects to the host of a run in parts.
func withBoard(ctx context.Context, setup Setup, f func(board) error) error {
	if len(setup.Endpoints) == 0 {
		return errors.New("a run in parts needs a host that is already running: set --endpoint")
	}
	s := &site{url: setup.URL + "/survey", addrs: setup.Endpoints, key: setup.Key}
	if err := s.connect(ctx); err != nil {
		return err
	}
	defer s.close(ctx)
	notes, err := s.open(setup.URL + "/fleet")
	if err != nil {
		return err
	}
	return f(board{s, notes})
}

func (b board) post(ctx context.Context, name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return replace(ctx, b.notes, name, data)
}

func (b board) read(ctx context.Context, name string, value any) error {
	object, err := b.notes.Get(ctx, name, bucket.GetOptions{})
	if err == nil {
		err = json.Unmarshal(object.Data, value)
	}
	if err != nil {
		return fmt.Errorf("reading the note %s: %w", name, err)
	}
	return nil
}

// await reads a note as soon as it is there.
func (b board) await(ctx context.Context, name string, value any) error {
	for {
		if err := b.read(ctx, name, value); !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		if !async.Pause(ctx, time.Second) {
			return context.Cause(ctx)
		}
	}
}

// awaitOthers waits until every part but one has posted its note of a kind.
func (b board) awaitOthers(ctx context.Context, own Part, kind string) error {
	for i := 1; i <= own.Of; i++ {
		if i == own.Number {
			continue
		}
		if err := b.await(ctx, Part{i, own.Of}.name()+kind, new(json.RawMessage)); err != nil {
			return err
		}
	}
	return nil
}

// addEarlier adds the earlier syncs once the other parts have made their laptops, which must lack them.
func (b board) addEarlier(ctx context.Context, c crew, seed string) error {
	if err := b.awaitOthers(ctx, c.part, ".prepared"); err != nil {
		return err
	}
	return c.addEarlier(ctx, seed)
}

func (b board) crew(r *run, part Part) crew {
	return newCrew(r, b.site, part, filepath.Join(r.Work, part.name()))
}

// Prepare makes one part's laptops, and leaves them in the work folder. Part 1
// puts the first day on the host, whose URL must be unused; the others wait for it.
// It then waits for them, and adds the earlier syncs.
func Prepare(ctx context.Context, setup Setup, sc Scenario, part Part) error {
	if sc.Stale {
		return errors.New("a run in parts can't have --stale: all its laptops are equally far behind")
	}
	return withBoard(ctx, setup, func(b board) error {
		return within(ctx, setup, sc, func(ctx context.Context, r *run) error {
			begin := b.join
			if part.Number == 1 {
				begin = b.found
			}
			seed, err := begin(ctx, r, notice{sc, part.Of})
			if err != nil {
				return err
			}
			c := b.crew(r, part)
			defer c.wires.close()
			if err := os.RemoveAll(c.dir); err != nil {
				return err
			}
			err = c.prepare(ctx, seed)
			if err == nil && part.Number == 1 {
				err = b.addEarlier(ctx, c, seed)
			}
			if err != nil {
				return errors.Join(err, os.RemoveAll(c.dir))
			}
			return b.post(ctx, part.name()+".prepared", r.build)
		})
	})
}

// found puts the first day on the host, and returns a copy of it.
func (b board) found(ctx context.Context, r *run, n notice) (seed string, err error) {
	size, err := b.site.size(ctx)
	if err != nil {
		return "", err
	}
	if size > 0 {
		return "", fmt.Errorf("%s holds a database already: give each run its own --url", b.site.url)
	}
	first, err := r.firstDayCache(ctx)
	if err != nil {
		return "", err
	}
	if err := b.site.upload(ctx, first.bucket()); err != nil {
		return "", err
	}
	return first.clone(), b.post(ctx, "notice", n)
}

// join waits for part 1, and returns a copy of the first day.
func (b board) join(ctx context.Context, r *run, want notice) (seed string, err error) {
	r.logf("waiting for part 1")
	var got notice
	if err := b.await(ctx, "notice", &got); err != nil {
		return "", err
	}
	if got != want {
		return "", fmt.Errorf("part 1 was given other flags: it has %+v, and this part has %+v", got, want)
	}
	first := r.laptop(b.site, r.scratch, "seed")
	return first.Dir, first.Clone(ctx, b.site.url, "")
}

// Race lets a prepared part's laptops save their work from the time zero. It
// returns its report, and also leaves it on the host for Judge.
func Race(ctx context.Context, setup Setup, part Part, zero time.Time) (report Report, err error) {
	err = withBoard(ctx, setup, func(b board) error {
		var n notice
		for i := 1; i <= part.Of; i++ {
			if err := b.read(ctx, Part{i, part.Of}.name()+".prepared", new(string)); err != nil {
				return fmt.Errorf("part %d/%d is not prepared: %w", i, part.Of, err)
			}
		}
		if err := b.read(ctx, "notice", &n); err != nil {
			return err
		}
		return within(ctx, setup, n.Scenario, func(ctx context.Context, r *run) (err error) {
			c := b.crew(r, part)
			defer c.wires.close()
			if !exists(c.dir) {
				return fmt.Errorf("%s is missing: the part was prepared in another work folder, or has raced already", c.dir)
			}
			awaitOthers := func(ctx context.Context) error { return b.awaitOthers(ctx, part, ".report") }
			if report, err = c.race(ctx, zero, awaitOthers); err != nil {
				return err
			}
			return errors.Join(b.post(ctx, part.name()+".report", report), os.RemoveAll(c.dir))
		})
	})
	return report, err
}

// Judge checks the reports of all parts, which it reads from the host if there
// are none. The parts' clocks may differ by up to skew.
func Judge(ctx context.Context, setup Setup, reports []Report, skew time.Duration) (result Result, err error) {
	err = withBoard(ctx, setup, func(b board) error {
		var n notice
		if err := b.read(ctx, "notice", &n); err != nil {
			return err
		}
		if len(reports) == 0 {
			reports = make([]Report, n.Parts)
			for i := range reports {
				if err := b.read(ctx, Part{i + 1, n.Parts}.name()+".report", &reports[i]); err != nil {
					return err
				}
			}
		}
		for _, report := range reports {
			if report.Scenario != n.Scenario || len(reports) != n.Parts {
				return fmt.Errorf("these are not the reports of the %d parts of the run at %s", n.Parts, setup.URL)
			}
		}
		return within(ctx, setup, n.Scenario, func(ctx context.Context, r *run) (err error) {
			result, err = r.judge(ctx, b.site, reports, skew)
			return err
		})
	})
	return result, err
}
