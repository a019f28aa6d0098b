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
	help, err := r.founder(s).Must(ctx, proc.Command{Args: []string{"remote", "--help"}})
	if err != nil || !strings.Contains(help, "home") { // an older program knows no home
		return err
	}
	return r.founder(s).Do(ctx, "remote", "home", "origin", "--force")
}
