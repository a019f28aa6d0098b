package tabletrail

import (
	"context"
	"errors"
	"fmt"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
)

// verifyFiles adds to v what is wrong with the files that this copy has, or owes.
func (db *DB) verifyFiles(ctx context.Context, v *Verification) error {
	bad, err := db.badFiles(ctx, v)
	for _, b := range bad {
		v.Damage = append(v.Damage, b)
	}
	return err
}

func (db *DB) badFiles(ctx context.Context, v *Verification) (bad []repo.BadFile, err error) {
	v.Files, bad, err = db.repo.VerifyFiles(ctx)
	if format.IsDamage(err) && len(v.Damage) > 0 { // the list of debts is among that
		return nil, nil
	}
	return bad, err
}

// repairFiles drops the damaged files. One that is owed is fetched again, or else given up as lost.
func (db *DB) repairFiles(ctx context.Context, v *Verification, o RepairOptions) error {
	bad, err := db.badFiles(ctx, v)
	if err != nil {
		return err
	}
	fetcher := db.fetcher()
	for _, b := range bad {
		switch failure := db.fetchAgain(ctx, fetcher, b); {
		case failure == nil:
			v.Repaired = append(v.Repaired, b)
		case ship.IsOnNoHost(failure) || errors.Is(failure, filestore.ErrDamaged):
			if err := errors.Join(db.repo.Forgive(ctx, b.Debts), db.repo.Files.Remove(b.Place, b.File)); err != nil {
				return err
			}
			lost := fmt.Errorf("%w, and no host has it. Its cell stays", b)
			v.Lost = append(v.Lost, lost)
			o.tell([]error{lost})
		default:
			v.Damage = append(v.Damage, b)
			v.Unfinished = failure
		}
	}
	return nil
}

func (db *DB) fetchAgain(ctx context.Context, fetcher *ship.Fetcher, b repo.BadFile) error {
	if len(b.Debts) == 0 {
		return db.repo.Files.Remove(b.Place, b.File)
	}
	f := b.Debts[0].File
	r, err := fetcher.Open(ctx, f)
	if err != nil {
		return err
	}
	if err := errors.Join(r.Close(), db.repo.Files.Remove(filestore.Held, f)); err != nil {
		return err
	}
	_, err = db.repo.Files.Hold(f)
	return err
}

// FileVerifyOptions tune VerifyRemoteFiles. The zero value downloads every file.
type FileVerifyOptions struct {
	// SizesOnly checks that the host has each file's pieces, with their sizes, and downloads none.
	SizesOnly bool
	// Repair sends again the damaged files that this copy has.
	Repair bool
}

// A FileVerification is what a check of a host's files found. Damage is a result, and not an error.
type FileVerification struct {
	Checked FileCount
	// Damage names what is wrong, and Repaired what was wrong and has been put right.
	Damage, Repaired []error
	// Lost counts the files that the host once saved, and lacks. Those that this copy's cells still have are damage.
	Lost int
}

// VerifyRemoteFiles checks the bytes of every FILE cell that a host has saved against their hash. It keeps none.
func (db *DB) VerifyRemoteFiles(ctx context.Context, name string, o FileVerifyOptions) (*FileVerification, error) {
	var found ship.Verified
	err := db.onRemote(ctx, name, func(client *remote.Client) (err error) {
		found, err = ship.Verify(ctx, client, ship.VerifyOptions(o))
		return err
	})
	if err != nil {
		return nil, err
	}
	result := &FileVerification{Checked: FileCount(found.Checked), Damage: found.Damage, Repaired: found.Repaired, Lost: found.Lost()}
	if result.Lost == 0 {
		return result, nil
	}
	return result, db.eachFile(ctx, func(f value.File) {
		if loss := found.Loss(f); loss != nil {
			result.Damage = append(result.Damage, loss)
		}
	})
}
