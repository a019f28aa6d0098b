package query

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/write"
	"tabletrail/internal/repo"
)

// A transaction is all that a session has done and not yet saved. Every call runs in one.
type transaction struct {
	first, state *State
	deferred     *write.Deferred
	// savepoints are BEGIN and the savepoints. While there is any, the transaction outlives the call.
	savepoints []savepoint
	deferring  bool   // PRAGMA defer_foreign_keys is on
	isOwned    bool   // no statement may end it
	release    func() // gives up the writer's lock; nil if it is not held
}

// A savepoint is a place to roll back to. BEGIN makes one without a name.
type savepoint struct {
	name     string
	state    *State
	deferred *write.Deferred
}

func (s *Session) start(ctx context.Context, lock bool) (t *transaction, err error) {
	t = &transaction{}
	var work *repo.Work
	if lock && !s.options.ReadOnly && s.options.At == "" {
		work, t.release, err = s.repo.Lock(ctx)
	} else {
		work, err = s.repo.View()
	}
	if err == nil && s.options.At != "" {
		t.first, err = stateAt(ctx, work, s.options.At, s.options.Tables)
	} else if err == nil {
		t.first, err = newState(ctx, work)
	}
	t.state = t.first
	if err != nil {
		t.unlock()
		return nil, err
	}
	return t, nil
}

func (t *transaction) unlock() {
	if t.release != nil {
		t.release()
	}
}

func (t *transaction) copy() *transaction {
	other := *t
	other.savepoints = slices.Clone(t.savepoints)
	return &other
}

// save stores what the transaction changed, unless approve objects.
func (t *transaction) save(ctx context.Context, approve func(before, after *repo.Work) error) (err error) {
	if t.state == t.first {
		return nil
	}
	if err := t.deferred.Check(ctx, t.state.Editor); err != nil {
		return err
	}
	final := t.state.clone() // open Rows may still be reading the state itself
	if final.Work.Data, err = final.Editor.Snapshot(ctx); err != nil {
		return err
	}
	if final.Work.Facts, err = final.added.AddTo(ctx, final.Work.Facts); err != nil {
		return err
	}
	final.Work.SuspendInserts(final.inserts)
	if err := final.eachPart(ctx, Part.Save); err != nil {
		return err
	}
	if approve != nil {
		if err := approve(t.first.Work, final.Work); err != nil {
			return err
		}
	}
	if merge, ok := final.Part(mergePartName).(*mergePart); ok && merge.answered {
		final.Work.NoteDecision(t.first.Work)
	}
	return final.Work.Save(ctx)
}

var errEndedByStatement = errors.New("a statement can't end this transaction: call its Commit or Rollback, or use a SAVEPOINT")

// control carries out BEGIN, COMMIT, ROLLBACK, SAVEPOINT or RELEASE. Saving waits for the end of the call.
func (t *transaction) control(ctx context.Context, r *sqltext.Reader) error {
	verb, name, err := parseControl(r)
	if err != nil {
		return err
	}
	at := t.findSavepoint(name)
	switch {
	case verb.Is("BEGIN") && at >= 0:
		return errors.New("cannot start a transaction within a transaction")
	case verb.Is("BEGIN", "SAVEPOINT"):
		t.savepoints = append(t.savepoints, savepoint{name, t.state, t.deferred})
		return nil
	case at < 0:
		return nothingToEnd(name)
	case name == "" && t.isOwned:
		return errEndedByStatement
	case verb.Is("ROLLBACK"):
		t.state = t.savepoints[at].state
		t.deferred = t.savepoints[at].deferred
		if name != "" {
			at++ // the savepoint itself stays
		}
	case at == 0 && t.deferred != nil:
		if err := t.deferred.Check(ctx, t.state.Editor); err != nil {
			return err
		}
		t.deferred = nil
	}
	t.savepoints = t.savepoints[:at]
	t.deferring = t.deferring && at > 0
	return nil
}

// nothingToEnd returns the error for a savepoint that isn't there, or without a name for a transaction.
func nothingToEnd(name string) error {
	if name == "" {
		return errors.New("no transaction is active")
	}
	return fmt.Errorf("no such savepoint:%s", name)
}

// Begin opens a transaction, as BEGIN does. A read-only one takes no lock, and sees the database as it is now.
func (s *Session) Begin(ctx context.Context, readOnly bool) error {
	begin := parseScript("BEGIN")
	begin.locks = !readOnly
	_, err := s.run(ctx, begin, nil, func(*Rows, bool) (*Rows, error) { return nil, nil })
	return err
}

// BeginOwned is Begin for a transaction that only the methods Commit and Rollback may end.
func (s *Session) BeginOwned(ctx context.Context, readOnly bool) error {
	if err := s.Begin(ctx, readOnly); err != nil {
		return err
	}
	s.txn.isOwned = true
	return nil
}

// Commit saves the open transaction. If that fails, as for a deferred foreign key, the transaction stays open.
func (s *Session) Commit(ctx context.Context) error {
	if s.txn != nil {
		s.txn.isOwned = false
	}
	_, err := s.Exec(ctx, "COMMIT")
	return err
}

// Rollback drops the open transaction, if there is one.
func (s *Session) Rollback() {
	if s.txn != nil {
		s.resume()
		s.txn.unlock()
		s.txn = nil
	}
}

// pause tells the program's other writers if the session holds the writer's lock between calls.
func (s *Session) pause() {
	if s.holdsLock() {
		s.repo.PauseWriter()
	}
}

// resume undoes pause.
func (s *Session) resume() {
	if s.holdsLock() {
		s.repo.ResumeWriter()
	}
}

func (s *Session) holdsLock() bool { return s.txn != nil && s.txn.release != nil }

// InTransaction reports whether a transaction is open.
func (s *Session) InTransaction() bool { return s.txn != nil }

// parseControl returns a statement's first word, and the savepoint that it names if any. The name has a space
// before it, since a savepoint's own may be empty.
func parseControl(r *sqltext.Reader) (verb sqltext.Token, name string, err error) {
	verb = r.Next()
	if verb.Is("BEGIN") {
		_ = r.Accept("DEFERRED") || r.Accept("IMMEDIATE") || r.Accept("EXCLUSIVE")
	}
	r.Accept("TRANSACTION")
	if verb.Is("SAVEPOINT", "RELEASE") || verb.Is("ROLLBACK") && r.Accept("TO") {
		r.Accept("SAVEPOINT")
		name = " " + table.Fold(r.Name())
	}
	return verb, name, r.End()
}

// findSavepoint returns the position of the last savepoint with a name, or of the first of all for no name, or else -1.
func (t *transaction) findSavepoint(name string) int {
	if name == "" && len(t.savepoints) > 0 {
		return 0
	}
	for at, m := range slices.Backward(t.savepoints) {
		if m.name == name {
			return at
		}
	}
	return -1
}
