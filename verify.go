package tabletrail

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/remote"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Verification is what a check of this copy found. Damage is a result, and not an error.
type Verification struct {
	// Chunks and Indexes count those that are sound.
	Chunks, Indexes int
	// Files counts the sound files of FILE cells that this copy has.
	Files int
	// Damage names what is wrong, and Unreadable the tables and commits that it reaches.
	Damage, Unreadable []error

	// The rest is set only by Repair. Repaired names the damage that was put right, Reset the caches that were
	// emptied, and Lost what was dropped because nothing has a copy.
	Repaired, Reset, Lost []error
	// Unfinished, if it is not nil, is what cut the repair short, such as a host that can't be reached.
	Unfinished error
}

// Verify reads every chunk that a branch, a tag or an uncommitted change leads to, checks its hash, and checks each
// index against its rows. It changes nothing.
func (db *DB) Verify(ctx context.Context) (*Verification, error) {
	found, err := db.repo.Verify(ctx)
	if err != nil {
		return nil, err
	}
	v := &Verification{}
	v.set(found)
	return v, db.verifyFiles(ctx, v)
}

func (v *Verification) set(found repo.Verified) {
	v.Chunks = found.Chunks
	v.Indexes = found.Indexes
	v.Damage = found.Damage
	v.Unreadable = found.Unreadable
}

// RepairOptions tune Repair. The zero value is ready to use.
type RepairOptions struct {
	// Remote supplies what this copy can't mend by itself.
	Remote string
	// Lost is called as soon as a loss is known. No later call can tell of it, even if this one fails.
	Lost func(error)
}

func (o RepairOptions) tell(lost []error) {
	if o.Lost == nil {
		return
	}
	for _, loss := range lost {
		o.Lost(loss)
	}
}

// Repair mends the database that Open would find from dir, even if it doesn't open: from its own files, and then from
// a remote's. It drops nothing that can still be read, and returns what is left.
func Repair(ctx context.Context, dir string, o RepairOptions) (*Verification, error) {
	mended, err := repo.Mend(ctx, dir, repo.Options{})
	v := &Verification{Repaired: mended.Repaired}
	if mended.Lost != nil {
		v.Lost = []error{mended.Lost}
		o.tell(v.Lost)
	}
	if err != nil {
		return nil, err
	}
	db, err := Open(dir)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(cmp.Or(db.repair(ctx, v, o), db.repairFiles(ctx, v, o)), db.CloseContext(ctx)); err != nil {
		return nil, err
	}
	return v, nil
}

// repair mends whatever damage a database that opens still has, and adds its findings to v.
func (db *DB) repair(ctx context.Context, v *Verification, o RepairOptions) error {
	found, err := db.repo.Verify(ctx)
	if err != nil {
		return err
	}
	if len(found.Damage) == 0 {
		v.set(found)
		return nil
	}
	done, err := db.repo.Repair(ctx, db.supplier(o.Remote))
	o.tell(done.Lost)
	if len(done.Damage) == 0 {
		if err != nil {
			return err
		}
		v.Repaired = append(v.Repaired, found.Damage...)
	}
	v.set(done.Verified)
	v.Reset = done.Reset
	v.Lost = append(v.Lost, done.Lost...)
	v.Unfinished = err
	return nil
}

func (db *DB) supplier(name string) repo.Supplier {
	return func(ctx context.Context, into chunk.Store) error {
		dialled := false
		err := db.onRemote(ctx, name, func(client *remote.Client) error {
			dialled = true
			return upkeep.Supply(ctx, client, into)
		})
		if !dialled {
			return fmt.Errorf("the repair needs a host: %w", err)
		}
		return err
	}
}

// A RemoteVerification is what a check of a host found. Damage is a result, and not an error.
type RemoteVerification struct {
	// Records counts the log's records, Files the files that they name, and Commits those that were rebuilt.
	// Earlier are those among the commits that an earlier call on this copy had rebuilt already.
	Records, Files, Commits, Earlier int
	// Damage names what is wrong, and Repaired what was wrong and has been put right.
	Damage, Repaired []error
	// Carrier is the name of the remote that was checked, if that is a carrier and not the survey's home.
	Carrier string
}

// VerifyRemote rebuilds every commit from a host's files alone, and checks each against its hash. With repair, it
// uploads again what is damaged, as far as this copy has it. With no name, it checks the survey's home.
func (db *DB) VerifyRemote(ctx context.Context, name string, repair bool) (*RemoteVerification, error) {
	var found upkeep.Verified
	err := db.onRemoteOrHome(ctx, name, func(client *remote.Client) (err error) {
		name = client.Name
		found, err = upkeep.Verify(ctx, client, repair)
		return err
	})
	if err != nil {
		return nil, err
	}
	v := &RemoteVerification{
		Records:  found.Records,
		Files:    found.Files,
		Commits:  found.Commits,
		Earlier:  found.Earlier,
		Damage:   found.Damage,
		Repaired: found.Repaired,
	}
	notes, err := db.repo.Metadata()
	if err != nil {
		return nil, err
	}
	if notes.Remotes[name].Role == repo.Carrier {
		v.Carrier = name
	}
	return v, nil
}
