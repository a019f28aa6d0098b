// Package proc runs a build of tabletrail as real processes, through its command line alone: as a [Laptop], or as
// the nodes of a [Host]. Any of them can be killed, paused or cut off.
package proc

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"
)

// A Key lets its holder use the host.
type Key struct{ ID, Secret, Region string }

// Env returns the variables that give a process the key.
func (k Key) Env() []string {
	return []string{"AWS_REGION=" + k.Region, "AWS_ACCESS_KEY_ID=" + k.ID, "AWS_SECRET_ACCESS_KEY=" + k.Secret}
}

// A Spec says what process to start.
type Spec struct {
	Program string
	Args    []string
	Home    string   // its home folder
	Dir     string   // its current folder; empty means Home
	Env     []string // of two settings of a variable, the later counts

	Stdin          io.Reader // nil is a pipe that stays open
	Stdout, Stderr io.Writer
	// Linger, if set, limits the wait for children that outlive it and hold its output open.
	Linger time.Duration
}

// inherited are the caller's variables that a process sees. None is an AWS or tabletrail setting, so a process can
// reach no host but the one that it is given.
var inherited = []string{
	"PATH", "SystemRoot", "TMPDIR", "TEMP", "TMP",
	"GOMAXPROCS", "GOGC", "GOMEMLIMIT", "GODEBUG", "GORACE", "GOCOVERDIR",
}

func (s Spec) environment() []string {
	env := []string{"AWS_EC2_METADATA_DISABLED=true"}
	for _, name := range inherited {
		if value, set := os.LookupEnv(name); set {
			env = append(env, name+"="+value)
		}
	}
	for _, name := range []string{"HOME", "USERPROFILE", "AppData", "LocalAppData"} {
		env = append(env, name+"="+s.Home)
	}
	return append(env, s.Env...)
}

// Usage is what processes have cost.
type Usage struct {
	CPU     time.Duration
	PeakRSS int64 // bytes; 0 where the system doesn't tell
	Written int64 // bytes, to disk; likewise
}

// Plus is the cost of two processes that ran one after the other.
func (u Usage) Plus(v Usage) Usage {
	return Usage{CPU: u.CPU + v.CPU, PeakRSS: max(u.PeakRSS, v.PeakRSS), Written: u.Written + v.Written}
}

// A Process has been started. Signals to one that has ended do nothing.
type Process struct {
	cmd   *exec.Cmd
	ended chan struct{}

	// These are set once it has ended.
	usage Usage
	err   error
}

// Start starts a process.
func Start(s Spec) (*Process, error) {
	cmd := exec.Command(s.Program, s.Args...)
	cmd.Dir = s.Home
	if s.Dir != "" {
		cmd.Dir = s.Dir
	}
	cmd.Env = s.environment()
	cmd.Stdin = s.Stdin
	cmd.Stdout = s.Stdout
	cmd.Stderr = s.Stderr
	cmd.WaitDelay = s.Linger
	endWithParent(cmd)
	if s.Stdin == nil {
		if _, err := cmd.StdinPipe(); err != nil { // Wait closes it
			return nil, err
		}
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{cmd: cmd, ended: make(chan struct{})}
	go p.wait()
	return p, nil
}

func (p *Process) wait() {
	defer close(p.ended)
	peak := watchMemory(p.cmd.Process.Pid)
	p.err = p.cmd.Wait()
	state := p.cmd.ProcessState
	p.usage.PeakRSS = peak(state)
	if state != nil {
		p.usage.CPU = state.UserTime() + state.SystemTime()
		p.usage.Written = bytesWritten(state)
	}
}

// ID returns the number by which the system knows the process.
func (p *Process) ID() int { return p.cmd.Process.Pid }

// Ended is closed once the process has ended, and all of its output has been passed on.
func (p *Process) Ended() <-chan struct{} { return p.ended }

// Wait waits for the process, and returns its exit code, which is -1 if a signal ended it.
func (p *Process) Wait() int {
	<-p.ended
	return p.cmd.ProcessState.ExitCode()
}

// Kill ends the process without warning. It doesn't wait.
func (p *Process) Kill() { _ = p.cmd.Process.Kill() }

// A lineWriter passes on each line as soon as it is complete, and keeps the end of the output.
type lineWriter struct {
	onLine  func(string)
	partial []byte
	recent  string
}

func (w *lineWriter) Write(p []byte) (int, error) {
	const keep = 4000
	w.partial = append(w.partial, p...)
	for {
		end := bytes.IndexAny(w.partial, "\r\n")
		if end < 0 {
			return len(p), nil
		}
		if line := string(w.partial[:end]); line != "" {
			w.onLine(line)
			w.recent += line + "\n"
			w.recent = w.recent[max(0, len(w.recent)-keep):]
		}
		w.partial = w.partial[end+1:]
	}
}

func (w *lineWriter) tail() string { return strings.TrimSpace(w.recent + string(w.partial)) }
