package simulate

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// A patch replaces text that a file has exactly once. It is given to the compiler as an overlay, and changes no file.
type patch struct{ file, old, replacement string }

// steady makes Go's scheduler a function of the seed, inside a bubble of testing/synctest: which ready case a select
// takes and which of two equal timers fires first follow from the virtual time, no goroutine is preempted, and
// contexts are cancelled in the order of their making.
var steady = []patch{
	{"runtime/synctest.go", "type synctestBubble struct {", `
func steadyRand() uint32 {
	b := getg().bubble
	if b == nil {
		return cheaprand()
	}
	b.dice = (b.dice^b.dice>>29^uint64(b.now))*0x9e3779b97f4a7c15 + 1
	return uint32(b.dice >> 32)
}

type synctestBubble struct {
	dice uint64`},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "steadyRand() % uint32(norder+1)"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = steadyRand()"},
	{"runtime/proc.go", "const forcePreemptNS = 10 * 1000 * 1000", "const forcePreemptNS = 60 * 1000 * 1000 * 1000"},
	{"context/context.go", "type cancelCtx struct {", "type cancelCtx struct {\nborn []canceler"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.children[child], p.born = struct{}{}, append(p.born, child)"},
	{"context/context.go", "for child := range c.children {", "for _, child := range c.born {"},
}

// An overlay holds the new text of files, by path.
type overlay map[string]string

func (o overlay) add(folder string, patches []patch) error {
	for _, p := range patches {
		path, err := filepath.Abs(filepath.Join(folder, p.file))
		if err != nil {
			return err
		}
		text, err := o.read(path)
		if err != nil {
			return err
		}
		if n := strings.Count(text, p.old); n != 1 {
			return fmt.Errorf("%s has %q %d times, and a patch needs it once", path, p.old, n)
		}
		o[path] = strings.Replace(text, p.old, p.replacement, 1)
	}
	return nil
}

// steadyRuntime returns the overlay for Go's runtime. With a Go that can't take it, seeds still run, but may not replay.
func steadyRuntime() (overlay, error) {
	out, err := exec.Command("go", "env", "GOROOT", "GOMODCACHE").Output()
	if err != nil {
		return nil, fmt.Errorf("go env: %w", err)
	}
	root, cache, _ := strings.Cut(strings.TrimSpace(string(out)), "\n")
	o := overlay{}
	err = o.add(filepath.Join(root, "src"), steady)
	if strings.HasPrefix(root, cache) {
		err = fmt.Errorf("go allows no overlay for %s, which is in the module cache", root)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "simulate: seeds may not replay exactly:", err)
		clear(o)
	}
	return o, nil
}

// write puts the overlay in dir, and returns the file for go's -overlay flag.
func (o overlay) write(dir string) (string, error) {
	replace := map[string]string{}
	for path, text := range o {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	list := filepath.Join(dir, "overlay.json")
	data, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always marshal
	return list, os.WriteFile(list, data, 0o600)
}

var errorInRule = regexp.MustCompile(`(?m)\brule-([\w-]+):\d+: (.*)`)

// compile builds the tests of the package in a folder, under dir, and returns the program.
func (o overlay) compile(dir, folder string) (string, error) {
	dir, err := os.MkdirTemp(dir, "build")
	if err != nil {
		return "", err
	}
	list, err := o.write(dir)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "tests.exe")
	build := exec.Command("go", "test", "-c", "-vet=off", "-tags=steady", "-overlay", list, "-o", program, "./"+folder)
	build.Env = append(os.Environ(), "GOGC=400") // the compiler is a third quicker for it
	out, err := build.CombinedOutput()
	if stale := errorInRule.FindSubmatch(out); stale != nil {
		return "", fmt.Errorf("rule %s is stale: %s. %s\n%s", stale[1], stale[2], staleRemedy, out)
	}
	if err != nil {
		return "", fmt.Errorf("building the tests of %s: %w\n%s", folder, err, out)
	}
	return program, nil
}

// build compiles the tests of the package in a folder, with a switch for each of these rules, and returns the program.
// See [overlay.addSwitches] for preset.
func build(dir, folder string, switches []rule, preset string) (_ string, err error) {
	o := overlay{}
	if folder == simPackage {
		if o, err = steadyRuntime(); err != nil {
			return "", err
		}
	}
	if err := o.addSwitches(".", switches, preset); err != nil {
		return "", err
	}
	return o.compile(dir, folder)
}
