package filestore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"tabletrail/internal/base/userdir"
)

// InvitationMark is the first member's name in every invitation, and in no other file.
const InvitationMark = `"tabletrail_invitation"`

// MarkedWithin is how many of a file's first bytes IsInvitation needs.
const MarkedWithin = 64

var (
	errInvitation = errors.New("it is an invitation: to attach it would share its key with everyone")
	errSettings   = errors.New("it is among this user's settings, which hold secret keys")
)

// IsInvitation reports whether a file starts as an invitation does.
func IsInvitation(start []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(start, "\uFEFF{ \t\r\n"), []byte(InvitationMark+":"))
}

// CheckNotSetting returns an error if a path leads into the folder that has this user's keys.
func CheckNotSetting(path string) error {
	setting, _ := userdir.Path("any")
	folder, err := os.Stat(filepath.Dir(setting))
	if setting == "" || err != nil {
		return nil //nolint:nilerr // there are no keys to find
	}
	if path, err = filepath.Abs(path); err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for ; err == nil && filepath.Dir(path) != path; path = filepath.Dir(path) {
		if info, err := os.Stat(path); err == nil && os.SameFile(info, folder) {
			return errSettings
		}
	}
	return err
}
