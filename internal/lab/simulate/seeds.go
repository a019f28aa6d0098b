package simulate

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
)

const chaosTest = "^TestPromisesHoldUnderFaults$"

var (
	countLine   = regexp.MustCompile(`count\t(.*)\t(\d+)`)
	traceLine   = regexp.MustCompile(`trace\t(\d+)\t(\w+)`)
	failureLine = regexp.MustCompile(`: seed (\d+): (.*)`)
)

// played is what some seeds came to.
type played struct {
	counts           map[string]int64
	traces, failures map[uint64]string
}

// play shares the seeds out among processes, a batch at a time, until enough of them have failed.
func (o Options) play(enough int) (played, error) {
	all := played{counts: map[string]int64{}, traces: map[uint64]string{}, failures: map[uint64]string{}}
	batch := max(1, min(100, o.Seeds/uint64(8*o.Jobs)))
	if enough == 1 {
		batch = min(batch, 4) // every batch that has begun is played to its end
	}
	var next atomic.Uint64
	var mu sync.Mutex // guards all and crashes
	var crashes error
	playBatch := func() (more bool) {
		at := next.Add(batch) - batch
		if at >= o.Seeds {
			return false
		}
		out, err := o.run(o.First+at, min(batch, o.Seeds-at), enough)
		mu.Lock()
		defer mu.Unlock()
		all.add(out)
		crashes = errors.Join(crashes, err)
		return len(all.failures) < enough && crashes == nil
	}
	var jobs sync.WaitGroup
	for range o.Jobs {
		jobs.Go(func() {
			for playBatch() {
				continue
			}
		})
	}
	jobs.Wait()
	return all, crashes
}

// run plays some seeds in one process, and returns what it printed. Seeds that fail are no error, but a crash is.
func (o Options) run(first, seeds uint64, enough int) ([]byte, error) {
	cmd := exec.Command(o.Program, "-test.run", chaosTest, "-test.v", "-traces", fmt.Sprint("-encrypted=", o.Encrypted),
		"-failures", fmt.Sprint(enough), "-first", fmt.Sprint(first), "-seeds", fmt.Sprint(seeds))
	cmd.Env = append(os.Environ(), withoutVariable+"="+o.Without)
	out, err := cmd.CombinedOutput()
	if !countLine.Match(out) {
		return out, fmt.Errorf("the seeds from %d crashed: %w\n%s", first, err, out)
	}
	return out, nil
}

func (p played) add(out []byte) {
	for _, m := range countLine.FindAllSubmatch(out, -1) {
		n, _ := strconv.ParseInt(string(m[2]), 10, 64) // it is digits
		p.counts[string(m[1])] += n
	}
	addBySeed(p.traces, traceLine, out)
	addBySeed(p.failures, failureLine, out)
}

// addBySeed collects the lines that match a pattern of a seed and a text.
func addBySeed(into map[uint64]string, line *regexp.Regexp, out []byte) {
	for _, m := range line.FindAllSubmatch(out, -1) {
		seed, _ := strconv.ParseUint(string(m[1]), 10, 64) // it is digits
		into[seed] = string(m[2])
	}
}

const mostFailures = 30

func (o Options) count() error {
	all, err := o.play(mostFailures)
	for _, kind := range slices.Sorted(maps.Keys(all.counts)) {
		fmt.Printf("%15d  %s\n", all.counts[kind], kind)
	}
	return errors.Join(err, all.failed())
}

func (p played) failed() (err error) {
	for _, seed := range slices.Sorted(maps.Keys(p.failures)) {
		err = errors.Join(err, fmt.Errorf("seed %d: %s", seed, p.failures[seed]))
	}
	return err
}

func (o Options) replay() error {
	first, err := o.play(mostFailures)
	o.Jobs++ // so that a seed doesn't follow the same ones in its process
	second, again := o.play(mostFailures)
	if err := errors.Join(err, again, first.failed(), second.failed()); err != nil {
		return err
	}
	var differ []uint64
	for _, seed := range slices.Sorted(maps.Keys(first.traces)) {
		if first.traces[seed] != second.traces[seed] {
			differ = append(differ, seed)
		}
	}
	fmt.Printf("%d of %d seeds gave the same trace twice\n", len(first.traces)-len(differ), len(first.traces))
	if len(differ) > 0 {
		return fmt.Errorf("these seeds went two ways: %v", differ)
	}
	return nil
}
