package proc

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tabletrail/internal/lab/judge"
)

// A Laptop is one database and the settings that its commands run with.
// Commands may run concurrently while the fields are left alone.
type Laptop struct {
	Name     string // also the author of its commits
	Program  string
	Dir      string // the folder above it is its home
	Endpoint string // the host's URL, as this laptop reaches it
	Key      Key
	Cores    int       // the most that a command uses at once; 0 is all
	Env      []string  // further variables
	Trace    io.Writer // if set, gets every command and its stderr, with times

	mu    sync.Mutex
	usage Usage
}

// A Command is one run of the program.
type Command struct {
	Args     []string
	Stdin    string
	Outside  bool           // runs beside the laptop's folder, which need not exist yet
	Endpoint string         // if set, takes the place of the laptop's
	OnStart  func(*Process) // gets the process, before any of its lines
	OnLine   func(string)   // sees each line of stderr as it is written
	OnOutput func(string)   // if set, takes each line of stdout, which is then not kept
	Stdout   io.Writer      // if set, takes all of stdout instead
}

// An Exit is how a command ended.
type Exit struct {
	Code           int
	Stdout, Stderr string // of stderr only the end is kept
}

// Run runs a command to its end, whatever its exit code. If ctx ends first, it
// kills the process without warning and returns ctx's cause.
func (l *Laptop) Run(ctx context.Context, c Command) (Exit, error) {
	if ctx.Err() != nil {
		return Exit{Code: judge.Killed}, context.Cause(ctx)
	}
	started := make(chan struct{})
	var stdout strings.Builder
	stderr := &lineWriter{onLine: func(line string) {
		<-started
		if c.OnLine != nil {
			c.OnLine(line)
		}
		l.Tracef("%s", line)
	}}
	spec := l.spec(c)
	spec.Stdout = &stdout
	if c.Stdout != nil {
		spec.Stdout = c.Stdout
	} else if c.OnOutput != nil {
		spec.Stdout = &lineWriter{onLine: func(line string) {
			<-started
			c.OnOutput(line)
		}}
	}
	spec.Stderr = stderr
	l.Tracef("$ %s", strings.Join(c.Args, " "))
	p, err := Start(spec)
	if err != nil {
		return Exit{Code: judge.Failed, Stderr: err.Error()}, fmt.Errorf("%s: %w", l.Name, err)
	}
	defer context.AfterFunc(ctx, p.Kill)()
	if c.OnStart != nil {
		c.OnStart(p)
	}
	close(started)
	code := p.Wait()
	l.addUsage(p)

	exit := Exit{Code: code, Stdout: stdout.String(), Stderr: stderr.tail()}
	var failure *exec.ExitError
	switch {
	case p.err != nil && ctx.Err() != nil:
		exit.Code = judge.Killed // which on Windows it doesn't say itself
		return exit, context.Cause(ctx)
	case p.err != nil && !errors.As(p.err, &failure):
		return exit, fmt.Errorf("%s: %w", l.Name, p.err)
	}
	return exit, nil
}

func (l *Laptop) spec(c Command) Spec {
	env := append(l.Key.Env(),
		"AWS_ENDPOINT_URL="+cmp.Or(c.Endpoint, l.Endpoint),
		fmt.Sprintf("TABLETRAIL_AUTHOR=%s <%[1]s@example.invalid>", l.Name))
	if l.Trace != nil {
		env = append(env, "TABLETRAIL_TRACE=1")
	}
	if l.Cores > 0 {
		env = append(env, fmt.Sprint("GOMAXPROCS=", l.Cores))
	}
	spec := Spec{
		Program: l.Program,
		Args:    c.Args,
		Home:    filepath.Dir(l.Dir),
		Env:     append(env, l.Env...),
		Stdin:   strings.NewReader(c.Stdin),
		Linger:  5 * time.Second,
	}
	if !c.Outside {
		spec.Dir = l.Dir
	}
	return spec
}

func (l *Laptop) addUsage(p *Process) {
	l.Tracef("$ %v, %v of CPU, %d MB", p.cmd.ProcessState, p.usage.CPU, p.usage.PeakRSS/1e6)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.usage = l.usage.Plus(p.usage)
}

