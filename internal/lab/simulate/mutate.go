package simulate

import (
	"bufio"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/lab/long"
)

// witnesses has the start of each line that "simulate rules" printed last. Each rule's seed or test there is tried before any search, so
// a line that is out of date costs only time.
//
//go:embed witnesses.txt
var witnesses string

// witnessOf returns the seed or the test that last caught a rule's absence, or "".
func witnessOf(rule string) string {
	line := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(rule) + ` +(?:seed )?(\w+)`)
	if found := line.FindStringSubmatch(witnesses); found != nil {
		return found[1]
	}
	return ""
}

// A hunt looks for what notices that rules are gone.
type hunt struct {
	Options
	// programs has each watcher's tests, with a switch for every rule.
	programs map[string]string
	// searching is held during a search for a seed, which takes all the jobs.
	searching sync.Mutex
}

// TakeOut fails unless something notices that each of these rules, or of all, is gone.
func (o Options) TakeOut(names []string) error {
	if o.Jobs < 1 {
		return errNoJobs
	}
	rules, err := findRules(names)
	if err != nil {
		return err
	}
	if len(names) == 0 {
		rules = allRules()
	}
	dir, err := os.MkdirTemp("", "simulate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	h := &hunt{Options: o, programs: map[string]string{}}
	for _, r := range rules {
		if folder := r.watcher(); h.programs[folder] == "" {
			if h.programs[folder], err = build(dir, folder, rules, ""); err != nil {
				return err
			}
		}
	}
	return h.catchAll(rules)
}

// catchAll prints a line for each rule.
func (h *hunt) catchAll(rules []rule) error {
	missed := make([]error, len(rules))
	var jobs errgroup.Group
	jobs.SetLimit(h.Jobs)
	for i, r := range rules {
		jobs.Go(func() error {
			caught, err := h.catch(r)
			if err != nil {
				caught = "NOT CAUGHT"
				missed[i] = fmt.Errorf("%s: %w", r.name, err)
			}
			fmt.Printf("%-20s %s\n", r.name, caught)
			return nil
		})
	}
	return errors.Join(jobs.Wait(), errors.Join(missed...))
}

// catch returns what notices that a rule is gone.
func (h *hunt) catch(r rule) (string, error) {
	if folder := r.watcher(); folder != simPackage {
		return tests{h.programs[folder], folder}.find(r.name)
	}
	return h.findSeed(r.name)
}

// only returns the options that play one seed.
func (o Options) only(seed uint64) Options {
	o.First = seed
	o.Seeds = 1
	return o
}

// findSeed returns a seed that breaks a promise without the rule, and none with it.
func (h *hunt) findSeed(rule string) (_ string, err error) {
	whole := h.Options
	whole.Program, whole.Without = h.programs[simPackage], ""
	mutant := whole
	mutant.Without = rule
	var all played
	if last, unknown := strconv.ParseUint(witnessOf(rule), 10, 64); unknown == nil {
		all, _ = mutant.only(last).play(1) // the search reports a crash
	}
	if len(all.failures) == 0 {
		h.searching.Lock()
		all, err = mutant.play(1)
		h.searching.Unlock()
	}
	if len(all.failures) == 0 {
		return "", errors.Join(fmt.Errorf("none of %d seeds needs it", all.counts["seeds"]), err)
	}
	seed := slices.Min(slices.Collect(maps.Keys(all.failures)))
	control, err := whole.only(seed).play(1)
	if err = errors.Join(err, control.failed()); err != nil {
		return "", fmt.Errorf("with the rule in place: %w", err)
	}
	return fmt.Sprintf("seed %-6d %s", seed, all.failures[seed]), nil
}

// tests are those of the package in a folder, built with switches.
type tests struct{ program, folder string }

// find returns a test that fails without the rule.
func (t tests) find(rule string) (string, error) {
	if name, err := t.firstFailure(rule, "^"+witnessOf(rule)+"$"); err == nil {
		return name, nil
	}
	return t.firstFailure(rule, ".")
}

// firstFailure runs the tests that match a pattern, without a rule. It ends them as soon as one has failed, since
// another may never end.
func (t tests) firstFailure(rule, pattern string) (string, error) {
	tests := exec.Command(t.program, "-test.short", "-test.timeout=10m", "-test.run", pattern)
	tests.Dir = t.folder
	tests.Env = append(os.Environ(), long.Variable+"=1", withoutVariable+"="+rule)
	out, err := tests.StdoutPipe()
	if err == nil {
		err = tests.Start()
	}
	if err != nil {
		return "", err
	}
	defer func() {
		_ = tests.Process.Kill()
		_ = tests.Wait() // it is meant to fail
	}()
	failure := regexp.MustCompile(`^--- FAIL: (\w+)`)
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if failed := failure.FindStringSubmatch(lines.Text()); failed != nil {
			return failed[1], nil
		}
	}
	return "", errors.New("no test needs it")
}
