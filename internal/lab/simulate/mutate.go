package simulate

import (
	"bufio"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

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

// jobsForARule is about how many cores one build keeps busy.
const jobsForARule = 4

// takeOut fails unless something notices that each of these rules, or of all, is gone.
func (o Options) takeOut(names []string) error {
	if len(names) == 0 {
		for _, r := range allRules() {
			names = append(names, r.name)
		}
	}
	missed := make([]error, len(names))
	var jobs errgroup.Group
	jobs.SetLimit(max(1, o.Jobs/jobsForARule))
	for i, name := range names {
		jobs.Go(func() error {
			caught, err := o.catch(name)
			if err != nil {
				caught = "NOT CAUGHT"
				missed[i] = fmt.Errorf("%s: %w", name, err)
			}
			fmt.Printf("%-20s %s\n", name, caught)
			return nil
		})
	}
	return errors.Join(jobs.Wait(), errors.Join(missed...))
}

// catch returns what notices that a rule is gone.
func (o Options) catch(name string) (string, error) {
	dir, err := os.MkdirTemp("", "simulate")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	switch isNamed := func(r rule) bool { return r.name == name }; {
	case slices.ContainsFunc(plainRules, isNamed):
		return findTest(dir, name, remotePackage)
	case slices.ContainsFunc(identityRules, isNamed):
		return findTest(dir, name, playPackage)
	case slices.ContainsFunc(mergeRules, isNamed):
		return findTest(dir, name, mergePackage)
	default:
		return o.findSeed(dir, name)
	}
}

// only returns the options that play one seed.
func (o Options) only(seed uint64) Options {
	o.First = seed
	o.Seeds = 1
	return o
}

// findSeed returns a seed that breaks a promise without the rule, and none with it.
func (o Options) findSeed(dir, rule string) (_ string, err error) {
	mutant := o
	if mutant.Program, err = build(dir, rule); err != nil {
		return "", err
	}
	var all played
	if last, unknown := strconv.ParseUint(witnessOf(rule), 10, 64); unknown == nil {
		all, _ = mutant.only(last).play(1) // the search reports a crash
	}
	if len(all.failures) == 0 {
		all, err = mutant.play(1)
	}
	if len(all.failures) == 0 {
		return "", errors.Join(fmt.Errorf("none of %d seeds needs it", all.counts["seeds"]), err)
	}
	seed := slices.Min(slices.Collect(maps.Keys(all.failures)))
	control, err := o.only(seed).play(1)
	if err = errors.Join(err, control.failed()); err != nil {
		return "", fmt.Errorf("with the rule in place: %w", err)
	}
	return fmt.Sprintf("seed %-6d %s", seed, all.failures[seed]), nil
}

// findTest returns a test of the package in a folder that fails without the rule.
func findTest(dir, rule, folder string) (string, error) {
	list, err := overlay{}.write(dir, rule)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "mutant.test")
	if out, err := exec.Command("go", "test", "-c", "-o", program, "-vet=off", "-overlay", list, "./"+folder).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building the tests: %w\n%s", err, out)
	}
	if name, err := firstFailure(program, folder, "^"+witnessOf(rule)+"$"); err == nil {
		return name, nil
	}
	return firstFailure(program, folder, ".")
}

// firstFailure runs the tests that match a pattern. It ends them as soon as one has failed, since another may never
// end without the rule.
func firstFailure(program, folder, pattern string) (string, error) {
	tests := exec.Command(program, "-test.short", "-test.timeout=10m", "-test.run", pattern)
	tests.Dir = folder
	tests.Env = append(os.Environ(), long.Variable+"=1")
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
