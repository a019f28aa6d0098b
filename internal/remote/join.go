package remote

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/progress"
)

const (
	// Files below smallPack are joined into files of about joinTarget, when there are at least leastJoined.
	smallPack   = 1 << 20
	joinTarget  = 4 << 20
	leastJoined = 4
)

// worthJoining returns the end of a list of small files that is worth joining, or nothing. It leaves out each file
// that is larger than all after it together. So a byte is copied again only into a file twice as large.
func worthJoining[T any](files []T, size func(T) int64) []T {
	var rest int64
	for _, f := range files {
		rest += size(f)
	}
	for ; len(files) >= leastJoined; files = files[1:] {
		if rest -= size(files[0]); size(files[0]) <= rest {
			return files
		}
	}
	return nil
}

// join uploads, for w, the files that join small packs and small index files, unless there are too few. It
// takes only records in index files that are older than the grace: laptops may be reading the rest right now.
func (c *cleaner) join(ctx context.Context, log *wholeLog, w *rewrite) error {
	old := len(log.leaves)
	for old > 0 && !c.older(log.leaves[old-1].fileName, c.o.Grace) {
		old--
	}
	small := old
	for small > 0 && log.leaves[small-1].size < leafTarget {
		small--
	}
	for _, l := range worthJoining(log.leaves[small:old], func(l leaf) int64 { return l.size }) {
		w.retired[l.fileName] = true
	}
	groups := c.groupPacks(log.leaves[:old], w)
	if w.joined = len(w.retired); w.joined == 0 {
		return nil
	}
	leaves := slices.Clone(log.leaves)
	for i, l := range leaves {
		if w.retired[l.fileName] || slices.ContainsFunc(packsOf(l.records), func(f file) bool { return w.retired[f.fileName] }) {
			w.retired[l.fileName], leaves[i] = true, leafOf(l.records)
		}
	}
	if c.o.DryRun {
		return nil
	}
	moved, err := c.joinPacks(ctx, w, groups)
	if err != nil {
		return err
	}
	for i, l := range leaves {
		if l.size == 0 {
			leaves[i].records = relocate(l.records, moved)
		}
	}
	return c.writeLeaves(ctx, w, leaves)
}

func packsOf(records []*record) (packs []file) {
	for _, rec := range records {
		packs = append(packs, rec.packs...)
	}
	return packs
}

// relocate returns copies of the records in which packs are where they have been moved to.
func relocate(records []*record, moved map[file]file) []*record {
	records = slices.Clone(records)
	for i, rec := range records {
		changed := *rec
		changed.packs, records[i] = slices.Clone(rec.packs), &changed
		for n, f := range rec.packs {
			if to, ok := moved[f]; ok {
				changed.packs[n] = to
			}
		}
	}
	return records
}

// groupPacks chooses the packs of each joined file, in the order of the log, and notes in w what that changes.
func (c *cleaner) groupPacks(leaves []leaf, w *rewrite) (groups [][]file) {
	var names []fileName
	packs := map[fileName][]file{}
	for _, l := range leaves {
		for _, f := range packsOf(l.records) {
			if listed, ok := c.listed[f.fileName]; !ok || listed.Size >= smallPack {
				continue
			}
			if packs[f.fileName] == nil {
				names = append(names, f.fileName)
			}
			packs[f.fileName] = append(packs[f.fileName], f)
		}
	}
	size := int64(joinTarget)
	for _, name := range worthJoining(names, func(name fileName) int64 { return c.listed[name].Size }) {
		if w.retired[name] = true; size >= joinTarget {
			groups, size = append(groups, nil), 0
			w.written.Files++
		}
		for _, f := range packs[name] {
			groups[len(groups)-1], size, w.written.Bytes = append(groups[len(groups)-1], f), size+f.size, w.written.Bytes+f.size
		}
	}
	return groups
}

// joinPacks uploads each group's packs as one file, and returns where each pack now is.
func (h *Host) joinPacks(ctx context.Context, w *rewrite, groups [][]file) (map[file]file, error) {
	task := progress.Start(ctx, "joining small packs", progress.Bytes, w.written.Bytes)
	defer task.End()
	moved := map[file]file{}
	for _, packs := range groups {
		name, size := fileName{w.epoch, h.newID()}, int64(0)
		for _, f := range packs {
			moved[f], size = file{name, size, f.size, f.sum}, size+f.size
		}
		joined := make([]byte, size)
		group, reading := errgroup.WithContext(ctx)
		group.SetLimit(mostRequests)
		for rest := joined; len(packs) > 0; {
			run, into := neighbours(packs), rest
			packs, rest = packs[len(run):], rest[run[len(run)-1].offset+run[len(run)-1].size-run[0].offset:]
			group.Go(func() error {
				parts, err := h.download(reading, run)
				task.Add(int64(copy(into, slices.Concat(parts...))))
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		if err := h.bucket.Put(ctx, name.String(), joined); err != nil {
			return nil, err
		}
	}
	return moved, nil
}
