// Package invite makes invitations, writes and reads their files, and lets a laptop join a survey with one.
package invite

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/userdir"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/members"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// invitationFormat is that of one with host keys. Any other is written in the one before, which earlier releases read.
const invitationFormat = 4

// An Invitation is all that one person needs to join a survey.
type Invitation struct {
	Name     string         `json:"name"`
	Email    string         `json:"email,omitempty"`
	URL      string         `json:"url"`
	Endpoint string         `json:"endpoint,omitempty"`
	Survey   string         `json:"survey"`
	Key      dial.Key       `json:"key,omitzero"`
	Pass     members.Secret `json:"pass,omitempty"`
	First    string         `json:"first,omitempty"`
	Spare    bool           `json:"spare,omitempty"`
	HostKeys members.Secret `json:"host_keys,omitempty"`
	// Renamings counts the times that the host, or a copy of it, had been named the home again.
	Renamings uint16 `json:"renamings,omitempty"`
}

// invitationFile is an Invitation as it is written. Check shows whether it has been changed by accident.
type invitationFile struct {
	Format int    `json:"tabletrail_invitation"`
	Note   string `json:"note"`
	Invitation
	Check string `json:"check"`
}

func (inv Invitation) check() string {
	fields := []string{inv.Name, inv.Email, inv.URL, inv.Endpoint, inv.Survey, inv.Key.ID, inv.Key.Secret, inv.Key.Region}
	if inv.Pass != "" {
		fields = append(fields, string(inv.Pass))
	}
	if inv.First != "" {
		fields = append(fields, inv.First)
	}
	if inv.HostKeys != "" {
		fields = append(fields, string(inv.HostKeys))
	}
	if inv.Renamings > 0 {
		fields = append(fields, fmt.Sprint(inv.Renamings))
	}
	return chunk.Sum([]byte(strings.Join(fields, "\x00"))).Short()
}

func (inv Invitation) format() int {
	if inv.HostKeys == "" {
		return invitationFormat - 1
	}
	return invitationFormat
}

func (inv Invitation) invited() crypt.Invited {
	return crypt.Invited{Keys: inv.HostKeys, Pass: inv.Pass}
}

// author returns the person as their commits name them.
func (inv Invitation) author() string {
	if inv.Email == "" {
		return inv.Name
	}
	return inv.Name + " <" + inv.Email + ">"
}

// Title returns a name for the survey that can also be a folder's: the last part of its address.
func (inv Invitation) Title() string {
	parts := strings.FieldsFunc(inv.URL, func(r rune) bool { return r < ' ' || strings.ContainsRune(`/\:*?"<>|`, r) })
	if len(parts) == 0 {
		return "survey"
	}
	return cmp.Or(strings.Trim(parts[len(parts)-1], ". "), "survey")
}

// Save writes the invitation to a file that only this user can read.
func (inv Invitation) Save(path string) error {
	if err := checkInvitationPath(path); err != nil {
		return err
	}
	return userdir.WritePrivate(path, inv.Text())
}

// SaveAside is Save in two steps.
func (inv Invitation) SaveAside(path string) (end func(keep bool) error, err error) {
	if err := checkInvitationPath(path); err != nil {
		return nil, err
	}
	aside := filepath.Join(filepath.Dir(path), ".tabletrail-"+rand.Text()+".tmp")
	return func(keep bool) error {
		if keep {
			return disk.Move(disk.OS, aside, path)
		}
		return os.Remove(aside)
	}, userdir.WritePrivate(aside, inv.Text())
}

func checkInvitationPath(path string) error {
	if full, _ := filepath.Abs(path); slices.Contains(strings.Split(filepath.ToSlash(full), "/"), repo.Folder) {
		return fmt.Errorf("%s is inside a database, whose copies would carry the key: choose another folder", path)
	}
	there, err := ReadInvitation(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is there already, and is no invitation: choose another name", path)
	}
	if there.Spare {
		return fmt.Errorf("%s is the spare of a group of readers, which can't be replaced: choose another name", path)
	}
	return nil
}

// Text returns what Save writes.
func (inv Invitation) Text() []byte {
	var text bytes.Buffer
	out := json.NewEncoder(&text)
	out.SetEscapeHTML(false)
	out.SetIndent("", "  ")
	note := "Start tabletrail, and drop this file on its page. It is for you alone: delete it afterwards."
	if inv.Spare {
		note = spareNote
	}
	_ = out.Encode(invitationFile{inv.format(), note, inv, inv.check()}) // it has only plain values
	return text.Bytes()
}

// FileName returns a name for the invitation's file, which differs for each address and is the same on every system.
func (inv Invitation) FileName() string {
	address := inv.Address()
	plain := strings.Map(func(r rune) rune {
		if r >= 'a' && r <= 'z' || r >= '0' && r <= '9' || strings.ContainsRune("@.-_", r) {
			return r
		}
		return '_'
	}, address)
	if plain != address || len(plain) > 100 || !strings.Contains(plain, "@") || plain[0] == '.' || plain[0] == '-' {
		plain = fmt.Sprintf("%s-%.60s", chunk.Sum([]byte(address)).Short(), plain)
	}
	return plain + ".invitation"
}

// ReadInvitation reads the file that Save wrote.
func ReadInvitation(path string) (Invitation, error) {
	f, err := os.Open(path)
	if err != nil {
		return Invitation{}, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, filestore.MarkedWithin+1))
	if err != nil {
		return Invitation{}, err
	}
	inv, err := ParseInvitation(text)
	if err != nil {
		return inv, fmt.Errorf("%s: %w", path, err)
	}
	return inv, nil
}

// ParseInvitation reads the text of such a file, which mail or an editor may have given other line ends.
func ParseInvitation(text []byte) (Invitation, error) {
	if len(text) > filestore.MarkedWithin || !bytes.Contains(text, []byte(filestore.InvitationMark)) {
		return Invitation{}, errors.New("this file is no invitation to a survey")
	}
	var file invitationFile
	err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\uFEFF")), &file)
	switch {
	case file.Format > invitationFormat:
		return Invitation{}, errors.New("this invitation was made by a newer tabletrail: upgrade this one")
	case err != nil || file.Format < 1 || file.Check != file.check():
		return Invitation{}, errors.New("this invitation has been damaged or edited: ask for it to be sent again")
	}
	return file.Invitation, nil
}
