package upkeep

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// PassOnStranded gives the host to which the home is moving the work that a recovery has yet to rescue from the old one.
// A recovery of the new home then goes on as one of the old would have. Both have just been fetched from.
func PassOnStranded(ctx context.Context, old, heir *remote.Client) error {
	var records []*format.Record
	_, err := old.RetryAfterCleanup(ctx, old.Current(), func(v *remote.View) (err error) {
		records, err = unrescued(ctx, old, v)
		return err
	})
	if len(records) == 0 || err != nil {
		return err
	}
	_, err = heir.Amend(ctx, func(v *remote.View, _ history.Refs) (*format.Manifest, error) {
		own, err := heir.Records(ctx, v, 1)
		lacking := slices.DeleteFunc(slices.Clone(records), func(rec *format.Record) bool {
			return slices.ContainsFunc(own, func(other *format.Record) bool { return isCopy(rec, other) })
		})
		if len(lacking) == 0 || err != nil {
			return nil, err
		}
		return withCopies(ctx, old, heir, v.Manifest, lacking)
	})
	return err
}

// unrescued returns a host's wrecks as stranded records, unless its refs have all of their work.
func unrescued(ctx context.Context, client *remote.Client, v *remote.View) (records []*format.Record, err error) {
	log, err := readWholeLog(ctx, client, v.Manifest)
	if err != nil || !slices.ContainsFunc(log.records(), isStranded) {
		return nil, err
	}
	r := &recovery{laptop: client}
	if err := r.startAudit(); err != nil {
		return nil, err
	}
	defer r.dropAudit()
	a := r.audit
	a.rescues = true
	if err := a.readAll(ctx, client, log); err != nil {
		return nil, err
	}
	a.wrecks = slices.DeleteFunc(a.wrecks, func(w wreck) bool { return !isStranded(w.Record) })
	moves, _, err := a.rescuable(ctx, client)
	if len(moves)+len(a.lostCommits()) == 0 || err != nil {
		return nil, err
	}
	deletions := &format.Record{}
	for _, w := range a.wrecks {
		rec := w.stranded()
		rec.Packs = slices.Concat(w.Spoilt, w.Packs)
		rec.Inline = w.Inline
		a.setSpoiltAside(rec)
		rec.Spoilt = nil // they can't be copied
		records = append(records, rec)
		for _, m := range w.claims() {
			if deletion := (format.Move{Ref: m.Ref}); a.deletedAt[m.Ref] > w.Generation && !slices.Contains(deletions.Stranded, deletion) {
				deletions.Stranded = append(deletions.Stranded, deletion)
			}
		}
	}
	if isStranded(deletions) {
		records = append(records, deletions)
	}
	return records, nil
}

// isStranded reports whether a recovery has set some of a record aside.
func isStranded(rec *format.Record) bool { return len(rec.Stranded)+len(rec.Spoilt) > 0 }

// isCopy reports whether two stranded records have the same work, under whatever names.
func isCopy(a, b *format.Record) bool {
	sameBytes := func(x, y format.File) bool { return x.Sum == y.Sum }
	return slices.Equal(a.Stranded, b.Stranded) && bytes.Equal(a.Inline, b.Inline) && slices.EqualFunc(a.Packs, b.Packs, sameBytes)
}
