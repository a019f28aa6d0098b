package fleet

import (
	"context"
	"strings"

	"tabletrail/internal/lab/proc"
)

// found puts a copy of the first day on a host, and makes that the survey's home, which a copy is not by itself.
func (r *run) found(ctx context.Context, s *site, first cache) error {
	if err := s.upload(ctx, first.bucket()); err != nil {
		return err
	}
	if err := r.founder(s).Clone(ctx, s.url, first.clone()); err != nil {
		return err
	}
	// Cached syncs go on from the first day, and so nothing may come between. The home is then named after them.
	r.earlierCached = !r.Stale && exists(first.earlier(r.Shape.Earlier))
	if r.earlierCached {
		return nil
	}
	return r.nameHome(ctx, s)
}

// founder is the laptop that names the home.
func (r *run) founder(s *site) *proc.Laptop { return r.laptop(s, r.scratch, "founder") }

// nameHome must follow each upload of a manifest, which has the home of the run that cached it.
func (r *run) nameHome(ctx context.Context, s *site) error {
	return askForHome(ctx, r.founder(s), "--force")
}

// learnHome gives a laptop what it would have from a clone that was made after the home was named.
func learnHome(ctx context.Context, l *proc.Laptop, s *site) error {
	defer func(endpoint string) { l.Endpoint = endpoint }(l.Endpoint)
	l.Endpoint = s.direct
	return askForHome(ctx, l)
}

func askForHome(ctx context.Context, l *proc.Laptop, flags ...string) error {
	help, err := l.Must(ctx, proc.Command{Args: []string{"remote", "--help"}})
	if err != nil || !strings.Contains(help, "home") { // an older program knows no home
		return err
	}
	return l.Do(ctx, append([]string{"remote", "home", "origin"}, flags...)...)
}
