package tabletrail

import (
	"context"
	"time"

	"tabletrail/internal/remote"
	"tabletrail/internal/remote/upkeep"
)

// Freed is what a cleanup of this copy removed.
type Freed struct {
	Chunks int   `json:"chunks"`
	Bytes  int64 `json:"freed_bytes"`
}

// Clean removes from this copy what nothing refers to. Readers and writers may go on meanwhile. Close does this by
// itself once there is much garbage.
func (db *DB) Clean(ctx context.Context) (Freed, error) {
	freed, err := db.repo.Collect(ctx)
	if err != nil {
		return Freed{}, err
	}
	return Freed{Chunks: freed.Chunks, Bytes: max(freed.Bytes, 0)}, nil
}

// DefaultGrace is a Grace that spares any upload which is likely to be going on.
const DefaultGrace = upkeep.DefaultGrace

// CleanOptions tune CleanRemote.
type CleanOptions struct {
	// Grace spares the files that are younger, so that slow uploads need not be sent again. Any value is safe.
	Grace time.Duration
	// DryRun only reports.
	DryRun bool
	// Snapshot writes a snapshot for new clones, even if one on a field link would gain nothing.
	Snapshot bool
}

// A FileCount counts some of a host's files.
type FileCount struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
}

// Cleaned is what CleanRemote did, or would do.
type Cleaned struct {
	// Removed are the files that were deleted, and Written those that took the place of some.
	Removed FileCount `json:"removed"`
	Written FileCount `json:"written"`
	// Joined counts the small files that were joined into larger ones.
	Joined int `json:"joined"`
	// Snapshot is set if a snapshot for new clones was written.
	Snapshot bool `json:"snapshot"`
	// Tickets counts the expired requests that were deleted.
	Tickets int `json:"tickets"`
	// Spared are the files that nothing names, but that a later cleanup must take.
	Spared FileCount `json:"spared"`
}

// CleanRemote removes from a host what abandoned syncs left, joins small files, and may write a snapshot. It is safe
// beside any other call from any copy, and may be cut short anywhere.
func (db *DB) CleanRemote(ctx context.Context, name string, o CleanOptions) (Cleaned, error) {
	var done upkeep.Cleaned
	err := db.laptop.OnRemote(ctx, name, func(client *remote.Client) (err error) {
		done, err = upkeep.Clean(ctx, client, upkeep.CleanOptions(o))
		return err
	})
	if err != nil {
		return Cleaned{}, err
	}
	return Cleaned{
		Removed: FileCount(done.Removed), Written: FileCount(done.Written), Spared: FileCount(done.Spared),
		Joined: done.Joined, Snapshot: done.Snapshot, Tickets: done.Tickets,
	}, nil
}
