package attached

import (
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/remote"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/storage/chunk"
)

// ErrFilesUnsent means that the rows are safe on the host, but that some of their files are still only on this copy.
var ErrFilesUnsent = errors.New("the rows are saved, but not all of their files")

// UnsentError wraps only ErrFilesUnsent, since other errors say that nothing was saved.
func UnsentError(left ship.Tally, cause error) error {
	return fmt.Errorf("%w (%d left, which the next sync goes on with): %s", ErrFilesUnsent, left.Files, cause.Error())
}

// Push sends the files of a tip that has been pushed.
func Push(ctx context.Context, client *remote.Client, tip chunk.Hash) (int, error) {
	sent, err := ship.Send(ctx, client, tip, nil)
	if err != nil {
		err = UnsentError(sent.Left, err)
	}
	return sent.Saved.Files, err
}
