package upkeep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// mostFormer bounds the identities that a manifest remembers.
const mostFormer = 64

// mostRecoveryTries bounds the swaps that one recovery tries.
const mostRecoveryTries = 16

// Recovered is what Recover found and did.
type Recovered struct {
	// Renewed is set if the host got a new identity, after which each laptop's next sync puts back what it has.
	Renewed bool
	// Repaired names the damage that this laptop has put right, and Damage what it could not.
	Repaired, Damage []error
	// LogLost is set if the log could not be read. Lost then lacks any work that was only in its lost part.
	LogLost bool
	// Rescued counts the commits that were found whole beside the damage. This laptop's next sync puts them back.
	Rescued int
	// Lost are the commits that the host once acknowledged and can't give any more, oldest first.
	Lost []LostCommit
	// LostFiles counts the files of FILE cells that it had saved and lacks, as far as this laptop knows.
	LostFiles int
	// RescuedFiles counts those that were found whole though the log doesn't name them. This laptop's next sync sends them.
	RescuedFiles int
	// Closed is why a host that needed no new identity takes no work, if it doesn't.
	Closed error
}

// A recovery is one call of Recover.
type recovery struct {
	laptop *remote.Client
	// identity is the one that the host gets if it needs a new one.
	identity format.ID
	// audit has read the packs of the host whose identity is audited into scratch.
	audit   *audit
	audited format.ID
	scratch *repo.Scratch
	// searched are some files of a lost log, and unsettled those of their wrecks that the new log must keep.
	searched  []bucket.File
	unsettled []*format.Record
	// taken has the commits that have been rescued.
	taken  map[chunk.Hash]bool
	result Recovered
}

// Recover lets everyone go on with a host that was restored from a backup, emptied or damaged. It reads all that the
// manifest names, and mends what this laptop can. If more is missing it gives the host a new identity, and each
// laptop's next sync then puts back what it has. A sound host only gets a higher floor. It must be the Host's first call.
func Recover(ctx context.Context, client *remote.Client) (Recovered, error) {
	if client.Identity == (format.ID{}) {
		return Recovered{}, fmt.Errorf("this laptop has never seen %s, so it can't tell what that has lost: use one that has synced with it", client.Name)
	}
	if err := takeLaterManifest(ctx, client); err != nil {
		return Recovered{}, err
	}
	if err := mayRecoverEmptied(ctx, client); err != nil {
		return Recovered{}, err
	}
	if err := client.TestHost(ctx); err != nil {
		return Recovered{}, err
	}
	r := &recovery{laptop: client, identity: client.Identity.Renewed(client.NewID()), taken: map[chunk.Hash]bool{}}
	defer r.dropAudit()
	for tries := 0; ; tries++ {
		err := r.try(ctx)
		if err == nil {
			err = r.rescue(ctx)
			return r.result, err
		}
		if !errors.Is(err, errTryAgain) {
			return r.result, err
		}
		if tries == mostRecoveryTries {
			return r.result, fmt.Errorf("%w. It is safe to run the command again", err)
		}
		if err := async.Sleep(ctx, client.Backoff(tries, format.LeastPoll, 3*time.Second)); err != nil {
			return r.result, err
		}
	}
}

// mayRecoverEmptied refuses before anything is written in a folder that was found empty. With anything in it, that would no
// longer look like a drive that isn't connected.
func mayRecoverEmptied(ctx context.Context, client *remote.Client) error {
	notes, err := client.Repo.Metadata()
	if err != nil || !notes.Remotes[client.Name].Emptied {
		return err
	}
	v, _, err := readAsFound(ctx, client.Stranger(client.Repo))
	if err != nil || v.Version != "" {
		return err
	}
	return client.CheckRecovery(ctx, v)
}

var errTryAgain = errors.New("the host changed, or didn't answer, during the recovery")

// try brings the host to a state in which every laptop can go on. If it returns errTryAgain, it may be part of the way.
func (r *recovery) try(ctx context.Context) error {
	client := r.laptop
	// The stranger has seen nothing, so it takes the host as it now is.
	stranger := client.Stranger(client.Repo)
	v, records, err := readAsFound(ctx, stranger)
	if err != nil {
		return err
	}
	if v.Identity == r.identity || slices.Contains(v.Former, r.identity) {
		r.result.Renewed = true
		return nil
	}
	rewound, err := hasLost(ctx, client, v, records)
	if err != nil {
		return err
	}
	if len(records) == 0 {
		err = r.rescueWithoutLog(ctx, v)
	} else {
		err = r.checkPacks(ctx, stranger, v)
	}
	if err != nil {
		return err
	}
	if !rewound && r.audit.firstSpoilt == 0 {
		return r.tidy(ctx, stranger, v, records)
	}
	if err := client.CheckRecovery(ctx, v); err != nil {
		return err
	}
	next, err := r.reborn(ctx, stranger, v)
	if err == nil {
		err = client.OutwaitStamp(ctx, v, next.Home)
	}
	if err != nil {
		return err
	}
	data, err := format.EncodeChecked(next)
	if err != nil {
		return err
	}
	_, err = client.Bucket.Swap(ctx, format.ManifestName, v.Version, data)
	if err != nil && !errors.Is(err, bucket.ErrDenied) {
		return fmt.Errorf("%w: %w", errTryAgain, err)
	}
	r.result.Renewed = err == nil
	return err
}