// Tracef adds a line to the laptop's trace, if it has one.
func (l *Laptop) Tracef(format string, args ...any) {
	if l.Trace != nil {
		now := time.Now().UTC().Format("15:04:05.000")
		_, _ = fmt.Fprintf(l.Trace, "%s %s\n", now, fmt.Sprintf(format, args...)) // a lost trace spoils no run
	}
}

// TakeUsage returns what the laptop's commands have cost since the last call.
func (l *Laptop) TakeUsage() Usage {
	l.mu.Lock()
	defer l.mu.Unlock()
	used := l.usage
	l.usage = Usage{}
	return used
}

// Must runs a command that has to exit 0, and returns its stdout.
func (l *Laptop) Must(ctx context.Context, c Command) (string, error) {
	exit, err := l.Run(ctx, c)
	if err != nil {
		return "", err
	}
	if exit.Code != judge.Done {
		return exit.Stdout, fmt.Errorf("%s: %s exited %d: %s", l.Name, strings.Join(c.Args, " "), exit.Code, exit.Stderr)
	}
	return exit.Stdout, nil
}

// Do is Must for a command that has only arguments, and whose output doesn't matter.
func (l *Laptop) Do(ctx context.Context, args ...string) error {
	_, err := l.Must(ctx, Command{Args: args})
	return err
}

// Init makes the laptop's database, empty.
func (l *Laptop) Init(ctx context.Context) error { return l.create(ctx, "init", l.Dir) }

// Clone makes the laptop's database from url, and from the one in seed unless that is empty.
func (l *Laptop) Clone(ctx context.Context, url, seed string) error {
	if seed == "" {
		return l.create(ctx, "clone", url, l.Dir)
	}
	return l.create(ctx, "clone", url, l.Dir, "--seed", seed)
}

func (l *Laptop) create(ctx context.Context, args ...string) error {
	if err := os.MkdirAll(filepath.Dir(l.Dir), 0o777); err != nil {
		return err
	}
	_, err := l.Must(ctx, Command{Args: args, Outside: true})
	return err
}

// NameAddress tells the laptop that an endpoint, such as a link's, leads to its survey's home. That fails if it knows no home yet,
// or has a release that doesn't ask. Where it was needed, the next sync says so.
func (l *Laptop) NameAddress(ctx context.Context, endpoint string) {
	used := l.TakeUsage()
	_, _ = l.Run(ctx, Command{Args: []string{"remote", "home", "origin", "--also"}, Endpoint: endpoint})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.usage = used
}

// Exec runs a SQL script.
func (l *Laptop) Exec(ctx context.Context, script string) error {
	_, err := l.Must(ctx, Command{Args: []string{"sql"}, Stdin: script})
	return err
}

// Commit runs a SQL script and commits what it changed.
func (l *Laptop) Commit(ctx context.Context, script, message string) error {
	if err := l.Exec(ctx, script); err != nil {
		return err
	}
	return l.Do(ctx, "commit", "-m", message)
}

func withRevision(rev string, args ...string) []string {
	if rev == "" {
		return args
	}
	return append(args, "--at", rev)
}

// Query returns the header and rows of a query's answer at rev, or in the
// working set if rev is empty. NULL is the empty string.
func (l *Laptop) Query(ctx context.Context, rev, query string) ([][]string, error) {
	out, err := l.Must(ctx, Command{Args: withRevision(rev, "sql", "--format", "csv"), Stdin: query})
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(strings.NewReader(out)).ReadAll()
	if err != nil || len(rows) == 0 {
		return nil, fmt.Errorf("%s: the answer to %.80q is not CSV with a header: %.200q", l.Name, query, out)
	}
	return rows, nil
}

// Hash returns the content hash at rev, or of the working set if rev is empty.
func (l *Laptop) Hash(ctx context.Context, rev string) (string, error) {
	out, err := l.Must(ctx, Command{Args: withRevision(rev, "hash")})
	return strings.TrimSpace(out), err
}
