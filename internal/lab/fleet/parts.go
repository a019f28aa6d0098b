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

// A Part is one machine's share of a fleet: every Of-th laptop, or in a national programme some regions. Number counts from 1.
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

// peers are the other parts of a run, as one part knows them.
type peers interface {
	// tell posts this part's note of some kind.
	tell(ctx context.Context, kind string, value any) error
	// hear waits for every other part's note of that kind. Part 1's goes into first, unless that is nil or this is part 1.
	hear(ctx context.Context, kind string, first any) error
}

// alone has no other parts.
type alone struct{}

func (alone) tell(context.Context, string, any) error { return nil }
func (alone) hear(context.Context, string, any) error { return nil }

// A seat is one part's place at the board.
type seat struct {
	board
	own Part
}

func (s seat) tell(ctx context.Context, kind string, value any) error {
	return s.post(ctx, s.own.name()+"."+kind, value)
}

func (s seat) hear(ctx context.Context, kind string, first any) error {
	for i := 1; i <= s.own.Of; i++ {
		if i == s.own.Number {
			continue
		}
		into := first
		if i > 1 || first == nil {
			into = new(json.RawMessage)
		}
		if err := s.await(ctx, Part{i, s.own.Of}.name()+"."+kind, into); err != nil {
			return err
		}
	}
	return nil
}

// meet tells the other parts that this one has come so far, and waits until they all have.
func meet(ctx context.Context, p peers, kind string, note any) error {
	if err := p.tell(ctx, kind, note); err != nil {
		return err
	}
	return p.hear(ctx, kind, note)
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
	if sc.hasStandby() {
		return errors.New("a run in parts can't lose its home, which it has not started")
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
			if err := c.getReady(ctx, seed, seat{b, part}); err != nil {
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
	if r.isNational() { // each area has its own
		return "", nil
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
			if report, err = c.race(ctx, zero, seat{b, part}); err != nil {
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
