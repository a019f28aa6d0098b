package upkeep

import (
	"context"
	"slices"

	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// A recovery may start a new log while a backup is still being copied back. So that log lists the old files which have
// been searched for work. Cleanup spares any other old file, a latecomer, until the next recovery has searched it too.

// mostInInventory bounds the files that one record lists.
const mostInInventory = 20_000

// latecomersAmong returns those of the host's files that are from a lost log, and have not been searched.
func (log *wholeLog) latecomersAmong(files []bucket.File) []bucket.File {
	searched := map[format.Searched]bool{}
	for _, rec := range log.records() {
		for _, f := range rec.Inventory.Files {
			searched[f] = true
		}
	}
	below := log.firstOwnEpoch()
	return slices.DeleteFunc(slices.Clone(files), func(listed bucket.File) bool {
		f, ok := format.SearchedOf(listed)
		name, _ := format.ParseFileName(listed.Name)
		return !ok || f.Epoch >= below || searched[f] || log.names[name]
	})
}

// firstOwnEpoch returns the epoch in which the log was started in the place of a lost one, or 0.
func (log *wholeLog) firstOwnEpoch() (epoch uint64) {
	for _, rec := range log.records() {
		epoch = max(epoch, rec.Inventory.Below)
	}
	return epoch
}

// searchLatecomers rescues the work in any that a sound host has, and then returns errTryAgain.
func (r *recovery) searchLatecomers(ctx context.Context, stranger *remote.Client, v *remote.View) error {
	log, err := readWholeLog(ctx, stranger, v.Manifest)
	if err != nil || log.firstOwnEpoch() == 0 {
		return err
	}
	listing, err := stranger.Link.List(ctx, format.FilesFolder)
	late := log.latecomersAmong(listing.Files)
	if len(late) == 0 || err != nil {
		return err
	}
	if err := r.laptop.Fetch(ctx); err != nil {
		return err
	}
	if err := r.searchFiles(ctx, late, nil, &format.Manifest{}); err != nil {
		return err
	}
	_, err = r.laptop.Amend(ctx, func(v *remote.View, _ history.Refs) (*format.Manifest, error) {
		return r.keepSearch(ctx, r.laptop, v.Manifest, log.firstOwnEpoch())
	})
	if err != nil {
		return err
	}
	return errTryAgain
}

// keepSearch adds to a log what the last search left unsettled, and the list of its files, which are below an epoch.
func (r *recovery) keepSearch(ctx context.Context, client *remote.Client, m *format.Manifest, below uint64) (*format.Manifest, error) {
	m, err := withCopies(ctx, client, client, m, r.unsettled)
	var files []format.Searched
	for _, listed := range r.searched {
		if f, ok := format.SearchedOf(listed); ok {
			files = append(files, f)
		}
	}
	for first := true; (first || len(files) > 0) && err == nil; first = false {
		some := files[:min(len(files), mostInInventory)]
		files = files[len(some):]
		m, err = client.WithRecord(ctx, m, &format.Record{Inventory: format.Inventory{Below: below, Files: some}})
	}
	return m, err
}
