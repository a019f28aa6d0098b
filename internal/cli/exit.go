package cli

import (
	"errors"

	"tabletrail/internal/repo"
)

const (
	exitDone      = 0
	exitError     = 1
	exitUsage     = 2
	exitConflicts = 3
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
	case errors.Is(err, repo.ErrConflicts):
		return exitConflicts
	default:
		return exitError
	}
}
