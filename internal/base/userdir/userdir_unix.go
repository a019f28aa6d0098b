//go:build !windows

package userdir

import (
	"os"
	"path/filepath"
)

func folder() (string, error) {
	dir, err := os.UserConfigDir()
	return filepath.Join(dir, "tabletrail"), err
}

func createPrivate(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}
