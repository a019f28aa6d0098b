package tabletrail

import (
	"context"
	"errors"
	"fmt"
	"io"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/laptop/hosts"
	"tabletrail/internal/laptop/invite"
	"tabletrail/internal/laptop/roster"
	"tabletrail/internal/laptop/standby"
	"tabletrail/internal/members"
	"tabletrail/internal/regions"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/repo"
)

// An Invitation is all that one person needs to join a survey. It holds their key, so it is a secret.
type Invitation struct {
	// Name and Email sign the person's commits.
	Name  string `json:"name"`
	Email string `json:"email,omitempty"`
	// URL and Endpoint are as for Clone.
	URL      string `json:"url"`
	Endpoint string `json:"endpoint,omitempty"`
	// Survey tells the database at that address from any other.
	Survey string `json:"survey"`
	Key    Key    `json:"key,omitzero"`
	// Pass lets one laptop of the person's join the members. It is empty if the invitation admits nobody.
	Pass Pass `json:"pass,omitempty"`
	// First is the survey's first commit, by which any of its carriers is known. Earlier releases left it empty.
	First string `json:"first,omitempty"`
	// Spare says that [DB.AddReader] wrote it, so that its Pass also reads private columns.
	Spare bool `json:"spare,omitempty"`
	// HostKeys open the survey's hosts, if those are encrypted.
	HostKeys Pass `json:"host_keys,omitempty"`
	// Renamings counts the times that the host, or a copy of it, had been named the home again. After the next, the
	// invitation no longer says that its address is the home's.
	Renamings uint16 `json:"renamings,omitempty"`
}

// A Pass is the secret of an invitation. It is never printed.
type Pass = members.Secret

// MaxInvitation is the most bytes that an invitation's file has.
const MaxInvitation = filestore.MarkedWithin

// Title returns a name for the survey that can also be a folder's: the last part of its address.
func (inv Invitation) Title() string {
	return invite.Invitation(inv).Title()
}

// Save writes the invitation to a file that only this user can read. It replaces no file but another invitation.
func (inv Invitation) Save(path string) error {
	return invite.Invitation(inv).Save(path)
}

// SaveAside is Save in two steps. It writes the file under another name, and end then gives it its own, or removes it.
func (inv Invitation) SaveAside(path string) (end func(keep bool) error, err error) {
	return invite.Invitation(inv).SaveAside(path)
}

// Text returns what Save writes.
func (inv Invitation) Text() []byte {
	return invite.Invitation(inv).Text()
}

// FileName returns a name for the invitation's file, which differs for each address and is the same on every system.
func (inv Invitation) FileName() string {
	return invite.Invitation(inv).FileName()
}

// ReadInvitation reads the file that Save wrote.
func ReadInvitation(path string) (Invitation, error) {
	inv, err := invite.ReadInvitation(path)
	return Invitation(inv), err
}

// ParseInvitation reads the text of such a file, which mail or an editor may have given other line ends. Its errors quote none of it.
func ParseInvitation(text []byte) (Invitation, error) {
	inv, err := invite.ParseInvitation(text)
	return Invitation(inv), err
}

// A Key lets one person use a bucket. ID and Secret are S3's access key, or Azure's account and its shared access signature.
// For Google, Secret is the text of a key file. Region is S3's. It is never printed, and never stored with a database.
type Key = dial.Key

// ErrNoKey means that Invite found no key to hand on.
var ErrNoKey = invite.ErrNoKey

// InviteOptions say who is invited, and how they reach the host.
type InviteOptions struct {
	// Person is "Name <mail>", or just the name.
	Person string
	// Remote is the one to join, or empty for the survey's home. URL and Endpoint replace its address, if the person reaches it by another.
	Remote, URL, Endpoint string
	// Key is the person's. NoKey is for a host that needs none, or a person who has their own. EnvironmentKey hands on
	// the one in the environment's variables instead, which is likely this user's own.
	Key                   Key
	NoKey, EnvironmentKey bool
	// Region, unless it is empty, is the only one of the survey's that the person gets. Its host must be within reach.
	Region string
}

// Invite makes an invitation to this database, which must have been synced. It needs no network. It lists the person
// among the members, in a commit of its own: see ShareMembers. A new survey's first invitation also has names proved.
//
// While names are not proved, one who can't change the members gets an invitation that lists nobody.
func (db *DB) Invite(ctx context.Context, o InviteOptions) (inv Invitation, err error) {
	err = db.InviteAll(ctx, []InviteOptions{o}, func(made Invitation) error {
		inv = made
		return nil
	})
	return inv, err
}

