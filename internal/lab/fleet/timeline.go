package fleet

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tabletrail/internal/lab/proc"
)

const tickTime = 20 * time.Millisecond

// addTimeline has a traced laptop's trace tell of each request, and of what its process and link do in each tick.
func (m *member) addTimeline() (err error) {
	m.tap = &tap{note: func(r request) { m.laptop.Tracef("%v", r) }}
	m.laptop.Endpoint, err = m.tap.open(m.laptop.Endpoint)
	return err
}

// traceTicks follows a process of the laptop's until it ends, if there is a timeline. All figures but the last three
// are totals so far.
func (m *member) traceTicks(p *proc.Process) {
	if m.tap == nil {
		return
	}
	go func() {
		ticker := time.NewTicker(tickTime)
		defer ticker.Stop()
		for {
			select {
			case <-p.Ended():
				return
			case <-ticker.C:
				t, crossed := readThreads(p.ID()), m.wire.Stats()
				m.laptop.Tracef("tick ran_ms=%d queued_ms=%d up=%d down=%d runnable=%d on_disk=%d unanswered=%d", t.ran.Milliseconds(),
					t.queued.Milliseconds(), crossed.BytesUp, crossed.BytesDown, t.runnable, t.onDisk, m.tap.unanswered.Load())
			}
		}
	}()
}

// threads sums up those of a process. Only Linux tells.
type threads struct {
	ran, queued      time.Duration // on a core, and waiting for one
	runnable, onDisk int           // how many are in the states R and D now
}

func readThreads(pid int) (t threads) {
	dirs, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
	for _, dir := range dirs {
		var ran, queued time.Duration
		times, _ := os.ReadFile(filepath.Join(dir, "schedstat"))
		_, _ = fmt.Sscan(string(times), &ran, &queued)
		t.ran += ran
		t.queued += queued

		stat, _ := os.ReadFile(filepath.Join(dir, "stat"))
		afterName := string(stat[bytes.LastIndexByte(stat, ')')+1:])
		if strings.HasPrefix(afterName, " R") {
			t.runnable++
		} else if strings.HasPrefix(afterName, " D") {
			t.onDisk++
		}
	}
	return t
}

// cpuOf returns how long a process has computed so far. Only Linux tells.
func cpuOf(pid int) time.Duration {
	const userTime, tick = 11, 10 * time.Millisecond // the field after the name, and its unit
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= userTime+1 {
		return 0
	}
	var user, system int64
	_, _ = fmt.Sscan(fields[userTime]+" "+fields[userTime+1], &user, &system)
	return time.Duration(user+system) * tick
}
