package ship

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Whoever next syncs with home takes a crew's rows along, and may have left the carrier in camp. So whatever takes rows
// from a carrier downloads the files that were sent there and that home lacks, and owes them as its own. A laptop
// that knows home to have a shipment's files leaves a receipt, so that nobody carries them again unless home loses them.

// Carry is for a laptop that has caught up with a carrier. before is what it had noted until then. It counts the files that it took on.
func Carry(ctx context.Context, client *remote.Client, before *repo.Metadata) (Tally, error) {
	return carry(ctx, client, before, func(receipts []format.Shipment) error { return leaveReceipts(ctx, client, receipts) })
}

// TakeAlong is Carry for a command that only reads the carrier.
func TakeAlong(ctx context.Context, client *remote.Client, before *repo.Metadata) (Tally, error) {
	return carry(ctx, client, before, func([]format.Shipment) error { return nil })
}

func carry(ctx context.Context, client *remote.Client, before *repo.Metadata, leave func(receipts []format.Shipment) error) (taken Tally, err error) {
	r := client.Repo
	n, err := r.Metadata()
	if err != nil || n.Remotes[client.Name].Shipments.IsZero() {
		return taken, err
	}
	unlock, err := r.LockFiles(ctx)
	if err != nil {
		return taken, err
	}
	defer unlock()
	lost, err := lostBy(r, n, n.LatestHome())
	if err != nil {
		return taken, err
	}
	isLost := func(key format.FileKey) bool { return lost[key] }
	// A former home's shipments are not marked for carrying. Only a laptop that knows the new one can tell which it lacks.
	takesUnmarked := len(n.RemotesThatAre(repo.Home)) > 0 && !client.IsCopyOfHome()
	older, err := olderThanHome(r, before, client.Name)
	if err != nil {
		return taken, err
	}
	isDue := map[format.FileName]bool{}
	waiting := distinct(ledgerOf(r, n, client.Name), func(s format.Shipment, delivered bool) bool {
		isDue[s.List.FileName] = (s.Kind == format.ForHome || takesUnmarked) && !delivered || slices.ContainsFunc(s.Keys, isLost)
		return isDue[s.List.FileName] || older[s.List.FileName]
	})
	task := progress.Start(ctx, "fetching the crew's files", progress.Bytes, 0)
	defer task.End()
	var receipts []format.Shipment
	var damage error
	took := func(f value.File) {
		taken.Add(f)
		task.Add(f.Size)
	}
	err = eachWithLacking(waiting, atHome(r, n), func(s format.Shipment, lacking map[format.FileKey]bool) error {
		if len(lacking) == 0 {
			if isDue[s.List.FileName] {
				receipts = append(receipts, s.Receipt())
			}
			return nil
		}
		err := takeOn(ctx, client, s, lacking, took)
		if chunk.IsDamage(err) {
			damage, err = cmp.Or(damage, err), nil
		}
		return err
	})
	if err == nil {
		err = cmp.Or(carryPutBack(ctx, client, n, took), leave(receipts))
	}
	return taken, cmp.Or(err, settle(ctx, r), damage)
}

// carryPutBack tries the files that the home lacks, and that a carrier's log calls lost. The files' lock must be held.
func carryPutBack(ctx context.Context, client *remote.Client, n *repo.Metadata, took func(value.File)) error {
	r := client.Repo
	return eachWithLacking(maybePutBack(entriesOf(r, n, client.Name)), atHome(r, n), func(s format.Shipment, lacking map[format.FileKey]bool) error {
		return unlessDamage(takeOn(ctx, client, s, lacking, took))
	})
}

// AnyLeftOn reports whether a carrier was sent a file that the home is not known to have, and that this laptop doesn't owe it.
func AnyLeftOn(r *repo.Repo, n *repo.Metadata, carrier string) (left bool, err error) {
	if n.Remotes[carrier].Role != repo.Carrier {
		return false, nil
	}
	older, err := olderThanHome(r, n, carrier)
	if err != nil {
		return false, err
	}
	waiting := distinct(ledgerOf(r, n, carrier), func(s format.Shipment, delivered bool) bool {
		return s.Kind == format.ForHome && !delivered || older[s.List.FileName]
	})
	err = eachWithLacking(waiting, atHome(r, n), func(_ format.Shipment, lacking map[format.FileKey]bool) error {
		for key := range lacking {
			if owed, err := r.Owes(n, key[:]); err != nil {
				return err
			} else if !owed {
				left = true
			}
		}
		return nil
	})
	return left, err
}

// olderThanHome returns a carrier's shipments if the laptop has synced with the home since it saw them. What that lacks of
// those it has lost, whatever a receipt or a copy of its files says.
func olderThanHome(r *repo.Repo, n *repo.Metadata, carrier string) (map[format.FileName]bool, error) {
	stored := n.Remotes[carrier]
	if stored.Delivered.IsZero() || stored.Delivered != stored.Branches || len(n.RemotesThatAre(repo.Home)) == 0 {
		return nil, nil
	}
	older := map[format.FileName]bool{}
	for s, err := range distinct(ledgerOf(r, n, carrier), anyShipment) {
		if err != nil {
			return nil, err
		}
		older[s.List.FileName] = true
	}
	return older, nil
}