// tidy ends the recovery of a host that needs no new identity.
func (r *recovery) tidy(ctx context.Context, stranger *remote.Client, v *remote.View, records []*format.Record) error {
	if err := r.searchLatecomers(ctx, stranger, v); err != nil {
		return err
	}
	unread, err := r.audit.giveUpUnread(ctx, stranger, v.Manifest)
	if err != nil {
		return err
	}
	unbuilt, err := r.audit.dropUnbuiltReviews(ctx)
	if err != nil {
		return err
	}
	r.result.Damage = slices.Concat(r.result.Damage, unread, unbuilt)
	r.result.RescuedFiles, err = ship.Salvage(ctx, r.laptop, format.ShipmentsOf(records))
	if err != nil {
		return err
	}
	if r.result.LostFiles, err = ship.RecordGone(ctx, r.laptop, format.ShipmentsOf(records)); err != nil {
		return err
	}
	if err := r.laptop.RenewStamps(ctx); err != nil {
		return err
	}
	return r.voidUploads(ctx)
}

// voidUploads raises the floor over every upload so far. The host may have been restored to the very manifest that a
// sleeping command last saw, and have lost what that had sent. It may lack landings that this laptop never saw, too.
func (r *recovery) voidUploads(ctx context.Context) error {
	_, err := r.laptop.Amend(ctx, func(v *remote.View, _ history.Refs) (*format.Manifest, error) {
		if v.Outdated { // a swap would upgrade it
			return nil, nil
		}
		next, err := r.laptop.Successor(ctx, v, r.laptop.RecoveryRecord(v))
		if err != nil {
			return nil, err
		}
		next.Epoch++
		next.Floor = next.Epoch
		return next, nil
	})
	if errors.Is(err, remote.ErrClosed) {
		r.result.Closed = err
		return nil
	}
	return err
}

// checkPacks reads the packs of v that have not been read yet, and replaces those that are damaged if this laptop can.
func (r *recovery) checkPacks(ctx context.Context, stranger *remote.Client, v *remote.View) (err error) {
	if r.audit == nil || r.audited != v.Identity || r.audit.done > v.Generation {
		if err := r.startAudit(); err != nil {
			return err
		}
		r.audited = v.Identity
		r.audit.donor = r.laptop
		r.audit.rescues = true
	}
	a := r.audit
	log, err := readWholeLog(ctx, stranger, v.Manifest)
	if err == nil {
		err = a.readAll(ctx, stranger, log)
	}
	if errors.Is(err, bucket.ErrNotFound) { // cleanup has moved a file
		return errTryAgain
	}
	r.result.Damage = a.Damage
	if err != nil || len(a.mended) == 0 {
		return err
	}
	if err := replacePacks(ctx, a.client, a.mended); err != nil {
		return err
	}
	r.result.Repaired = a.Repaired
	clear(a.mended)
	return errTryAgain
}

func (r *recovery) startAudit() (err error) {
	r.dropAudit()
	r.scratch, err = r.laptop.Repo.Scratch()
	if err == nil {
		r.audit = newAudit(r.laptop, r.scratch)
	}
	return err
}

func (r *recovery) dropAudit() {
	if r.audit != nil {
		_ = r.scratch.Close() // a folder that stays is removed with the laptop's other temporary files
		r.audit = nil
	}
}

