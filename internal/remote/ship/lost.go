package ship

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A home that was emptied or restored may lack files that it had saved, and only laptops remember which. So the first
// that knows of such a loss writes it in the log. From then on nobody takes those files for unsent, and each laptop that
// has one sends it again.

// ErrLost means that the survey's home had a file, and has lost it.
var ErrLost = errors.New("a laptop that still has it sends it again with its next sync")

func lostError(f value.File, host string) error {
	return fmt.Errorf("%s was saved, but %s has lost it: %w", f, host, ErrLost)
}

// IsOnNoHost reports whether an error says that no host has a file.
func IsOnNoHost(err error) bool { return errors.Is(err, ErrNotSent) || errors.Is(err, ErrLost) }

// withoutLosses yields a log's shipments, each without the files that a later entry says are gone from it.
func withoutLosses(entries remote.Ledger) remote.Ledger {
	return func(yield func(format.Shipment, error) bool) {
		gone := map[format.File][]format.FileKey{}
		for s, err := range entries {
			if s.Kind == format.Lost {
				gone[s.List] = append(gone[s.List], s.Keys...)
				continue
			}
			if keys := gone[s.List]; keys != nil && !s.IsReceipt() {
				s.Keys = slices.DeleteFunc(slices.Clone(s.Keys), func(key format.FileKey) bool { return slices.Contains(keys, key) })
				if len(s.Keys) == 0 {
					continue
				}
			}
			if !yield(s, err) {
				return
			}
		}
	}
}

// asShipped yields a log's shipments whole. It is for reading them, since what was gone may have been copied back.
func asShipped(entries remote.Ledger) remote.Ledger { return byLoss(entries, false) }

func onlyLosses(entries remote.Ledger) remote.Ledger { return byLoss(entries, true) }

func byLoss(entries remote.Ledger, lost bool) remote.Ledger {
	return func(yield func(format.Shipment, error) bool) {
		for s, err := range entries {
			if (err != nil || (s.Kind == format.Lost) == lost) && !yield(s, err) {
				return
			}
		}
	}
}

// formerly returns what a remote's logs said before it was recovered, until the laptop has looked into that.
func formerly(r *repo.Repo, stored repo.Remote) remote.Ledger {
	var ledgers []remote.Ledger
	for _, h := range stored.LostShipments {
		ledgers = append(ledgers, remote.LedgerAt(r.Store, h))
	}
	return joined(ledgers...)
}

// lossesBetween returns the entries that call lost each file of one ledger which another doesn't speak of.
func lossesBetween(before, now remote.Ledger) (losses []format.Shipment, err error) {
	seen := map[format.FileKey]bool{}
	err = eachWithLacking(before, now, func(s format.Shipment, lacking map[format.FileKey]bool) error {
		loss := format.Shipment{List: s.List, Kind: format.Lost}
		for _, key := range s.Keys {
			if lacking[key] && !seen[key] {
				seen[key] = true
				loss.Keys = append(loss.Keys, key)
			}
		}
		if len(loss.Keys) > 0 {
			losses = append(losses, loss)
		}
		return nil
	})
	return losses, err
}

// LossesOf returns the entries that a recovered log needs beside these, by what a laptop knows the host to have had.
// The laptop holds those of the files that it has.
func LossesOf(ctx context.Context, laptop *remote.Client, entries []format.Shipment) ([]format.Shipment, error) {
	n, err := laptop.Repo.Metadata()
	if err != nil || n.Remotes[laptop.Name].Role == repo.Carrier { // a laptop holds what only a carrier has
		return nil, err
	}
	known := joined(entriesOf(laptop.Repo, n, laptop.Name), formerly(laptop.Repo, n.Remotes[laptop.Name]))
	losses, err := lossesBetween(known, listed(entries))
	if err != nil {
		return nil, err
	}
	lost, _ := stillLost(listed(slices.Concat(entries, losses))) // a ledger in memory has no errors
	return losses, keepLacking(ctx, laptop.Repo, laptop.Name, func(key format.FileKey) bool { return lost[key] })
}

// recordLosses adds to the log those that the laptop knows of, and it doesn't.
func recordLosses(ctx context.Context, client *remote.Client, n *repo.Metadata) error {
	stored := n.Remotes[client.Name]
	if stored.Role == repo.Carrier {
		return nil
	}
	return writeLosses(ctx, client, n, formerly(client.Repo, stored))
}

// writeLosses has the log call lost each file of a ledger that it doesn't speak of.
func writeLosses(ctx context.Context, client *remote.Client, n *repo.Metadata, saved remote.Ledger) error {
	losses, err := lossesBetween(saved, entriesOf(client.Repo, n, client.Name))
	if err != nil {
		return err
	}
	return addToLog(ctx, client, losses)
}

