// Package demo tells the story of one evening in a small survey team, by running
// the real program: a bucket, a few laptops, a storm of syncs, a clash and a review.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/host/link"
)

const remote = "s3://demo/survey"

const schema = `CREATE TABLE counts (
  site TEXT, species TEXT, individuals INTEGER NOT NULL, notes TEXT,
  PRIMARY KEY (site, species));
INSERT INTO counts VALUES ('weir', 'mayfly', 12, NULL), ('weir', 'snail', 4, NULL)`

// Ana and Ben clash. Caz changes another cell of the same row, which merges.
var fieldWork = []struct{ name, sql string }{
	{"ana", "UPDATE counts SET individuals = 14 WHERE species = 'mayfly'"},
	{"ben", "UPDATE counts SET individuals = 21 WHERE species = 'mayfly'"},
	{"caz", "UPDATE counts SET notes = 'two jars' WHERE species = 'mayfly'"},
	{"dev", "INSERT INTO counts VALUES ('marsh', 'leech', 3, NULL)"},
	{"eli", "INSERT INTO counts VALUES ('marsh', 'newt', 1, 'released')"},
}

// finalRows is the table once the curator has kept the higher count.
const finalRows = "[[marsh leech 3 ] [marsh newt 1 released] [weir mayfly 21 two jars] [weir snail 4 ]]"

type demo struct {
	out     io.Writer
	curator *laptop
	staff   []*laptop
	mu      sync.Mutex // guards out
}

// Run plays the demo with the tabletrail at the path program, and narrates it
// to out. It fails if any answer is wrong, and leaves no file or process behind.
func Run(ctx context.Context, program string, out io.Writer) (err error) {
	if program, err = filepath.Abs(program); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "tabletrail-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	host, err := startBucket(ctx, program, dir)
	if err != nil {
		return err
	}
	defer host.stop()
	d := &demo{out: out, curator: host.newLaptop("curator")}
	for _, work := range fieldWork {
		d.staff = append(d.staff, host.newLaptop(work.name))
	}
	return d.play(ctx, host)
}

func (d *demo) play(ctx context.Context, host *bucket) error {
	if err := d.publish(ctx); err != nil {
		return err
	}
	for i, l := range d.staff {
		wire, err := link.Listen([]string{host.addr}, fieldLink(i), nil)
		if err != nil {
			return err
		}
		defer wire.Close()
		l.endpoint = wire.URL()
		if err := l.do(ctx, "remote", "home", "origin", "--also"); err != nil { // the link gives the bucket another address
			return err
		}
	}
	for _, act := range []func(context.Context) error{d.workOffline, d.storm, d.review, d.converge} {
		if err := act(ctx); err != nil {
			return err
		}
	}
	return nil
}

func fieldLink(laptop int) link.Settings {
	return link.Settings{RTT: 150 * time.Millisecond, DownBits: 10e6, UpBits: 2e6, Faults: 0.02, Seed: uint64(laptop)}
}

func (d *demo) publish(ctx context.Context) error {
	d.say("1. The curator starts a survey and pushes it to a bucket, which only stores files.\n")
	if err := d.curator.do(ctx, "init"); err != nil {
		return err
	}
	for _, args := range [][]string{
		{"sql", schema}, {"commit", "-m", "Start the survey"}, {"remote", "add", "origin", remote}, {"push", "origin", "main"},
	} {
		if err := d.show(ctx, d.curator, 0, args...); err != nil {
			return err
		}
	}
	return d.everyone(ctx, func(ctx context.Context, l *laptop) error { return l.do(ctx, "clone", remote, ".") })
}

func (d *demo) workOffline(ctx context.Context) error {
	d.say("\n2. Five staff clone it and go into the field. Each edits and commits offline.\n")
	for i, l := range d.staff {
		d.say("   %s: %s", l.name, fieldWork[i].sql)
		if err := l.do(ctx, "sql", fieldWork[i].sql); err != nil {
			return err
		}
		if err := l.do(ctx, "commit", "-m", "A day in the field"); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) storm(ctx context.Context) error {
	d.say("\n3. That evening all five run `tabletrail sync` at once. Their links have a 150 ms\n" +
		"   round trip, and one request in fifty fails.\n")
	began := time.Now()
	return d.everyone(ctx, func(ctx context.Context, l *laptop) error {
		savedAt, reviewBranch, err := l.sync(ctx)
		if err != nil {
			return err
		}
		verdict := "merged with everyone's work"
		if reviewBranch != "" {
			verdict = "but it clashes, so it waits on " + reviewBranch
		}
		d.say("   %s: saved after %.1f s, %s", l.name, savedAt.Sub(began).Seconds(), verdict)
		return nil
	})
}

func (d *demo) review(ctx context.Context) error {
	d.say("\n4. Ana and Ben counted the mayflies differently, and nothing picked a side.\n" +
		"   The curator opens the clash, and settles it in SQL.\n")
	if err := d.show(ctx, d.curator, exitConflict, "review"); err != nil {
		return err
	}
	for _, args := range [][]string{
		{"conflicts"},
		{"sql", "UPDATE trail_conflicts SET value = max(ours, theirs)"},
		{"commit", "-m", "Keep the higher count"},
		{"sync"},
	} {
		if err := d.show(ctx, d.curator, 0, args...); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) converge(ctx context.Context) error {
	const query = "SELECT * FROM counts ORDER BY site, species"
	d.say("\n5. Everyone syncs again.\n")
	err := d.everyone(ctx, func(ctx context.Context, l *laptop) error {
		if err := l.do(ctx, "sync"); err != nil {
			return err
		}
		rows, err := l.query(ctx, query)
		if err == nil && fmt.Sprint(rows) != finalRows {
			err = fmt.Errorf("%s ends with the rows %v, not %s", l.name, rows, finalRows)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := d.show(ctx, d.staff[0], 0, "sql", query); err != nil {
		return err
	}
	d.say("\nAll five laptops hold these rows. To start a database of your own, run `tabletrail init`.")
	return nil
}

// everyone runs f for all staff at once.
func (d *demo) everyone(ctx context.Context, f func(context.Context, *laptop) error) error {
	g, ctx := errgroup.WithContext(ctx)
	for _, l := range d.staff {
		g.Go(func() error { return f(ctx, l) })
	}
	return g.Wait()
}

// show prints a command and its output, and fails unless it exits with the code want.
func (d *demo) show(ctx context.Context, l *laptop, want int, args ...string) error {
	typed := l.name + "$ tabletrail"
	for _, arg := range args {
		if strings.Contains(arg, " ") {
			arg = `"` + arg + `"`
		}
		typed += " " + arg
	}
	d.indent("   ", typed)
	exit, err := l.run(ctx, args...)
	if err != nil {
		return err
	}
	d.indent("     ", exit.stdout)
	d.indent("     ", exit.stderr)
	if exit.code != want {
		return fmt.Errorf("%s's %s exited %d, not %d", l.name, args[0], exit.code, want)
	}
	return nil
}

func (d *demo) indent(margin, text string) {
	for line := range strings.Lines(text) {
		d.say("%s", strings.TrimRight(margin+line, " \r\n"))
	}
}

func (d *demo) say(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, _ = fmt.Fprintf(d.out, format+"\n", args...) // the demo still checks its answers if nobody reads
}
