package tabletrail

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/laptop/committing"
	"tabletrail/internal/laptop/hosts"
	"tabletrail/internal/laptop/standby"
	"tabletrail/internal/laptop/syncing"
	"tabletrail/internal/regions"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// Origin is the remote that a clone is made from. Methods use it where they are given an empty name, but see UsualRemote.
const Origin = repo.Origin

// UsualRemote returns the remote that an empty name stands for where work is sent or fetched. It is Origin, unless that
// is known to take no work, and SetHome has named another remote on this copy.
func (db *DB) UsualRemote() string { return db.laptop.UsualRemote() }

// A Remote is this copy's name for a host.
type Remote struct {
	Name string
	// URL and Endpoint are as for Clone.
	URL, Endpoint string
	// HasKey means that a key was given for it, which is kept in its user's settings folder.
	HasKey bool
	// Reached means that something has been fetched from it.
	Reached bool
	// Rewound means that it was found to have lost changes.
	Rewound bool
	// Home and Carrier say what it is to the survey. Neither is set until it has been reached.
	Home, Carrier bool
	// Standby is set for the carrier that is the survey's standby.
	Standby bool
	// Encrypted means that it is so, or will be if it turns out to be empty.
	Encrypted bool
}

// Remotes returns the remotes in order of name. Unlike State, it also works on a clone that was cut short.
func (db *DB) Remotes() ([]Remote, error) {
	notes, err := db.repo.Metadata()
	if err != nil {
		return nil, err
	}
	return remotesOf(notes), nil
}

// Remotes returns the remotes in order of name.
func (s *State) Remotes() []Remote { return remotesOf(s.work.Metadata) }

func remotesOf(notes *repo.Metadata) []Remote {
	return seq.Map(slices.Sorted(maps.Keys(notes.Remotes)), func(name string) Remote {
		stored := notes.Remotes[name]
		return Remote{
			Name: name, URL: stored.URL, Endpoint: stored.Endpoint, HasKey: stored.Key != "", Reached: !stored.Branches.IsZero(),
			Rewound: stored.Rewound, Home: stored.Role == repo.Home, Carrier: stored.Role == repo.Carrier, Encrypted: notes.IsEncrypted(name),
			Standby: standby.IsAt(notes, name),
		}
	})
}

// RemoteBranches returns the head of each branch that a remote had when it was last fetched from.
func (s *State) RemoteBranches(remote string) (map[string]Hash, error) {
	branches, err := s.work.Metadata.RemoteBranches(cmp.Or(remote, Origin))
	return hashesOf(branches), err
}

// RequireAbsolute refuses a host's address if it is a relative path, for a caller whose user has no current folder.
func RequireAbsolute(url string) error { return dial.RequireFull(url) }

// AddRemote names a host to share the database through; url and endpoint are as for Clone.
func (db *DB) AddRemote(ctx context.Context, name, url, endpoint string) error {
	return hosts.AddRemote(ctx, db.laptop, name, url, endpoint)
}

// SetRemote is AddRemote, but also corrects the address of a remote that has never been reached.
func (db *DB) SetRemote(ctx context.Context, name, url, endpoint string) error {
	return hosts.SetRemote(ctx, db.laptop, name, url, endpoint)
}

// RemoveRemote forgets a host, which itself is left as it is. It refuses a carrier from which this copy still has others'
// work or files to take home, and a host to which it has yet to give back lost work.
func (db *DB) RemoveRemote(name string) error {
	return hosts.RemoveRemote(db.laptop, name)
}

// DiscardRemote is RemoveRemote that leaves such work on the carrier.
func (db *DB) DiscardRemote(name string) error {
	return hosts.DiscardRemote(db.laptop, name)
}

// A RemoteChange says what ChangeRemote changes. What is nil stays as it is.
type RemoteChange struct {
	URL, Endpoint *string
	// Key is kept in this user's own settings folder. The zero Key removes it from there, so that the environment's is used.
	Key *Key
}

// ChangeRemote gives a remote another address or key, once the host has taken that, and has shown that it holds the same
// survey. What this copy knows of the host stays, so only what is new there is fetched. Only to remove a key needs no network.
func (db *DB) ChangeRemote(ctx context.Context, name string, change RemoteChange) error {
	return hosts.ChangeRemote(ctx, db.laptop, name, hosts.RemoteChange(change))
}

// AddRemoteWithKey is AddRemote for a bucket whose key is to be kept in this user's own settings folder. The host must take it,
// unless it is zero.
func (db *DB) AddRemoteWithKey(ctx context.Context, name, url, endpoint string, key Key) error {
	return hosts.AddRemoteWithKey(ctx, db.laptop, name, url, endpoint, key, false)
}