func addToLog(ctx context.Context, client *remote.Client, losses []format.Shipment) error {
	if len(losses) == 0 {
		return nil
	}
	_, err := client.Amend(ctx, func(v *remote.View, _ history.Refs) (*format.Manifest, error) {
		return client.WithShipments(ctx, v.Manifest, losses)
	})
	if err != nil {
		return err
	}
	return client.NoteShipments(losses...)
}

// stillLost returns the files that a log calls lost, and that none of its shipments has.
func stillLost(entries remote.Ledger) (map[format.FileKey]bool, error) {
	losses, err := lossesBetween(onlyLosses(entries), withoutLosses(entries))
	keys := map[format.FileKey]bool{}
	for _, s := range losses {
		for _, key := range s.Keys {
			keys[key] = true
		}
	}
	return keys, err
}

// maybePutBack yields a log's shipments, each with only its files that are still called lost. Somebody may have copied
// those back from a backup, which tells the log nothing.
func maybePutBack(entries remote.Ledger) remote.Ledger {
	return func(yield func(format.Shipment, error) bool) {
		lost, err := stillLost(entries)
		if err != nil {
			yield(format.Shipment{}, err)
		}
		if err != nil || len(lost) == 0 {
			return
		}
		for s, err := range distinct(asShipped(entries), anyShipment) {
			s.Keys = slices.DeleteFunc(slices.Clone(s.Keys), func(key format.FileKey) bool { return !lost[key] })
			if (err != nil || len(s.Keys) > 0) && !yield(s, err) {
				return
			}
		}
	}
}

// lostBy is stillLost for a remote. A carrier has lost nothing, though a move that failed may have left such entries there.
func lostBy(r *repo.Repo, n *repo.Metadata, name string) (map[format.FileKey]bool, error) {
	if n.Remotes[name].Role == repo.Carrier {
		return nil, nil
	}
	lost, err := stillLost(entriesOf(r, n, name))
	return withoutDestroyed(r, lost), err
}

// CountLost counts the files that a remote is known to have lost, and not got back.
func CountLost(r *repo.Repo, n *repo.Metadata, name string) (int, error) {
	keys, err := lostBy(r, n, name)
	return len(keys), err
}

// maybeLost yields the laptop's files that a host had before it was recovered. A held one need not be owed: it may have
// been attached again since it was sent.
func maybeLost(r *repo.Repo, stored repo.Remote) iter.Seq2[value.File, error] {
	return func(yield func(value.File, error) bool) {
		if len(stored.LostShipments) == 0 {
			return
		}
		all := joined(r.Files.All(filestore.Held), r.Files.All(filestore.Cached))
		err := sift(all, itself, formerly(r, stored), func(f value.File, had bool) error {
			if had && !yield(f, nil) {
				return errStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(value.File{}, err)
		}
	}
}

var errStopped = errors.New("the caller has had enough")

// meetLosses has the log tell of what a host has lost, and owes again those of the files that the laptop has. It
// reports whether there was anything to look into.
func meetLosses(ctx context.Context, client *remote.Client) (met bool, err error) {
	r := client.Repo
	n, err := r.Metadata()
	if err != nil || len(n.Remotes[client.Name].LostShipments) == 0 {
		return false, err
	}
	if err := recordLosses(ctx, client, n); err != nil {
		return true, err
	}
	if n, err = r.Metadata(); err != nil {
		return true, err
	}
	return true, oweAgain(ctx, r, client.Name, n.Remotes[client.Name])
}

func oweAgain(ctx context.Context, r *repo.Repo, name string, was repo.Remote) error {
	for files, err := range batches(maybeLost(r, was)) {
		if err != nil {
			return err
		}
		if err := r.OweAndHold(ctx, debtsFor(files)); err != nil {
			return err
		}
	}
	return r.ChangeMetadata(func(n *repo.Metadata) error {
		if stored, ok := n.Remotes[name]; ok {
			stored.LostShipments = slices.DeleteFunc(slices.Clone(stored.LostShipments), func(h chunk.Hash) bool { return slices.Contains(was.LostShipments, h) })
			n.Remotes[name] = stored
		}
		return nil
	})
}

// Expect has the log of a host that is about to be the home call lost each file which the old one had or had lost, and
// which it lacks. So whatever is never copied is named by a check, and sent by any laptop that has it.
func Expect(ctx context.Context, client *remote.Client, old repo.Remote) error {
	r := client.Repo
	n, err := r.Metadata()
	if err != nil {
		return err
	}
	return writeLosses(ctx, client, n, joined(remote.LedgerAt(r.Store, old.Shipments), formerly(r, old)))
}
