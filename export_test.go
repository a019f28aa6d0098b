package tabletrail

import "tabletrail/internal/repo"

// Repo returns what lies under a database.
func (db *DB) Repo() *repo.Repo { return db.repo }

// StateOf returns the state that some work would be.
func (db *DB) StateOf(w *repo.Work) *State { return db.stateOf(w) }
