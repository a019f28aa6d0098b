package ship

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Forward is Copy between the hosts of two databases, such as a region and its whole survey. It sends those of one's files
// that are wanted, and that the other lacks. Both must have been fetched. A damaged file stops no other.
func Forward(ctx context.Context, from, to *remote.Client, wanted func(format.FileKey) bool) (sent Tally, err error) {
	source, errSource := from.Repo.Metadata()
	target, err := to.Repo.Metadata()
	if err := errors.Join(errSource, err); err != nil {
		return sent, err
	}
	var damage error
	shipments := distinct(ledgerOf(from.Repo, source, from.Name), anyShipment)
	err = eachWithLacking(shipments, soundOn(to.Repo, target, to.Name), func(s format.Shipment, lacking map[format.FileKey]bool) error {
		maps.DeleteFunc(lacking, func(key format.FileKey, _ bool) bool { return !wanted(key) })
		if len(lacking) == 0 {
			return nil
		}
		err := takeOver(ctx, from, to.Repo, s, lacking)
		if chunk.IsDamage(err) {
			damage, err = cmp.Or(damage, err), nil
		}
		if err != nil {
			return err
		}
		done, err := Send(ctx, to, chunk.Hash{}, nil)
		sent.Files += done.Saved.Files
		sent.Bytes += done.Saved.Bytes
		return err
	})
	return sent, cmp.Or(err, damage)
}

// takeOver has another database than the client's hold and owe the wanted files of a shipment, as far as it can get them.
func takeOver(ctx context.Context, from *remote.Client, into *repo.Repo, s format.Shipment, wanted map[format.FileKey]bool) error {
	unlock, err := into.LockFiles(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	listed, err := readList(ctx, from.Bucket, s)
	if err != nil {
		return err
	}
	files := slices.DeleteFunc(placeAll(listed), func(f placed) bool { return !wanted[format.KeyOf(f.File)] })
	debts, err := holdAll(ctx, from, into.Files, s, files, func(value.File) {})
	return errors.Join(err, into.Owe(context.WithoutCancel(ctx), debts))
}

// Lacking returns those of some keys whose files a remote is not known to have.
func Lacking(r *repo.Repo, n *repo.Metadata, name string, keys []format.FileKey) ([]format.FileKey, error) {
	found, err := locate(soundOn(r, n, name), keys)
	return slices.DeleteFunc(keys, func(key format.FileKey) bool { return len(found[key]) > 0 }), err
}

// DropAll empties the cache of a database that nobody reads files from.
func DropAll(r *repo.Repo) error {
	_, err := Drop(r, r.Files.All(filestore.Cached))
	return err
}
