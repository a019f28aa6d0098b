package sim

import (
	"context"

	"tabletrail/internal/remote/land/merging"
	"tabletrail/internal/repo"
)

// understudy returns what stands for a sync's second process. It opens the database anew, so it shares only the disk.
// It ends with the sync, and never dies of a merge.
func (p *process) understudy() merging.Understudy {
	if !p.world.Rehearsing {
		return nil
	}
	return func(ctx context.Context, rehearsal merging.Rehearsal, tell func(merging.Made)) (died bool) {
		r, err := openDatabase(repo.Open, "/", repo.Options{FS: p.fs, Random: p, Signer: p.laptop.signer()})
		if err != nil { // the sync then merges the work itself
			return false
		}
		defer r.Close()
		if _, err := r.View(); err != nil {
			return false
		}
		rehearsal.Perform(ctx, r, func(made merging.Made) {
			p.compute(ctx, "decided %d requests in a rehearsal", []any{len(made.Record.Verdicts)})
			tell(made)
		})
		return false
	}
}
