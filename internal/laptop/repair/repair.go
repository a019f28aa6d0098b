// Package repair checks a laptop's chunks and files, and mends them from its own disk or from a host.
package repair

import (
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/laptop"
	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Verification is what a check of this copy found.
type Verification struct {
	Chunks, Indexes       int
	Files                 int
	Damage, Unreadable    []error
	Repaired, Reset, Lost []error
	Unfinished            error
}

// Verify reads every chunk that a branch, a tag or an uncommitted change leads to, checks its hash, and checks each index
// against its rows.
func Verify(ctx context.Context, l *laptop.Laptop) (*Verification, error) {
	found, err := l.Repo.Verify(ctx)
	if err != nil {
		return nil, err
	}
	v := &Verification{}
	v.set(found)
	return v, verifyFiles(ctx, l, v)
}

func (v *Verification) set(found repo.Verified) {
	v.Chunks = found.Chunks
	v.Indexes = found.Indexes
	v.Damage = found.Damage
	if err := members.CheckUsersKey(); errors.Is(err, members.ErrDamagedKey) {
		v.Damage = append(v.Damage, err)
	}
	v.Unreadable = found.Unreadable
}

// Options tune Repair.
type Options struct {
	Remote string
	Lost   func(error)
}

func (o Options) tell(lost []error) {
	if o.Lost == nil {
		return
	}
	for _, loss := range lost {
		o.Lost(loss)
	}
}

// Store mends what would keep the database in dir from opening.
func Store(ctx context.Context, dir string, o Options) (*Verification, error) {
	mended, err := repo.Mend(ctx, dir, repo.Options{})
	v := &Verification{Repaired: mended.Repaired}
	if mended.Lost != nil {
		v.Lost = []error{mended.Lost}
		o.tell(v.Lost)
	}
	return v, err
}

// Chunks mends whatever damage a database that opens still has, and adds its findings to v.
func Chunks(ctx context.Context, l *laptop.Laptop, v *Verification, o Options) error {
	found, err := l.Repo.Verify(ctx)
	if err != nil {
		return err
	}
	if len(found.Damage) == 0 {
		v.set(found)
		return nil
	}
	done, err := l.Repo.Repair(ctx, supplier(l, o.Remote))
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

func supplier(l *laptop.Laptop, name string) repo.Supplier {
	return func(ctx context.Context, into chunk.Store) error {
		dialled := false
		err := l.OnRemote(ctx, name, func(client *remote.Client) error {
			dialled = true
			return upkeep.Supply(ctx, client, into)
		})
		if !dialled {
			return fmt.Errorf("the repair needs a host: %w", err)
		}
		return err
	}
}
