package fleet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/proc"
)

// firstDay imports the survey, commits, pushes and clones, and caches the bucket and the clone.
func (r *run) firstDay(ctx context.Context, settings link.Settings) (Result, error) {
	result := Result{Scenario: r.Scenario, Build: r.build}
	data, err := r.data(ctx)
	if err != nil {
		return result, err
	}
	s, err := r.newSite(ctx)
	if err != nil {
		return result, err
	}
	defer s.close(ctx)
	dir := filepath.Join(r.scratch, "first-day")
	defer func() { _ = os.RemoveAll(dir) }() // the rest of the run needs the room
	office := r.laptop(s, dir, "office")
	clone := r.laptop(s, dir, "clone")
	if r.Encrypted { // only a member can read it
		clone = r.laptop(s, dir, janitor)
	}
	settings.Seed = r.Seed

	steps := []step{
		{"import", office, func() error { return r.importSurvey(ctx, office, data) }},
		{"commit", office, func() error { return office.Do(ctx, "commit", "-m", "Import the survey") }},
		{"push", office, func() error { return r.firstPush(ctx, office, s.url) }},
		{"clone", clone, func() error { return clone.Clone(ctx, s.url, "") }},
	}
	if err := r.measureAll(ctx, s, settings, steps, &result); err != nil {
		return result, err
	}
	if r.isNational() {
		if err := r.makeRegions(ctx, office, clone); err != nil {
			return result, err
		}
	}
	if err := r.check(ctx, s, clone, newTrial(r.survey, nil, nil, 0), &result); err != nil {
		return result, err
	}
	if err := compareHashes(ctx, office, clone); err != nil {
		result.Wrong = append(result.Wrong, err.Error())
	}
	if !result.Correct() {
		return result, nil
	}
	return result, r.cacheFirstDay(ctx, s, clone)
}

// A step is one part of the first day.
type step struct {
	name   string
	laptop *proc.Laptop
	do     func() error
}

// measureAll takes the steps in turn, and adds their figures to result.
func (r *run) measureAll(ctx context.Context, s *site, settings link.Settings, steps []step, result *Result) error {
	_, stop := watchMachine(ctx, r.Work, 0)
	defer func() { result.Machines = []Machine{stop()} }()
	for _, step := range steps {
		r.logf("first day: %s", step.name)
		sample, err := measure(ctx, s, step.laptop, settings, step.do)
		if err != nil {
			return err
		}
		sample.Group = step.name
		result.Samples = append(result.Samples, sample)
	}
	return nil
}

func (r *run) cacheFirstDay(ctx context.Context, s *site, clone *proc.Laptop) error {
	return r.cached(string(r.cache()), func(draft string) error {
		r.logf("caching the first day in %s", r.cache())
		if err := s.download(ctx, cache(draft).bucket(), nil); err != nil {
			return err
		}
		return os.Rename(clone.Dir, cache(draft).clone())
	})
}

func (r *run) firstPush(ctx context.Context, office *proc.Laptop, url string) error {
	add := []string{"remote", "add", "origin", url}
	if r.Encrypted {
		add = append(add, "--encrypt")
	}
	if err := office.Do(ctx, add...); err != nil {
		return err
	}
	return office.Do(ctx, "push", "origin", "main")
}

func (r *run) importSurvey(ctx context.Context, office *proc.Laptop, data string) error {
	if err := office.Init(ctx); err != nil {
		return err
	}
	if err := office.Exec(ctx, r.survey.Schema()); err != nil {
		return err
	}
	if r.NamesProved {
		if err := r.proveNames(ctx, office); err != nil {
			return err
		}
	}
	for _, t := range r.survey.Tables {
		if err := office.Do(ctx, "import", t.Name, filepath.Join(data, t.Name+".csv")); err != nil {
			return err
		}
	}
	if r.isNational() {
		return r.declareRegions(ctx, office)
	}
	return nil
}

// measure times one step of a laptop behind a link of its own.
func measure(ctx context.Context, s *site, laptop *proc.Laptop, settings link.Settings, do func() error) (Sample, error) {
	wire, err := link.Listen(s.addrs, settings, nil)
	if err != nil {
		return Sample{}, err
	}
	defer wire.Close()
	laptop.Endpoint = wire.URL()
	laptop.NameAddress(ctx, wire.URL())
	defer func() { laptop.Endpoint = s.direct }()
	began := time.Now()
	if err := do(); err != nil {
		return Sample{}, err
	}
	sample := Sample{Laptop: laptop.Name, Saved: never, Done: since(began)}
	sample.addCosts(laptop, wire)
	sizes, err := filesIn(laptop.Dir)
	for _, size := range sizes {
		sample.DiskBytes += size
	}
	return sample, err
}

func compareHashes(ctx context.Context, a, b *proc.Laptop) error {
	hashA, err := a.Hash(ctx, "")
	if err != nil {
		return err
	}
	hashB, err := b.Hash(ctx, "")
	if err == nil && (hashA != hashB || hashA == "") {
		err = fmt.Errorf("%s has the hash %q, and %s has %q", a.Name, hashA, b.Name, hashB)
	}
	return err
}
