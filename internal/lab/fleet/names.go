package fleet

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"path"
	"path/filepath"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// Where names are proved, each laptop has a key of its own, which follows from its name. So the first day can list all
// the members, whichever machine each will be on, and still be cached.

const (
	// leastStaff is how many members the survey has, however few of them sync.
	leastStaff = 1200
	// mostWriters is how many of those are the laptops that play the earlier syncs.
	mostWriters = 256
)

func writerName(n int) string { return fmt.Sprint("writer-", n) }

// A person is a member of one region, or with none of the whole survey.
type person struct{ name, region string }

// staff returns all members but the office.
func (r *run) staff() ([]person, error) {
	if r.isNational() {
		return r.nationalStaff(), nil
	}
	plan, err := r.plan()
	names := []string{janitor, "judge", "founder"}
	if r.Office {
		names = append(names, officeMachine)
	}
	for n := range mostWriters {
		names = append(names, writerName(n))
	}
	for _, b := range plan {
		if b.Role != survey.Earlier {
			names = append(names, b.Name)
		}
	}
	for len(names) < leastStaff {
		names = append(names, fmt.Sprint("absent-", len(names)))
	}
	return seq.Map(names, func(name string) person { return person{name: name} }), err
}

// cacheSuffix tells apart the first days that list different members.
func (r *run) cacheSuffix() string {
	if !r.NamesProved {
		return ""
	}
	names := seq.Map(r.admitted, func(p person) string { return p.name })
	suffix := fmt.Sprintf("-members-%.4x", sha256.Sum256([]byte(strings.Join(names, " "))))
	if r.Encrypted {
		suffix += "-encrypted"
	}
	return suffix
}

func seedOf(name string) []byte {
	seed := sha256.Sum256([]byte(name))
	return seed[:]
}

func keyOf(name string) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(seedOf(name)) }

// giveKey gives a laptop a settings folder of its own, with its signing key.
func (r *run) giveKey(l *proc.Laptop) {
	home := filepath.Join(r.scratch, "settings", l.Name)
	settings := filepath.Join(home, "Library", "Application Support") // which only macOS can't be told
	l.Env = append(l.Env, "HOME="+home, "XDG_CONFIG_HOME="+settings, "LocalAppData="+settings)
	file := filepath.Join(settings, "tabletrail", "signing-key.json")
	r.keyed.Lock()
	defer r.keyed.Unlock()
	if !exists(file) {
		_ = writeFile(file, fmt.Appendf(nil, `{"secret": "%x"}`, seedOf(l.Name))) // without it the work waits, and the run is wrong
	}
}

// proveNames has the office admit everybody, and have names proved.
func (r *run) proveNames(ctx context.Context, office *proc.Laptop) error {
	if err := office.Do(ctx, "rule", "names", "proved"); err != nil {
		return err
	}
	var rows []string
	for _, p := range r.admitted {
		kind := path.Join("admitted", p.region)
		rows = append(rows, fmt.Sprintf("('%s@example.invalid', '%x', '%[1]s', '%[3]s', 0)", p.name, keyOf(p.name).Public(), kind))
	}
	return office.Exec(ctx, "INSERT INTO trail_keys (email, key, name, kind, revoked) VALUES "+strings.Join(rows, ", "))
}

// checkNames fails unless a clone has names proved, and finds nothing to warn of in all of main.
func checkNames(ctx context.Context, clone *proc.Laptop) error {
	rule, err := clone.Must(ctx, proc.Command{Args: []string{"rule", "names"}})
	if err == nil && strings.TrimSpace(rule) != "proved" {
		err = fmt.Errorf("names are %s", rule)
	}
	if err != nil {
		return err
	}
	return clone.Do(ctx, "verify")
}
