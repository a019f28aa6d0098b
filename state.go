package tabletrail

import (
	"context"
	"encoding/json"

	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A State is the whole database at one moment: its branches, its history, its working set and its settings. Later
// changes don't affect it, and it holds no lock. It can be read, by one goroutine at a time, until the DB is closed.
//
// Its methods that take a revision accept "HEAD", a branch, a tag, "origin/main", the start of a hash or a date, followed by
// any of ~N and ^N. The error wraps ErrUnknownRevision or ErrAmbiguousRevision if that names no single commit.
type State struct {
	db   *DB
	work *repo.Work
}

// State returns the database as it is now. It never waits for a writer.
func (db *DB) State() (*State, error) {
	w, err := db.repo.View()
	if err != nil {
		return nil, err
	}
	return db.stateOf(w), nil
}

func (db *DB) stateOf(w *repo.Work) *State { return &State{db: db, work: w} }

// Version changes whenever the branch, its head, the tables or the open merge do.
func (s *State) Version() string { return s.work.Version() }

// HostVersion changes whenever what this copy knows of its hosts does.
func (s *State) HostVersion() string {
	known, _ := json.Marshal([]any{s.work.Metadata.Remotes, s.work.Metadata.Unsent, s.work.Metadata.Owed}) // they were read from JSON
	return chunk.Sum(known).String()
}

// RequireVersion returns an error that wraps ErrStale unless this is the state's Version.
func (s *State) RequireVersion(version string) error { return s.work.RequireVersion(version) }

// WouldBeHeld says why the rules would hold part of the next sync, as [CommitResult] does after a commit.
func (s *State) WouldBeHeld(ctx context.Context) ([]string, error) { return wouldBeHeld(ctx, s.work) }

// Clean reports whether there is neither an uncommitted change nor an open merge.
func (s *State) Clean() bool { return s.work.RequireClean() == nil }

// Working returns the working set: the tables with all uncommitted changes.
func (s *State) Working() *Snapshot { return &Snapshot{data: s.work.Data, work: s.work} }

// At returns the tables at a revision, or the working set if it is empty.
func (s *State) At(ctx context.Context, revision string) (*Snapshot, error) {
	if revision == "" {
		return s.Working(), nil
	}
	data, err := s.work.DataAt(ctx, revision)
	if err != nil {
		return nil, err
	}
	return &Snapshot{data: data}, nil
}

// A ConfirmFunc is shown the database before and after a change, just before that would be saved. If it returns an
// error, so does the change, and nothing is saved. It must not write, nor keep the states.
type ConfirmFunc func(before, after *State) error

// forWork returns confirm as the lower layers call it.
func (db *DB) forWork(confirm ConfirmFunc) func(before, after *repo.Work) error {
	if confirm == nil {
		return nil
	}
	return func(before, after *repo.Work) error { return confirm(db.stateOf(before), db.stateOf(after)) }
}
