package watch

import (
	"context"

	"tabletrail/internal/remote"
)

// A Lookout tells a machine that lands for others when they are at work.
type Lookout struct {
	// answered is the last generation for which it has called for a sync. So an entry that no sync can merge causes just one.
	answered uint64
}

// SeesWork reads the manifest, and reports whether the host has anything new to fetch or to merge. It also says so if
// the host can't be read, which leaves the failure to the sync.
func (l *Lookout) SeesWork(ctx context.Context, host *remote.Client) bool {
	v, err := host.ReadManifest(ctx)
	if err != nil {
		return true
	}
	isSettled := v.Generation == host.Mirror.Fetched.Generation && len(host.Mirror.Queue) == 0
	if isSettled || v.Generation == l.answered {
		return false
	}
	l.answered = v.Generation
	return true
}
