package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"golang.org/x/term"

	"tabletrail/internal/base/progress"
)

const (
	// quietFor is how long work may take before a bar shows.
	quietFor    = 300 * time.Millisecond
	redrawEvery = 100 * time.Millisecond
)

// A console draws a progress bar on the last line of a terminal, and takes it away while anything else is written.
// It needs no escape codes, only a carriage return, so it works on every terminal.
type console struct {
	out   io.Writer
	width func() int

	// mu is held while the terminal is written to, which may block for as long as its user likes.
	mu      sync.Mutex
	drawn   int  // the length of the bar that is on the screen
	midLine bool // other output has not ended its line

	// listing guards the rest. It is never held during a write, so that no work waits for the terminal.
	listing sync.Mutex
	tasks   []*progress.Task
	busy    time.Time // since when there have been tasks
	timer   *time.Timer
}

// attach makes the streams that are terminals safe for stored text, and shows progress if standard error is one.
// Call the function that it returns before the program ends.
func (a *app) attach(ctx context.Context) (context.Context, func()) {
	c := &console{out: os.Stderr, width: func() int {
		columns, _, _ := term.GetSize(int(os.Stderr.Fd()))
		return columns
	}}
	if isTerminal(os.Stdout) {
		a.stdout = &stream{console: c, to: os.Stdout, fd: os.Stdout.Fd(), guarded: true}
	}
	if isTerminal(os.Stderr) && os.Getenv("TERM") != "dumb" && os.Getenv("TABLETRAIL_TRACE") == "" {
		a.stderr = &stream{console: c, to: os.Stderr, fd: os.Stderr.Fd()}
		ctx = progress.Watch(ctx, c.watch)
	}
	return ctx, c.close
}

func isTerminal(stream any) bool {
	file, ok := stream.(interface{ Fd() uintptr })
	return ok && term.IsTerminal(int(file.Fd()))
}

func (c *console) watch(t *progress.Task) {
	c.listing.Lock()
	defer c.listing.Unlock()
	c.tasks = append(slices.DeleteFunc(c.tasks, ended), t)
	if c.timer == nil {
		c.busy, c.timer = time.Now(), time.AfterFunc(quietFor, c.redraw)
	}
}

func ended(t *progress.Task) bool {
	_, _, ended := t.State()
	return ended
}

// nextBar returns the bar to draw, and plans the one after it. It reports false if there is no task.
func (c *console) nextBar() (string, bool) {
	c.listing.Lock()
	defer c.listing.Unlock()
	if c.tasks = slices.DeleteFunc(c.tasks, ended); len(c.tasks) == 0 {
		c.timer = nil
		return "", false
	}
	c.timer.Reset(redrawEvery)
	return bar(c.tasks[0], time.Since(c.busy)), true
}

func (c *console) redraw() {
	c.mu.Lock()
	defer c.mu.Unlock()
	text, busy := c.nextBar()
	if !busy {
		c.erase()
		return
	}
	if !c.midLine {
		width := c.width()
		if width <= 0 {
			width = 80
		}
		if len(text) >= width {
			text, _, _ = strings.Cut(text, estimate)
		}
		line := []rune(text)
		line = line[:min(len(line), width-1)]
		fmt.Fprintf(c.out, "\r%-*s", min(c.drawn, width-1), string(line))
		c.drawn = len(line)
	}
}

func (c *console) erase() {
	if c.drawn > 0 {
		fmt.Fprintf(c.out, "\r%*s\r", c.drawn, "")
		c.drawn = 0
	}
}

func (c *console) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.listing.Lock()
	c.tasks = nil
	c.listing.Unlock()
	c.erase()
}

// bar describes a task in one line. Its label is kept to ASCII, so that its length is its width.
func bar(t *progress.Task, elapsed time.Duration) string {
	const cells = 20
	label := strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}, t.Label)
	done, total, _ := t.State()
	elapsed = elapsed.Truncate(time.Second)
	switch {
	case total > 0:
		share := min(max(float64(done)/float64(total), 0), 1)
		return fmt.Sprintf("%s [%-*s] %3d%% of %s, %s%s", label, cells, strings.Repeat("#", int(share*cells)), int(share*100), amount(total, t.Unit), elapsed, timeLeft(t.Left()))
	case done > 0:
		return fmt.Sprintf("%s: %s, %s", label, amount(done, t.Unit), elapsed)
	}
	return fmt.Sprintf("%s, %s", label, elapsed)
}

// estimate starts the part of a bar that a narrow terminal goes without.
const estimate = ", about "

// timeLeft words an estimate, no more exactly than it deserves.
func timeLeft(left time.Duration) string {
	switch {
	case left < time.Second:
		return ""
	case left < 90*time.Second:
		return fmt.Sprintf(estimate+"%.0f s left", left.Seconds())
	case left < 90*time.Minute:
		return fmt.Sprintf(estimate+"%.0f min left", left.Minutes())
	}
	return fmt.Sprintf(estimate+"%.0f h left", left.Hours())
}

func amount(n int64, unit progress.Unit) string {
	switch {
	case unit == progress.Bytes && n >= 1e5:
		return fmt.Sprintf("%.1f MB", float64(n)/1e6)
	case n >= 1e6:
		return fmt.Sprintf("%.1f million %s", float64(n)/1e6, unit)
	}
	return fmt.Sprint(n, " ", unit)
}

// A stream is standard output or standard error, on a terminal that it shares with the bar.
type stream struct {
	*console
	to io.Writer
	fd uintptr
	// guarded spells out control characters, whichever command wrote them.
	guarded bool
	// held is the start of a character, or a carriage return, whose sequel is yet to be written.
	held string
}

func (s *stream) Fd() uintptr { return s.fd }

func (s *stream) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	text := s.held + string(p)
	if s.guarded {
		end := whole(text)
		text, s.held = printable(strings.ReplaceAll(text[:end], "\r\n", "\n")), text[end:]
	}
	if text != "" {
		s.erase()
		s.midLine = !strings.HasSuffix(text, "\n")
	}
	if _, err := io.WriteString(s.to, text); err != nil {
		return 0, err
	}
	return len(p), nil
}

// whole returns the length of text without an unfinished character or line end.
func whole(text string) int {
	for at := max(len(text)-utf8.UTFMax+1, 0); at < len(text); at++ {
		if text[at:] == "\r" || !utf8.FullRuneInString(text[at:]) {
			return at
		}
	}
	return len(text)
}
