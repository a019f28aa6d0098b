package tabletrail

import (
	"cmp"
	"context"
	"time"

	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/upkeep"
)

// A Recovery is what RecoverRemote found and did.
type Recovery struct {
	// Renewed is set if the host got a new identity, after which each copy's next Sync puts back what it has.
	Renewed bool
	// Repaired names the damage that this copy has put right, and Damage what it could not.
	Repaired, Damage []error
	// Rescued counts the commits that were found whole beside the damage. This copy's next Sync puts them back.
	Rescued int
	// Lost are the commits that the host once acknowledged and can't give any more, oldest first.
	Lost []LostCommit
	// LogLost is set if the host's log could not be read. Lost then lacks any work that was only in its lost part.
	LogLost bool
	// LostFiles counts the files of FILE cells that the host had saved and lacks. Each comes back with the next Sync of
	// a copy that has it.
	LostFiles int
	// RescuedFiles counts those that were found whole though the log doesn't name them. This copy's next Sync sends them.
	RescuedFiles int
}

// A LostCommit is one that a host can't give.
type LostCommit struct {
	Hash Hash `json:"commit"`
	// Record is the first in the host's log that needs it, and Refs are the branches and tags that the record moved.
	Record uint64   `json:"record"`
	Refs   []string `json:"refs"`
	// Gone is set if the commit itself was in a damaged file, so that nothing more is known of it. Otherwise it is still
	// on the host, and only lacks an ancestor or some of its rows.
	Gone    bool      `json:"-"`
	Author  string    `json:"author,omitempty"`
	Time    time.Time `json:"time,omitzero"`
	Message string    `json:"message,omitempty"`
}

// RecoverRemote lets everyone go on with a host that was restored from a backup, emptied or damaged. It reads all that
// the host holds, and mends what this copy can. A sound host is left as it is. It is safe to call it again.
func (db *DB) RecoverRemote(ctx context.Context, name string) (*Recovery, error) {
	client, err := dial.ToRecover(ctx, db.repo, cmp.Or(name, Origin))
	if err == nil {
		err = db.introduce(client)
	}
	if err != nil {
		return nil, err
	}
	done, err := upkeep.Recover(ctx, client)
	if err != nil {
		return nil, err
	}
	lost := convertAll(done.Lost, func(c upkeep.LostCommit) LostCommit {
		return LostCommit{Hash: hashOf(c.Hash), Record: c.Record, Refs: c.Refs, Gone: c.Gone, Author: c.Author, Time: c.Time, Message: c.Message}
	})
	return &Recovery{
		Renewed: done.Renewed, Repaired: done.Repaired, Damage: done.Damage, Rescued: done.Rescued, Lost: lost, LogLost: done.LogLost,
		LostFiles: done.LostFiles, RescuedFiles: done.RescuedFiles,
	}, nil
}
