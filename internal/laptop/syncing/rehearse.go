package syncing

import (
	"bytes"
	"context"
	"encoding/gob"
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

// Rehearse makes the merges that a sync has written to the standard input of the command of RehearseWith. The sync reads
// their outcome from its standard output.
func Rehearse(ctx context.Context, l *laptop.Laptop, input io.Reader, output io.Writer) error {
	var rehearsal merging.Rehearsal
	if err := gob.NewDecoder(input).Decode(&rehearsal); err != nil {
		return err
	}
	if _, err := l.Repo.View(); err != nil { // which tells the graph what is built already
		return err
	}
	batches := gob.NewEncoder(output)
	rehearsal.Perform(ctx, l.Repo, func(made merging.Made) { _ = batches.Encode(made) }) // or else the sync merges it again
	return nil
}

// Understudy returns what runs that command, or nil if none has been named.
func Understudy(l *laptop.Laptop) merging.Understudy {
	command := rehearsalCommand.Load()
	if command == nil || len(*command) == 0 {
		return nil
	}
	return func(ctx context.Context, rehearsal merging.Rehearsal, tell func(merging.Made)) (died bool) {
		var input bytes.Buffer
		_ = gob.NewEncoder(&input).Encode(rehearsal) // it has only plain values
		child := exec.CommandContext(ctx, (*command)[0], (*command)[1:]...)
		child.Dir = l.Repo.Dir
		child.Stdin = &input
		output, err := child.StdoutPipe()
		if err != nil || child.Start() != nil {
			return false
		}
		defer context.AfterFunc(ctx, func() { _ = output.Close() })() // a child of the child may keep it open
		readBatches(output, tell)
		exit, failed := errors.AsType[*exec.ExitError](child.Wait())
		return failed && exit.ExitCode() != 1 // 1 is an ordinary error
	}
}

// readBatches reads a rehearsal's output to its end, and tells of the batches with which that begins.
func readBatches(output io.Reader, tell func(merging.Made)) {
	batches := gob.NewDecoder(output)
	for {
		var made merging.Made
		if batches.Decode(&made) != nil {
			break
		}
		tell(made)
	}
	_, _ = io.Copy(io.Discard, output)
}
