package tabletrail

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	if len(v.Damage) > 0 || err != nil { // the tables may not be readable
		return bad, err
	}
	w, err := db.repo.View()
	if err != nil {
		return nil, err
	}
	if bad, err = ship.WithoutTakenBack(w, bad); err != nil {
		return nil, err
	}
	missing, err := ship.Missing(ctx, w)
	for _, f := range missing {
		if !slices.ContainsFunc(bad, func(b repo.BadFile) bool { return b.Sum == f.Sum }) {
			bad = append(bad, repo.BadFile{File: f})
		}
	}
	return bad, err
}

// repairFiles drops the damaged files of the cache. Any other is mended or fetched again, or else given up as lost.
func (db *DB) repairFiles(ctx context.Context, v *Verification, o RepairOptions) error {
	bad, err := db.badFiles(ctx, v)
	if err != nil {
		return err
	}
	fetcher := db.fetcher()
	for _, b := range bad {
		switch failure := db.repairFile(ctx, fetcher, b); {
		case failure == nil:
			v.Repaired = append(v.Repaired, b)
		case ship.IsOnNoHost(failure) || errors.Is(failure, filestore.ErrDamaged):
			where, err := db.giveUpFile(ctx, b)
			if err != nil {
				return err
			}
			lost := fmt.Errorf("%w, and no host has it. Its cell stays%s", b, where)
			v.Lost = append(v.Lost, lost)
			o.tell([]error{lost})
		default:
			v.Damage = append(v.Damage, b)
			v.Unfinished = failure
		}
	}
	return nil
}

// giveUpFile returns the end of a sentence that says where the damaged bytes are kept, if there are any.
func (db *DB) giveUpFile(ctx context.Context, b repo.BadFile) (string, error) {
	if err := db.repo.Forgive(ctx, b.Debts); b.Place == filestore.Absent || err != nil {
		return "", err
	}
	path, err := db.repo.Files.SetAside(b.Place, b.File)
	return ", and its damaged bytes are kept as " + path, err
}

func (db *DB) repairFile(ctx context.Context, fetcher *ship.Fetcher, b repo.BadFile) error {
	if b.Place == filestore.Held {
		if mended, err := db.repo.Files.Mend(ctx, b.File); mended || err != nil {
			return err
		}
	}
	f := b.File
	if len(b.Debts) > 0 {
		f = b.Debts[0].File
	} else if b.Place == filestore.Cached {
		return db.repo.Files.Remove(b.Place, f)
	}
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
	err := db.onRemoteOrHome(ctx, name, func(client *remote.Client) (err error) {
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
