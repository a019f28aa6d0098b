package cli

import (
	"errors"

	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

const (
	exitDone        = 0
	exitError       = 1
	exitUsage       = 2
	exitConflicts   = 3
	exitRefused     = 4
	exitUnreachable = 5
	exitUnknown     = 6
)

// A usageError is a mistake in the command's arguments.
type usageError struct{ error }

// exitCode is the one place where errors become exit codes.
func exitCode(err error) int {
	switch {
	case err == nil:
		return exitDone
	case errors.As(err, new(usageError)):
		return exitUsage
	case errors.Is(err, repo.ErrConflicts), errors.Is(err, errInReview):
		return exitConflicts
	case errors.Is(err, remote.ErrUnknown):
		return exitUnknown
	case errors.Is(err, remote.ErrNotFastForward):
		return exitRefused
	case errors.Is(err, remote.ErrUnreachable):
		return exitUnreachable
	default:
		return exitError
	}
}
