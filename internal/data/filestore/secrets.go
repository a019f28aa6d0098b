package filestore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"

	"tabletrail/internal/base/userdir"
)

// InvitationMark is a member's name in every invitation, and in no other file.
const InvitationMark = `"tabletrail_invitation"`

// MarkedWithin is how many of a file's first bytes IsInvitation needs. No invitation is longer.
const MarkedWithin = 64 << 10

var markedMember = regexp.MustCompile(InvitationMark + `\s*:`)

var (
	errInvitation = errors.New("it is an invitation: to attach it would share its key with everyone")
	errSettings   = errors.New("it is among this user's settings, which hold secret keys")
)

// IsInvitation reports whether a file has that member near its start, as an invitation does in any order or inside a mail.
func IsInvitation(start []byte) bool { return markedMember.Match(start) }

// checkNoCopyOfKeys returns an error if a file's first bytes are all of one of this user's settings, as those of a copy or
// a hard link are.
func checkNoCopyOfKeys(start []byte) error {
	setting, err := userdir.Path("any")
	if err != nil || len(start) == MarkedWithin || !bytes.HasPrefix(start, []byte("{")) {
		return nil //nolint:nilerr // there are no keys to find
	}
	entries, _ := os.ReadDir(filepath.Dir(setting)) // likewise
	for _, entry := range entries {
		if content, _ := os.ReadFile(filepath.Join(filepath.Dir(setting), entry.Name())); bytes.Equal(content, start) {
			return errSettings
		}
	}
	return nil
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
