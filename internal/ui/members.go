package ui

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"strings"

	"tabletrail"
)

type roll struct {
	Members []tabletrail.Member `json:"members"`
	// NeedsKey says that the host is a bucket, so that an invitation takes a key to it.
	NeedsKey bool `json:"needs_key"`
	// Regions are those that somebody can be invited to.
	Regions []string `json:"regions"`
}

func listMembers(ctx context.Context, state *tabletrail.State, _ nothing) (roll, error) {
	all, errMembers := state.Members(ctx)
	regions, err := state.RegionNames()
	shown := roll{Members: all, Regions: append([]string{}, regions...)}
	for _, r := range state.Remotes() {
		shown.NeedsKey = shown.NeedsKey || r.Name == mainPlace(state.Remotes()) && strings.Contains(r.URL, "://")
	}
	return shown, errors.Join(errMembers, err)
}

// A memberChange is what became of a change to the members, which is committed in any case.
type memberChange struct {
	// Shared says that it has landed. Otherwise it goes with the next sync.
	Shared bool `json:"shared"`
}

func share(ctx context.Context, db *tabletrail.DB) memberChange {
	shared, _ := db.ShareMembers(ctx) // the next sync tells of a failure
	return memberChange{shared}
}

// An inviteRequest names one person, or has the file of a staff list.
type inviteRequest struct {
	Name, Email   string
	ListName      string
	List          []byte
	KeyID, Secret string
	NoKey         bool
	// Region is empty for the whole survey. A list's own column wins over it.
	Region string
}

// invitations are a file to save: one invitation, or an archive of several.
type invitations struct {
	memberChange
	People   int    `json:"people"`
	FileName string `json:"file_name"`
	Address  string `json:"address"`
}

func (s *Server) invite(ctx context.Context, db *tabletrail.DB, in inviteRequest) (out invitations, err error) {
	people, err := in.people(ctx, db)
	if err != nil {
		return out, err
	}
	var made []tabletrail.Invitation
	err = db.InviteAll(ctx, people, func(inv tabletrail.Invitation) error {
		made = append(made, inv)
		return nil
	})
	if errors.Is(err, tabletrail.ErrNoKey) {
		return out, errors.New("give a key to the bucket, or say that they have their own")
	}
	if err != nil {
		return out, err
	}
	name, content := made[0].FileName(), made[0].Text()
	if in.ListName != "" {
		name = "invitations.zip"
		content, err = archive(made)
	}
	change := share(ctx, db)
	return invitations{memberChange: change, People: len(made), FileName: name, Address: s.downloads.offer(name, content)}, err
}

func (in inviteRequest) people(ctx context.Context, db *tabletrail.DB) ([]tabletrail.InviteOptions, error) {
	remotes, err := db.Remotes()
	if err != nil {
		return nil, err
	}
	o := tabletrail.InviteOptions{Remote: mainPlace(remotes), Key: address{KeyID: in.KeyID, Secret: in.Secret}.key(), NoKey: in.NoKey, Region: in.Region}
	if in.ListName != "" {
		return db.ReadStaff(ctx, in.ListName, bytes.NewReader(in.List), o)
	}
	o.Person = in.Name + " <" + in.Email + ">"
	return []tabletrail.InviteOptions{o}, nil
}

func archive(made []tabletrail.Invitation) ([]byte, error) {
	var data bytes.Buffer
	files := zip.NewWriter(&data)
	for _, inv := range made {
		header := &zip.FileHeader{Name: inv.FileName(), Method: zip.Deflate}
		header.SetMode(0o600)
		file, err := files.CreateHeader(header)
		if err == nil {
			_, err = file.Write(inv.Text())
		}
		if err != nil {
			return nil, err
		}
	}
	err := files.Close()
	return data.Bytes(), err
}

// A laptopRequest names a person, and one of their laptops if it has a key.
type laptopRequest struct{ Email, Key string }

func revoke(ctx context.Context, db *tabletrail.DB, in laptopRequest) (memberChange, error) {
	if _, err := db.Revoke(ctx, in.Email, in.Key); err != nil {
		return memberChange{}, err
	}
	return share(ctx, db), nil
}

// A listRequest has the file of a list of people.
type listRequest struct {
	ListName string
	List     []byte
}

func revokeList(ctx context.Context, db *tabletrail.DB, in listRequest) (memberChange, error) {
	people, err := db.ReadAddresses(ctx, in.ListName, bytes.NewReader(in.List))
	if err == nil {
		_, err = db.RevokeAll(ctx, people)
	}
	if err != nil {
		return memberChange{}, err
	}
	return share(ctx, db), nil
}

func admit(ctx context.Context, db *tabletrail.DB, in laptopRequest) (memberChange, error) {
	if _, err := db.Admit(ctx, in.Email, in.Key); err != nil {
		return memberChange{}, err
	}
	return share(ctx, db), nil
}

// A vouching is a member's word for a curator's new laptop. It counts once Shared is set, or after the next sync.
type vouching struct {
	memberChange
	Code string `json:"code"`
}

func vouch(ctx context.Context, db *tabletrail.DB, in laptopRequest) (vouching, error) {
	code, err := db.Vouch(ctx, in.Email, strings.TrimSpace(in.Key))
	if err != nil {
		return vouching{}, err
	}
	return vouching{share(ctx, db), code}, nil
}

// endWarnings settles them for everyone, or with Here drops them on this laptop.
func endWarnings(ctx context.Context, db *tabletrail.DB, in struct{ Here bool }) (memberChange, error) {
	if in.Here {
		return memberChange{}, db.BelieveMain()
	}
	if err := db.SettleWarnings(ctx, false); err != nil {
		return memberChange{}, err
	}
	return share(ctx, db), nil
}
