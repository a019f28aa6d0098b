package upkeep

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// When the manifest or an index file is damaged, the log is gone but the work mostly isn't. What is left of the log
// still says what was saved where. A pack that it doesn't name was either saved in a lost record or abandoned, and
// nothing tells which, so its commits wait until a curator names them.

// scavenge reads some of a host's files without their log, and makes wrecks of what they hold. manifest has the bytes of
// that log's, if any are left. m is empty unless those are sound.
func (a *audit) scavenge(ctx context.Context, files []bucket.File, manifest []byte, m *format.Manifest) error {
	indexes, packs, err := a.sortByKind(ctx, files)
	if err != nil {
		return err
	}
	left, err := a.readRemains(ctx, indexes, manifest, m)
	if err != nil {
		return err
	}
	if err := a.scavengeRecords(ctx, left.records); err != nil {
		return err
	}
	if err := a.scavengeEntries(ctx, slices.Concat(queueOf(left.records), m.Unread)); err != nil {
		return err
	}
	if err := a.scavengeFiles(ctx, packs); err != nil {
		return err
	}
	for _, pack := range left.loose {
		a.linked = nil
		if err := a.addWreck(&format.Record{Inline: pack, Stranded: []format.Move{looseMark}}, pack); err != nil {
			return err
		}
	}
	return nil
}