// readAsFound returns the manifest and all its records, or none if they can't all be read. For a manifest that is
// itself damaged the view has only a version and a time.
func readAsFound(ctx context.Context, client *remote.Client) (*remote.View, []*format.Record, error) {
	v, err := client.ReadManifest(ctx)
	if chunk.IsDamage(err) {
		got, err := client.GetManifest(ctx, "")
		if err != nil {
			return nil, nil, err
		}
		if _, err := format.DecodeManifest(got.Data); !chunk.IsDamage(err) {
			return nil, nil, errTryAgain
		}
		return remote.Unreadable(got), nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	var records []*format.Record
	v, err = client.RetryAfterCleanup(ctx, v, func(v *remote.View) (err error) {
		records, err = client.Records(ctx, v, 1)
		return err
	})
	if chunk.IsDamage(err) {
		return v, nil, nil
	}
	return v, records, err
}

// hasLost reports whether a host with these records needs recovery before this laptop can go on with it.
func hasLost(ctx context.Context, client *remote.Client, v *remote.View, records []*format.Record) (bool, error) {
	ours := v.Generation == 0 || v.Identity == client.Identity || v.Follows(client.Identity, client.Mirror.Epoch)
	if !ours && !v.Holds(client.Identity) {
		if err := requireShared(ctx, client, v, records); err != nil {
			return false, err
		}
	}
	switch {
	case client.IsOtherHost(v.Manifest):
		return false, client.ErrOtherHost()
	case !ours || len(records) == 0: // the backup may be from before an earlier recovery
		return true, nil
	case v.Identity != client.Identity: // it has been recovered already
		return false, nil
	}
	return !client.ContinuesWhatWasSeen(v, records), nil
}

// requireShared refuses a host that has none of the laptop's commits. One that was filled from a laptop with later work
// names no head that this one has, so its packs must be read.
func requireShared(ctx context.Context, client *remote.Client, v *remote.View, records []*format.Record) error {
	unrelated := fmt.Errorf("%w, which shares no commit with this one", remote.ErrOtherDatabase)
	if len(records) == 0 {
		return unrelated
	}
	isKnown := func(m format.Move) bool { return client.Repo.Store.Has(m.Head) }
	if slices.ContainsFunc(records, func(rec *format.Record) bool { return slices.ContainsFunc(rec.Moves, isKnown) }) {
		return nil
	}
	scratch, err := client.Repo.Scratch()
	if err != nil {
		return err
	}
	defer scratch.Close()
	a := newAudit(client, scratch) // with no donor, it changes nothing on the host
	stranger := client.Stranger(client.Repo)
	log, err := readWholeLog(ctx, stranger, v.Manifest)
	if err == nil {
		err = a.readAll(ctx, stranger, log)
	}
	if errors.Is(err, bucket.ErrNotFound) { // cleanup has moved a file
		return errTryAgain
	}
	if err != nil {
		return err
	}
	for hash := a.refs[repo.MainBranch]; !hash.IsZero(); {
		if client.Repo.Store.Has(hash) {
			return nil
		}
		c, err := scratch.Graph.Load(hash)
		if err != nil {
			return err
		}
		if len(c.Parents) == 0 {
			break
		}
		hash = c.Parents[0]
	}
	return unrelated
}

// reborn returns the successor of v under the new identity. It has v's log if that could be read, with the records
// from the first spoilt one on stranded.
func (r *recovery) reborn(ctx context.Context, stranger *remote.Client, v *remote.View) (*format.Manifest, error) {
	epoch, err := highestEpoch(ctx, stranger, max(r.laptop.Mirror.Epoch, v.Epoch))
	if err != nil {
		return nil, err
	}
	kept := v
	if r.audit == nil {
		kept = &remote.View{Manifest: &format.Manifest{}}
	}
	next, err := stranger.Successor(ctx, kept, r.laptop.RecoveryRecord(v))
	if err != nil {
		return nil, err
	}
	if r.audit != nil && r.audit.firstSpoilt > 0 {
		change, err := rewriteWith(ctx, stranger, v.Manifest, r.audit.strand)
		if err != nil {
			return nil, err
		}
		if _, err := splice(ctx, stranger, next, change); err != nil {
			return nil, err
		}
	}
	next.Identity = r.identity
	next.Former = formerWith(v.Former, v.Identity, r.laptop.Identity)
	// The host's past may still have deletes on their way, and laptops may be uploading under its epochs. So the floor
	// rises over every epoch that can be found: no file from that past is ever named anew.
	next.Epoch = epoch + epochLeap
	next.Floor = next.Epoch
	next.Lander = format.Lander{}
	next.Snapshot = format.Snapshot{}
	next.Home = v.Home
	if r.audit == nil {
		if next, err = r.keepSearch(ctx, stranger, next, next.Epoch); err != nil {
			return nil, err
		}
	}
	if next, err = r.accountForFiles(ctx, stranger, kept, next); err != nil {
		return nil, err
	}
	return next, r.laptop.KeepHome(ctx, next)
}

// highestEpoch returns the highest epoch of any file on the host, or least if that is higher.
func highestEpoch(ctx context.Context, client *remote.Client, least uint64) (uint64, error) {
	parsers := []func(string) (format.FileName, bool){format.ParseFileName, format.ParseListName}
	for i, folder := range []string{format.FilesFolder, format.ShipmentsFolder} {
		listing, err := client.Link.List(ctx, folder)
		if err != nil {
			return 0, err
		}
		for _, f := range listing.Files {
			if name, ok := parsers[i](f.Name); ok && name.Epoch < 1<<48 {
				least = max(least, name.Epoch)
			}
		}
	}
	return least, nil
}

// epochLeap allows for epochs that left no file behind.
const epochLeap = 1000

func formerWith(former []format.ID, more ...format.ID) []format.ID {
	former = slices.Clone(former)
	for _, i := range more {
		if i != (format.ID{}) && !slices.Contains(former, i) {
			former = append(former, i)
		}
	}
	return former[max(0, len(former)-mostFormer):]
}
