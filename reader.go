package tabletrail

import (
	"context"
	"errors"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/sealed"
	"tabletrail/internal/data/value"
	"tabletrail/internal/laptop/readers"
)

var (
	// ErrNoSpare means that a group of readers would be without a spare.
	ErrNoSpare = readers.ErrNoSpare
	// ErrNotReader means that AddReader has no keys to hand on.
	ErrNotReader = readers.ErrNotReader
)

// A Reader is one laptop of somebody who is to read a Group's private columns, or one of its spares.
type Reader struct {
	Group string `json:"group"`
	// Email is the reader's, or that of the curator who made the Spare.
	Email string `json:"email"`
	// Key is the start of the laptop's or the spare's. It is empty for somebody who has no laptop yet.
	Key   string `json:"key"`
	Spare bool   `json:"spare"`
	// Reads says for how many of the cells it has the keys: "all", "some" or "none".
	Reads string `json:"reads"`
}

// Readers returns those of every group, as this copy's main has them.
func (s *State) Readers(ctx context.Context) ([]Reader, error) {
	all, err := readers.List(ctx, s.work)
	return append([]Reader{}, seq.Map(all, func(r readers.Reader) Reader { return Reader(r) })...), err
}

// HasReaders reports whether the working set has any group of readers. If so, SQL that a person types may hold private values.
func (s *State) HasReaders() bool {
	has, err := sealed.HasGroups(s.work.Data)
	return has || err != nil || s.work.Data.Catalog.Uses(value.KindPrivate)
}

// Seal returns the cell that a PRIVATE column would store for a value, and reports whether this laptop can read that.
// SQL, imports and an [Editor] seal by themselves. This is for a program that must put a value aside before it writes it.
func (db *DB) Seal(ctx context.Context, c Column, v Value) (cell Value, isReadable bool, err error) {
	stored, err := db.repo.Env.Fit(ctx, c.stored, value.Value(v))
	_, isReadable = db.repo.Env.Keys.Reveal(stored)
	return Value(stored), isReadable, err
}

// ReaderAdded says what AddReader did.
type ReaderAdded struct {
	// Laptops has the keys of the person's, which all read now. If there is none yet, it reads once it has synced and then this one has.
	Laptops []string `json:"laptops"`
	// WroteSpare says that the spare is a new file. NamedCurator says that the survey had no curator, and now has this author.
	WroteSpare   bool `json:"wrote_spare"`
	NamedCurator bool `json:"named_curator"`
}

// AddReader lets a member's laptops read the columns of the type PRIVATE(group), with all their past. Call it again for a
// new laptop. It commits that by itself: see ShareMembers. It takes a curator who reads the group, or has its spare.
//
// spare is the path of a file, which is written unless it is there. A new group needs one, and otherwise it may be empty.
// The first group has names proved, as the first invitation does. The error may wrap ErrNoSpare or ErrNotReader.
func (db *DB) AddReader(ctx context.Context, group, person, spare string) (ReaderAdded, error) {
	added, err := readers.Add(ctx, db.laptop, group, person, spare)
	return ReaderAdded(added), err
}

// RemoveReader gives a group a new key, which a person doesn't get. They can still read what was written before, and what a
// laptop writes until it has synced. Given a spare's Key for the person, it revokes that spare. It commits as AddReader does.
func (db *DB) RemoveReader(ctx context.Context, group, person string) error {
	return readers.Remove(ctx, db.laptop, group, person)
}

// RecoverKeys lets this copy read all that a spare reads now, and names the groups. Join and Accept do that too.
func (db *DB) RecoverKeys(ctx context.Context, spare Invitation) (groups []string, err error) {
	if spare.Spare {
		groups, err = readers.Recover(ctx, db.repo, spare.Pass)
	}
	if err == nil && len(groups) == 0 {
		err = errors.New("that file is the spare of no group in this copy of the survey")
	}
	return groups, err
}

// recoverIfSpare is for an invitation that this copy has just taken.
func (db *DB) recoverIfSpare(ctx context.Context, inv Invitation) (err error) {
	if inv.Spare {
		_, err = readers.Recover(ctx, db.repo, inv.Pass)
	}
	return err
}

// shown returns a cell of a table, or a row as a JSON object if column is empty, with the private values that this laptop can read.
func (s *State) shown(table, column string, v Value) Value {
	data := s.work.Data
	return Value(data.Env.ShownIn(data.Catalog.Table(table), column, value.Value(v)))
}

func (s *State) showSides(c *Conflict) *Conflict {
	for side, v := range c.Sides {
		c.Sides[side] = s.shown(c.Table, c.Column, v)
	}
	return c
}

func (s *State) showDecision(d *Decision) *Decision {
	s.showSides(&d.Conflict)
	d.Result = s.shown(d.Table, d.Column, d.Result)
	return d
}

func (s *State) showHeld(row *HeldRow) *HeldRow {
	for i, v := range row.Values {
		row.Values[i] = s.shown(row.Table, row.Columns[i], v)
	}
	row.Held = s.shown(row.Table, "", Value(value.Text(row.Held))).Text()
	row.Shared = s.shown(row.Table, "", Value(value.Text(row.Shared))).Text()
	return row
}