// sortByKind returns the index files and the packs among some files, oldest first.
func (a *audit) sortByKind(ctx context.Context, files []bucket.File) (indexes, packs []bucket.File, err error) {
	slices.SortStableFunc(files, func(x, y bucket.File) int { return x.Modified.Compare(y.Modified) })
	starts := make([][]byte, len(files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(remote.MostRequests)
	for i, f := range files {
		group.Go(func() error {
			start, err := a.client.Link.Get(ctx, f.Name, int64(len(format.IndexMagic)))
			starts[i] = start
			return unlessDamage(err)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	for i, f := range files {
		if bytes.Equal(starts[i], []byte(format.IndexMagic)) {
			indexes = append(indexes, f)
		} else {
			packs = append(packs, f)
		}
	}
	return indexes, packs, nil
}

// remains are what is left of a log.
type remains struct {
	// records were saved, and are in order. loose are the inline packs of any others.
	records []*format.Record
	loose   [][]byte
}

// readRemains reads the index files and the manifest's own records. Where cleanup has rewritten a record, the later
// file counts.
//
// An index file's name and checksum are in the manifest or in another index file. If only its name is found there, it
// is damaged. If neither is, or the file that lists it was uploaded with it, its swap may have been lost. That matters for
// a large one: see Client.keepSmall.
func (a *audit) readRemains(ctx context.Context, indexes []bucket.File, manifest []byte, m *format.Manifest) (left remains, err error) {
	files := make([][]byte, len(indexes))
	lists := [][]byte{manifest}
	for i, f := range indexes {
		data, err := a.client.Link.Get(ctx, f.Name, min(f.Size, format.MaxIndex))
		if err := unlessDamage(err); err != nil {
			return left, err
		}
		files[i] = data
		if len(format.RecordsInside(data)) == 0 {
			lists = append(lists, data)
		}
	}
	isListed := func(text []byte) bool {
		return slices.ContainsFunc(lists, func(list []byte) bool { return bytes.Contains(list, text) })
	}
	doubted := lastUnderStrayLists(indexes, files, manifest)
	byID := map[format.ID]*format.Record{}
	for i, data := range files {
		name, _ := format.ParseFileName(indexes[i].Name)
		sum := format.Checksum(data)
		records := format.RecordsInside(data)
		switch {
		case isListed(sum[:]) && !doubted[i]:
		case isListed(name.ID[:]) && !doubted[i] || len(records) == 0:
			records = nil
			left.loose = append(left.loose, format.PacksInside(data)...)
		case len(data) > format.LongTail:
			left.loose = append(left.loose, records[len(records)-1].Inline)
			records = records[:len(records)-1]
		}
		for _, rec := range records {
			byID[rec.ID] = rec
		}
	}
	for _, rec := range m.Tail {
		byID[rec.ID] = rec
	}
	if m.Generation == 0 {
		left.loose = append(left.loose, format.PacksInside(manifest)...)
	}
	left.records = slices.SortedFunc(maps.Values(byID), func(x, y *format.Record) int {
		return cmp.Or(cmp.Compare(x.Generation, y.Generation), bytes.Compare(x.ID[:], y.ID[:]))
	})
	return left, nil
}

// lastUnderStrayLists returns the positions of the index files that come last in a list to which the manifest doesn't lead.
// Such a list was uploaded with that file, before any swap.
func lastUnderStrayLists(indexes []bucket.File, files [][]byte, manifest []byte) map[int]bool {
	strays := map[int]bool{}
	lastGenerations := make([]uint64, len(files))
	sums := make([][]byte, len(files))
	for i, data := range files {
		if records := format.RecordsInside(data); len(records) > 0 {
			sum := format.Checksum(data)
			sums[i] = sum[:]
			lastGenerations[i] = records[len(records)-1].Generation
		} else {
			strays[i] = true
		}
	}
	for reached := [][]byte{manifest}; len(reached) > 0; reached = reached[1:] {
		for i := range strays {
			if name, _ := format.ParseFileName(indexes[i].Name); bytes.Contains(reached[0], name.ID[:]) {
				delete(strays, i)
				reached = append(reached, files[i])
			}
		}
	}
	doubted := map[int]bool{}
	for list := range strays {
		var listed []int
		for i, sum := range sums {
			if sum != nil && bytes.Contains(files[list], sum) {
				listed = append(listed, i)
			}
		}
		if len(listed) > 0 {
			doubted[slices.MaxFunc(listed, func(x, y int) int { return cmp.Compare(lastGenerations[x], lastGenerations[y]) })] = true
		}
	}
	return doubted
}

func (a *audit) scavengeRecords(ctx context.Context, records []*format.Record) error {
	next, stop := a.client.DownloadAll(ctx, format.PacksOf(records))
	defer stop()
	for _, rec := range records {
		a.linked = nil
		for _, f := range rec.Packs {
			err := a.readPack(next)
			a.spoilt[f.Sum] = err != nil
			if err := unlessDamage(err); err != nil {
				return err
			}
		}
		if err := a.addWreck(rec, rec.Inline); err != nil {
			return err
		}
	}
	return nil
}

// scavengeEntries makes a wreck of each entry that was saved and is not known to have been merged.
func (a *audit) scavengeEntries(ctx context.Context, queue format.Queue) error {
	for _, e := range queue {
		packs, err := a.client.PacksOf(ctx, e)
		var linked [][]byte
		if err == nil {
			linked, err = a.downloadEntry(ctx, e)
		}
		if err := unlessDamage(err); err != nil {
			return err
		}
		if asked, ok := askedBy(linked); ok {
			claim := &format.Record{Generation: e.Generation, Packs: packs, Stranded: []format.Move{asked, unjudgedMark}}
			a.wrecks = append(a.wrecks, wreck{claim, linked})
		}
	}
	return nil
}

// scavengeFiles makes a wreck of each of some packs that no wreck has yet.
func (a *audit) scavengeFiles(ctx context.Context, packs []bucket.File) error {
	named := map[string]bool{}
	for _, w := range a.wrecks {
		for _, f := range w.Packs {
			named[f.String()] = true
		}
	}
	for _, f := range packs {
		name, ok := format.ParseFileName(f.Name)
		if named[f.Name] || !ok {
			continue
		}
		data, err := a.client.Link.Get(ctx, f.Name, f.Size)
		if err == nil {
			a.linked = nil
			file := format.File{FileName: name, Size: int64(len(data)), Sum: format.Checksum(data)}
			err = a.addWreck(&format.Record{Packs: []format.File{file}, Stranded: []format.Move{looseMark}}, data)
		}
		if err := unlessDamage(err); err != nil {
			return err
		}
	}
	return nil
}

// unsettled returns the wrecks as stranded records. A new log keeps them, so that cleanup leaves them, and a later
// recovery can rescue what this one can't, or what its laptop never puts back.
//
// The packs of which that laptop has everything are not copied. They go in Spoilt, which may name a file that is gone.
func (a *audit) unsettled(laptop *remote.Client) (records []*format.Record) {
	lacks := func(c *history.Commit) bool { return !laptop.Repo.Store.Has(c.Hash) }
	lacksAny := slices.ContainsFunc(a.wrecks, func(w wreck) bool { return slices.ContainsFunc(w.commits(a.client.Repo.Env.TempDir), lacks) })
	for _, w := range a.wrecks {
		if len(w.moves())+len(w.Packs)+len(w.Spoilt)+len(w.Inline) == 0 {
			continue
		}
		rec := w.stranded()
		rec.Inline = w.Inline
		rec.Spoilt = w.Spoilt
		commits := w.commits(a.client.Repo.Env.TempDir)
		if slices.ContainsFunc(commits, lacks) || lacksAny && len(commits) == 0 { // a large sync's first packs have no commit
			rec.Packs = w.Packs
			a.setSpoiltAside(rec)
		} else {
			rec.Spoilt = slices.Concat(w.Packs, w.Spoilt)
		}
		records = append(records, rec)
	}
	return records
}

// withCopies adds stranded records of one host's to a log of the same or another. Their packs get new names, since a
// cleanup may be deleting the old.
func withCopies(ctx context.Context, from, to *remote.Client, next *format.Manifest, records []*format.Record) (_ *format.Manifest, err error) {
	for _, original := range records {
		rec := *original
		rec.Packs = slices.Clone(rec.Packs)
		for i, f := range rec.Packs {
			rec.Packs[i], err = to.CopyFile(ctx, from, f, next.Epoch)
			if errors.Is(err, bucket.ErrNotFound) {
				return nil, errTryAgain
			}
			if err != nil {
				return nil, err
			}
		}
		if next, err = to.WithRecord(ctx, next, &rec); err != nil {
			return nil, err
		}
	}
	return next, nil
}

// addWreck reads a record's last pack, and keeps the record with all that its packs held. It keeps no loose pack that
// is damaged.
func (a *audit) addWreck(rec *format.Record, pack []byte) error {
	linked, err := a.client.PutLeaves(pack, "a pack")
	if err == nil {
		err = a.putLinked(linked)
	}
	if w := (wreck{rec, a.linked}); err == nil || !w.has(looseMark) {
		a.wrecks = append(a.wrecks, w)
	}
	return unlessDamage(err)
}

// unlessDamage returns err, or nil if it only means that a file is spoilt or missing.
func unlessDamage(err error) error {
	if chunk.IsDamage(err) || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, chunk.ErrNewerFormat) {
		return nil
	}
	return err
}
