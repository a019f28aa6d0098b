package files

import (
	"errors"
	"io"

	"tabletrail/internal/data/filestore"
)

var errInvitation = errors.New("this file is an invitation, and no table: to import it would share its key with everyone")

// isInvitation reports whether a file is one, or has one near its start.
func isInvitation(data io.ReaderAt) bool {
	start := make([]byte, filestore.MarkedWithin)
	n, _ := data.ReadAt(start, 0) // whoever reads it next meets the error
	return filestore.IsInvitation(start[:n])
}
