// Package bench times a build of tabletrail through its command line. Each figure is that of a new process with a warm
// page cache, and counts only if the answer is right: it must match the sqlite3 shell's, or one worked out here.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/lab/proc"
)

// Options say what to time. Each suite reads only its own.
type Options struct {
	Program string
	Work    string
	Log     io.Writer // gets each figure as it is taken
	Repeat  int       // the most runs of a short command, of which the median counts

	Scale, DownMbit float64 // Goals
	Dolt, DuckDB    string
	Rows, Columns   []int // Commands
	Syncs           []int // History
	ByProgram       bool
}

// A Suite is a set of measurements that makes one table.
type Suite func(*bench)

// A bench is one run of a suite. After its first error every step does nothing, so suites read as plain scripts.
type bench struct {
	Options
	ctx   context.Context
	dir   string
	sheet sheet
	err   error
}

// Run runs a suite, and writes its table in Markdown. After a failure or a wrong answer it writes nothing; if ctx
// ends, it writes what there is and returns the cause.
func Run(ctx context.Context, suite Suite, o Options, out io.Writer) (err error) {
	for _, path := range []*string{&o.Program, &o.Work, &o.Dolt, &o.DuckDB} {
		if *path != "" && err == nil {
			*path, err = filepath.Abs(*path)
		}
	}
	if err != nil {
		return err
	}
	b := &bench{Options: o, ctx: ctx}
	if b.dir, err = os.MkdirTemp(o.Work, "bench-"); err != nil {
		return err
	}
	suite(b)
	if b.err == nil || ctx.Err() != nil {
		_, err = fmt.Fprintf(out, "%d cores\n\n%s", runtime.NumCPU(), &b.sheet)
	}
	return errors.Join(b.err, err, os.RemoveAll(b.dir))
}

// ok keeps the first error, and reports whether there has been none.
func (b *bench) ok(err error) bool {
	b.err = cmp.Or(b.err, err)
	return b.err == nil
}

func (b *bench) path(name string) string { return filepath.Join(b.dir, name) }

func (b *bench) remove(paths ...string) {
	for _, path := range paths {
		b.ok(os.RemoveAll(path))
	}
}

// laptop returns a new, empty folder in which to run a program.
func (b *bench) laptop(program, name string) *proc.Laptop {
	l := &proc.Laptop{Name: name, Program: program, Dir: b.path(name)}
	b.remove(l.Dir)
	b.ok(os.Mkdir(l.Dir, 0o777))
	return l
}

// A timing is what one or more commands cost, and what the last one printed.
type timing struct {
	wall time.Duration
	proc.Usage
	out string
}

func (t timing) plus(u timing) timing {
	return timing{t.wall + u.wall, t.Plus(u.Usage), u.out}
}

// exit runs a command that must end with this code.
func (b *bench) exit(code int, l *proc.Laptop, c proc.Command) timing {
	if b.err != nil {
		return timing{}
	}
	began := time.Now()
	exit, err := l.Run(b.ctx, c)
	t := timing{time.Since(began), l.TakeUsage(), exit.Stdout}
	if b.ok(err) && exit.Code != code {
		b.ok(fmt.Errorf("%s: %.200q exited %d, not %d: %s", l.Name, c.Args, exit.Code, code, exit.Stderr))
	}
	return t
}

func (b *bench) run(l *proc.Laptop, args ...string) timing {
	return b.exit(0, l, proc.Command{Args: args})
}

func (b *bench) sql(l *proc.Laptop, text string) timing {
	return b.exit(0, l, proc.Command{Args: []string{"sql", "--format", "csv"}, Stdin: text})
}

// commit runs SQL and commits, untimed.
func (b *bench) commit(l *proc.Laptop, text string) {
	b.sql(l, text)
	b.run(l, "commit", "-m", "Edit")
}

func (b *bench) hash(l *proc.Laptop) string { return b.run(l, "hash").out }

// Short commands are repeated only until they have taken this long.
const repeatFor = time.Second

// repeat runs a step that changes nothing several times if it is short, and returns the median.
func (b *bench) repeat(step func() timing) timing {
	var all []timing
	for total := time.Duration(0); total < repeatFor && len(all) < max(b.Repeat, 1); total += all[len(all)-1].wall {
		all = append(all, step())
	}
	return median(all)
}

func median(all []timing) timing {
	slices.SortFunc(all, func(a, b timing) int { return cmp.Compare(a.wall, b.wall) })
	return all[len(all)/2]
}

// read is run for a command that changes nothing.
func (b *bench) read(l *proc.Laptop, args ...string) timing {
	return b.repeat(func() timing { return b.run(l, args...) })
}

func (b *bench) query(l *proc.Laptop, text string) timing {
	return b.repeat(func() timing { return b.sql(l, text) })
}

// same fails the run unless an answer is the one wanted.
func (b *bench) same(what string, got, want any) {
	if g, w := fmt.Sprint(got), fmt.Sprint(want); g != w {
		b.ok(fmt.Errorf("wrong answer: %s gave %.300q, not %.300q", what, g, w))
	}
}

// saying fails the run unless a command printed this text.
func (b *bench) saying(t timing, text string) timing {
	if !strings.Contains(t.out, text) {
		b.ok(fmt.Errorf("wrong answer: %q is not in %.300q", text, t.out))
	}
	return t
}

// body returns the rows of an answer in CSV, without its header.
func (t timing) body() string {
	_, rows, _ := strings.Cut(strings.ReplaceAll(t.out, "\r\n", "\n"), "\n")
	return strings.TrimSpace(rows)
}

// size adds up the files under a path.
func (b *bench) size(path string) (total int64) {
	b.ok(filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			total += info.Size()
		}
		return err
	}))
	return total
}

// record puts a figure in the table.
func (b *bench) record(row, column string, figure any) {
	if b.err == nil {
		b.sheet.set(row, column, fmt.Sprint(figure))
		_, _ = fmt.Fprintf(b.Log, "%s, %s: %v\n", row, column, figure) // the table is what counts
	}
}
