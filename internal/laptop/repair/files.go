package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/filestore"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// verifyFiles adds to v what is wrong with the files that this copy has, or owes.
func verifyFiles(ctx context.Context, l *laptop.Laptop, v *Verification) error {
	bad, err := badFiles(ctx, l, v)
	for _, b := range bad {
		v.Damage = append(v.Damage, b)
	}
	return err
}

func badFiles(ctx context.Context, l *laptop.Laptop, v *Verification) (bad []repo.BadFile, err error) {
	v.Files, bad, err = l.Repo.VerifyFiles(ctx)
	if chunk.IsDamage(err) && len(v.Damage) > 0 { // the list of debts is among that
		return nil, nil
	}
	if len(v.Damage) > 0 || err != nil { // the tables may not be readable
		return bad, err
	}
	w, err := l.Repo.View()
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

// Files drops the damaged files of the cache. Any other is mended or fetched again, or else given up as lost.
func Files(ctx context.Context, l *laptop.Laptop, v *Verification, o Options) error {
	bad, err := badFiles(ctx, l, v)
	if err != nil {
		return err
	}
	fetcher := l.Fetcher()
	for _, b := range bad {
		switch failure := repairFile(ctx, l, fetcher, b); {
		case failure == nil:
			v.Repaired = append(v.Repaired, b)
		case ship.IsOnNoHost(failure) || errors.Is(failure, filestore.ErrDamaged):
			where, err := giveUpFile(ctx, l, b)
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
func giveUpFile(ctx context.Context, l *laptop.Laptop, b repo.BadFile) (string, error) {
	if err := l.Repo.Forgive(ctx, b.Debts); b.Place == filestore.Absent || err != nil {
		return "", err
	}
	path, err := l.Repo.Files.SetAside(b.Place, b.File)
	return ", and its damaged bytes are kept as " + path, err
}

func repairFile(ctx context.Context, l *laptop.Laptop, fetcher *ship.Fetcher, b repo.BadFile) error {
	if b.Place == filestore.Held {
		if mended, err := l.Repo.Files.Mend(ctx, b.File); mended || err != nil {
			return err
		}
	}
	f := b.File
	if len(b.Debts) > 0 {
		f = b.Debts[0].File
	} else if b.Place == filestore.Cached {
		return l.Repo.Files.Remove(b.Place, f)
	}
	r, err := fetcher.Open(ctx, f)
	if err != nil {
		return err
	}
	if err := errors.Join(r.Close(), l.Repo.Files.Remove(filestore.Held, f)); err != nil {
		return err
	}
	_, err = l.Repo.Files.Hold(f)
	return err
}