// InviteAll is Invite for many, in one commit. It checks all of them, and then gives each invitation to keep. If that
// fails, nobody is listed. The commit may yet fail, so keep should replace no earlier invitation: see SaveAside.
func (db *DB) InviteAll(ctx context.Context, people []InviteOptions, keep func(Invitation) error) error {
	options := seq.Map(people, func(o InviteOptions) invite.Options { return invite.Options(o) })
	keysOf := func(region string) (Pass, error) { return regions.HostKeys(ctx, db.laptop, region, repoOptions()) }
	return invite.All(ctx, db.laptop, options, keysOf, func(inv invite.Invitation) error { return keep(Invitation(inv)) })
}

// ReadStaff reads a list of people to invite, in any format that Import takes. It has the columns name and email, and
// may have key_id and secret for each person's own bucket key, and region if the survey has those. Other columns are passed over. All else, and the key
// of a row that has none, comes from common.
func (db *DB) ReadStaff(ctx context.Context, fileName string, from io.Reader, common InviteOptions) ([]InviteOptions, error) {
	people, err := invite.ReadStaff(ctx, db.laptop, fileName, from, invite.Options(common))
	return seq.MapOrNil(people, func(o invite.Options) InviteOptions { return InviteOptions(o) }), err
}

// JoinOptions say where else Join can look. The zero value is ready to use.
type JoinOptions struct {
	// Seed is as for Clone.
	Seed string
	// From is the folder of a carrier, such as a crew's stick, to clone in place of the invitation's host. It needs no
	// network, and becomes the copy's Origin.
	From string
}

// Join clones the survey of an invitation into dir, and opens it. The copy signs commits with the person's name. Their key is
// kept in this user's own settings folder. If it is cut short, the same call goes on from where it was. If dir holds a copy
// already, Join is Accept. It lists the laptop on the survey's home, which uses the invitation up. If it can't, a sync does.
// The error may wrap ErrUsedInvitation or ErrRevokedInvitation. A used spare still gives a copy that reads, but admits no laptop.
// If the survey has moved away from the invitation's address, the copy is made all the same, and the error wraps ErrClosed.
func Join(ctx context.Context, inv Invitation, dir string, o JoinOptions) (*DB, error) {
	db, err := joinOrAccept(ctx, inv, dir, o)
	if err != nil || o.From != "" {
		return db, err
	}
	if err := hosts.RequireCurrentClone(ctx, db.repo); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	_ = standby.Learn(ctx, db.laptop) // or else its first sync does
	return db, nil
}

func joinOrAccept(ctx context.Context, inv Invitation, dir string, o JoinOptions) (*DB, error) {
	if db, err := opened(repo.Open(dir, repoOptions())); err == nil {
		if err := db.Accept(ctx, inv); err != nil {
			return nil, errors.Join(err, db.Close())
		}
		return db, nil
	}
	db, err := opened(invite.Join(ctx, invite.Invitation(inv), dir, invite.JoinOptions(o), repoOptions()))
	if err != nil {
		return nil, err
	}
	if err := db.recoverIfSpare(ctx, inv); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	if o.From == "" {
		_ = roster.UseUpInvitation(ctx, db.laptop) // each sync tries again
	}
	if o.From != "" && inv.HostKeys != "" { // nothing else may be able to read an encrypted backup, so the copy stays
		if err := invite.CheckBackup(ctx, db.repo, invite.Invitation(inv)); err != nil {
			return nil, errors.Join(fmt.Errorf("%w: %s can only read, since %w", ErrUnfinished, dir, err), db.Close())
		}
	}
	return db, nil
}

// Accept gives a copy the name, the address and the key in an invitation, once the host has taken the key. The error wraps
// ErrOtherDatabase if it is an invitation to another survey.
func (db *DB) Accept(ctx context.Context, inv Invitation) error {
	if err := invite.Accept(ctx, db.laptop, invite.Invitation(inv)); err != nil {
		return err
	}
	return db.recoverIfSpare(ctx, inv)
}

// Try asks the host whether it takes the invitation's key, and holds its survey. It changes nothing.
func (inv Invitation) Try(ctx context.Context) error {
	return invite.Invitation(inv).Try(ctx)
}
