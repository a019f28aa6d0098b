package tabletrail

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os/exec"
	"sync/atomic"

	"tabletrail/internal/remote/land/merging"
)

// rehearsalCommand is what RehearseWith was given.
var rehearsalCommand atomic.Pointer[[]string]

// RehearseWith names a command that calls [DB.Rehearse] on the database in its current folder, such as the program
// tabletrail with the argument "rehearse". A sync then runs it before merging work that another copy has left in the
// queue. If the command dies of that merge, the work goes to review, and the sync goes on.
func RehearseWith(command ...string) { rehearsalCommand.Store(&command) }

// Rehearse makes the merges that a sync has written to the standard input of the command of RehearseWith. It saves nothing.
func (db *DB) Rehearse(ctx context.Context, input io.Reader) error {
	var rehearsal merging.Rehearsal
	if err := json.NewDecoder(input).Decode(&rehearsal); err != nil {
		return err
	}
	if _, err := db.repo.View(); err != nil { // which tells the graph what is built already
		return err
	}
	rehearsal.Perform(ctx, db.repo.Graph)
	return nil
}

func (db *DB) understudy() merging.Understudy {
	command := rehearsalCommand.Load()
	if command == nil || len(*command) == 0 {
		return nil
	}
	return func(ctx context.Context, rehearsal merging.Rehearsal) (died bool) {
		input, _ := json.Marshal(rehearsal) // it has only plain values
		child := exec.CommandContext(ctx, (*command)[0], (*command)[1:]...)
		child.Dir = db.Dir()
		child.Stdin = bytes.NewReader(input)
		exit, failed := errors.AsType[*exec.ExitError](child.Run())
		return failed && exit.ExitCode() != 1 // 1 is an ordinary error
	}
}