// eachWithLacking passes each of some shipments to use, with those of its keys that another ledger lacks.
func eachWithLacking(shipments, other remote.Ledger, use func(format.Shipment, map[format.FileKey]bool) error) error {
	var batch []format.Shipment
	var keys []format.FileKey
	flush := func() error {
		found, err := locate(other, keys)
		for i := 0; i < len(batch) && err == nil; i++ {
			lacking := map[format.FileKey]bool{}
			for _, key := range batch[i].Keys {
				if len(found[key]) == 0 {
					lacking[key] = true
				}
			}
			err = use(batch[i], lacking)
		}
		batch, keys = nil, nil
		return err
	}
	for s, err := range shipments {
		batch, keys = append(batch, s), append(keys, s.Keys...)
		if err == nil && len(keys) >= batchSize {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return flush()
}

// takeOn holds and owes the wanted files of a shipment, as far as it can get them. The files' lock must be held.
func takeOn(ctx context.Context, client *remote.Client, s format.Shipment, wanted map[format.FileKey]bool, took func(value.File)) error {
	r := client.Repo
	n, err := r.Metadata()
	if err != nil {
		return err
	}
	for key := range wanted {
		if owed, err := r.Carries(n, key[:]); err != nil {
			return err
		} else if owed {
			delete(wanted, key)
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	files, err := readList(ctx, client.Bucket, s)
	if err != nil {
		return err
	}
	debts, err := holdAll(ctx, client, r.Files, s, slices.DeleteFunc(placeAll(files), func(f placed) bool { return !wanted[format.KeyOf(f.File)] }), took)
	return errors.Join(err, r.Owe(context.WithoutCancel(ctx), debts))
}

// holdAll returns the debts for those of a shipment's files that it could get. A damaged one stops no other.
func holdAll(ctx context.Context, client *remote.Client, store *filestore.Store, s format.Shipment, files []placed, took func(value.File),
) (debts []repo.Debt, damage error) {
	for _, f := range files {
		had, err := store.Hold(f.File)
		if err == nil {
			err = receiveIn(ctx, client, store, s, f, filestore.Held)
		}
		switch {
		case errors.Is(err, filestore.ErrErased):
			continue
		case chunk.IsDamage(err):
			damage = cmp.Or(damage, err)
			continue
		case err != nil:
			return debts, err
		case !had:
			took(f.File)
		}
		debts = append(debts, repo.Debt{File: f.File})
	}
	return debts, damage
}

func leaveReceipts(ctx context.Context, client *remote.Client, receipts []format.Shipment) error {
	if len(receipts) == 0 {
		return nil
	}
	_, err := client.Amend(ctx, func(v *remote.View, _ history.Refs) (*format.Manifest, error) {
		return client.Successor(ctx, v, &format.Record{Shipments: receipts})
	})
	if errors.Is(err, remote.ErrClosed) { // it takes none, and everybody who reads it finds these files at home too
		return nil
	}
	return err
}

// Copy sends to one host the files that another has and it lacks, as after the survey has moved home. It goes through
// the laptop a shipment at a time, and goes on where an earlier call was cut. The laptop must have caught up with the host that it sends to.
func Copy(ctx context.Context, from, to *remote.Client) (copied Tally, err error) {
	if err := from.Fetch(ctx); err != nil {
		return copied, err
	}
	damage, err := eachTakenOn(ctx, from, to, func(map[format.FileKey]bool) error {
		sent, err := Send(ctx, to, chunk.Hash{}, nil)
		copied.Files += sent.Saved.Files
		copied.Bytes += sent.Saved.Bytes
		return err
	})
	return copied, cmp.Or(err, damage)
}

// CopyAhead is Copy from a home, which must have been fetched, to the host that is about to take its place. Send would
// give that nothing, since the home has it all. It leaves damaged files to Copy.
func CopyAhead(ctx context.Context, from, to *remote.Client) error {
	_, err := eachTakenOn(ctx, from, to, func(lacking map[format.FileKey]bool) error {
		_, err := repair(ctx, to, nil, maps.Clone(lacking))
		return err
	})
	return err
}

// eachTakenOn has the laptop take on the files that one host has and another lacks, and calls send after each shipment.
func eachTakenOn(ctx context.Context, from, to *remote.Client, send func(lacking map[format.FileKey]bool) error) (damage, err error) {
	r := from.Repo
	n, err := r.Metadata()
	if err != nil {
		return nil, err
	}
	takeOnAndSend := func(s format.Shipment, lacking map[format.FileKey]bool) error {
		if len(lacking) == 0 {
			return nil
		}
		err := lockAndTakeOn(ctx, from, s, lacking)
		if chunk.IsDamage(err) {
			damage, err = cmp.Or(damage, err), nil
		}
		if err != nil {
			return err
		}
		return send(lacking)
	}
	if err := eachWithLacking(maybePutBack(entriesOf(r, n, from.Name)), ledgerOf(r, n, to.Name), takeOnAndSend); err != nil {
		return nil, err
	}
	damage = nil // those were known to be lost
	err = eachWithLacking(distinct(ledgerOf(r, n, from.Name), anyShipment), ledgerOf(r, n, to.Name), takeOnAndSend)
	return damage, err
}

func lockAndTakeOn(ctx context.Context, client *remote.Client, s format.Shipment, wanted map[format.FileKey]bool) error {
	unlock, err := client.Repo.LockFiles(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	return takeOn(ctx, client, s, wanted, func(value.File) {})
}

func unlessDamage(err error) error {
	if chunk.IsDamage(err) {
		return nil
	}
	return err
}
