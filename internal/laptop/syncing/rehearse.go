package syncing

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os/exec"
	"sync/atomic"

	"tabletrail/internal/laptop"
	"tabletrail/internal/remote/land/merging"
)

// rehearsalCommand is what RehearseWith was given.
var rehearsalCommand atomic.Pointer[[]string]

// RehearseWith names a command that calls Rehearse on the database in its current folder.
func RehearseWith(command ...string) { rehearsalCommand.Store(&command) }

// Rehearse makes the merges that a sync has written to the standard input of the command of RehearseWith.
func Rehearse(ctx context.Context, l *laptop.Laptop, input io.Reader) error {
	var rehearsal merging.Rehearsal
	if err := json.NewDecoder(input).Decode(&rehearsal); err != nil {
		return err
	}
	if _, err := l.Repo.View(); err != nil { // which tells the graph what is built already
		return err
	}
	rehearsal.Perform(ctx, l.Repo.Graph)
	return nil
}

func understudy(l *laptop.Laptop) merging.Understudy {
	command := rehearsalCommand.Load()
	if command == nil || len(*command) == 0 {
		return nil
	}
	return func(ctx context.Context, rehearsal merging.Rehearsal) (died bool) {
		input, _ := json.Marshal(rehearsal) // it has only plain values
		child := exec.CommandContext(ctx, (*command)[0], (*command)[1:]...)
		child.Dir = l.Repo.Dir
		child.Stdin = bytes.NewReader(input)
		exit, failed := errors.AsType[*exec.ExitError](child.Run())
		return failed && exit.ExitCode() != 1 // 1 is an ordinary error
	}
}