// AddEncryptedRemote is AddRemoteWithKey for a host that is to be encrypted, so that only invited laptops can read it. It
// must be empty, or encrypted already. Every host that the survey gets afterwards is encrypted too.
func (db *DB) AddEncryptedRemote(ctx context.Context, name, url, endpoint string, key Key) error {
	return hosts.AddRemoteWithKey(ctx, db.laptop, name, url, endpoint, key, true)
}

// A survey has one home, the host that applies its rules. Every other remote is a carrier, such as a crew's stick. A
// Sync with a carrier shares work among the crew, and the next Sync of any of them with the home takes it all along.
// A copy of the home, and a former home, can only be read.

// HomeOptions say how SetHome may go about it. The zero value is ready to use.
type HomeOptions struct {
	// Force goes on although the old home can't be told. If that is still in use, the survey has two homes until a copy
	// that knows of the move syncs with it.
	Force bool
	// Also moves nothing, and says that the remote is the present home under another address. It needs no network. Never say
	// so of a copy of the home's files: work that is saved there would not reach the survey.
	Also bool
}

// SetHome makes a remote the survey's home. It answers ErrWhichHome, which needs no network, or moves the home: the new
// one gets all that the old one has, and that takes no more work. A full copy moves the regions too. The error may wrap ErrNotCurator.
// If the remote is the standby, every copy follows by itself, and this one then has the new home under the old one's name.
func (db *DB) SetHome(ctx context.Context, name string, o HomeOptions) error {
	switch {
	case o.Also && o.Force:
		return errors.New("a remote is either the present home or a new one, so 'also' and 'force' don't go together")
	case o.Also:
		return hosts.NameAddress(ctx, db.laptop, name)
	}
	return regions.SetHome(ctx, db.laptop, name, o.Force, repoOptions())
}

// HomeAddress returns the address at which the survey's home was named, or nothing if this copy has heard of no home.
func (s *State) HomeAddress() (string, error) {
	home, err := format.DecodeHome(s.work.Metadata.Home)
	return home.Address, err
}

// Fetch downloads all that was saved on a remote before the call, and changes no table. It returns the hash of each
// of the remote's branches.
func (db *DB) Fetch(ctx context.Context, remote string) (map[string]string, error) {
	defer db.obey(ctx)
	branches, err := db.laptop.FetchNewest(ctx, cmp.Or(remote, db.UsualRemote()))
	if err != nil {
		return nil, err
	}
	hashes := make(map[string]string, len(branches))
	for name, h := range branches {
		hashes[name] = h.String()
	}
	return hashes, nil
}

// Queued returns how many syncs were saved on a remote and not merged yet, when it was last fetched from.
func (db *DB) Queued(remote string) (int, error) {
	notes, err := db.repo.Metadata()
	if err != nil {
		return 0, err
	}
	return notes.Remotes[cmp.Or(remote, db.UsualRemote())].Queued, nil
}

// Pull fetches, and merges a remote's branch into the current one, which an empty name stands for. Unlike Sync, it
// brings a clash to this copy.
func (db *DB) Pull(ctx context.Context, remote, branch string) (MergeResult, error) {
	defer db.links().Refresh(ctx)
	defer db.obey(ctx)
	return mergeResult(committing.Pull(ctx, db.laptop, remote, branch))
}

// A PushResult is what a push did.
type PushResult struct {
	Remote string `json:"remote"`
	// Branch is the name of the branch or tag, and Commit its hash.
	Branch string `json:"branch"`
	Commit string `json:"commit"`
	// Moved is false if the host had the commit there already.
	Moved bool `json:"moved"`
	// FilesSent counts the files of FILE cells that followed the commits.
	FilesSent int `json:"files_sent,omitempty"`
}

// Push saves a branch or a tag on a remote, without merging; an empty name stands for the current branch. The error
// may wrap ErrNotFastForward, ErrNotCurator, ErrPlainValues, ErrUnknownOutcome, ErrUnreachable or ErrFilesUnsent.
func (db *DB) Push(ctx context.Context, remoteName, name string) (PushResult, error) {
	before := db.dividedHead()
	if err := regions.NotePrivacy(ctx, db.laptop, before); err != nil {
		return PushResult{}, err
	}
	done, err := syncing.Push(ctx, db.laptop, remoteName, name)
	if after := db.dividedHead(); done.Moved && after != nil && after.Hash.String() == done.Commit {
		err = errors.Join(err, untold(regions.TellOfPrivacy(ctx, db.laptop, before, after.Hash, repoOptions())))
	}
	return PushResult(done), err
}

// DeleteRemoteBranch deletes a branch from a host, where its commits stay readable. It reports whether the branch was there.
func (db *DB) DeleteRemoteBranch(ctx context.Context, remoteName, branch string) (deleted bool, err error) {
	return syncing.DeleteRemoteBranch(ctx, db.laptop, remoteName, branch)
}
