package tabletrail

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log"
	"maps"
	"path/filepath"
	"sync"

	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/attached"
	"tabletrail/internal/laptop/committing"
	"tabletrail/internal/laptop/hosts"
	"tabletrail/internal/laptop/readers"
	"tabletrail/internal/laptop/standby"
	"tabletrail/internal/members"
	"tabletrail/internal/query"
	"tabletrail/internal/query/check"
	"tabletrail/internal/query/guard"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/regions"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// Version is the version of this module, and of the program.
const Version = "0.7.0"

// StoredFormat is the version of what this module writes, on a laptop and on a host. It reads every earlier one.
const StoredFormat = format.Version

// Folder is the name of the hidden folder, inside a database's, that holds its data.
const Folder = repo.Folder

// A DB is one laptop's copy of a database. It is safe for concurrent use, and any number of programs may have one
// folder open at once. Readers wait for nobody; writers take turns.
type DB struct {
	// Author, if it is set before first use, signs commits in place of TABLETRAIL_AUTHOR and the settings.
	Author string
	// NeedsName, if it is set before first use, decides whether a commit is refused that would be signed with a login
	// which many people have, such as root. It is told whether the database has a remote.
	NeedsName func(shared bool) bool
	// Linked, if it is set before first use, is told whenever a linked file's edits are taken in, it is refreshed, or either
	// can't be done. The call that tried goes on all the same.
	Linked func(Link)
	// Unsettled, if it is set before first use, is told whenever a revision names a date after which nothing is known to have
	// landed, so that other laptops may get another commit for it. Otherwise the note goes to the standard logger.
	Unsettled func(note string)

	repo        *repo.Repo
	laptop      *laptop.Laptop
	upgradeNote string

	mu    sync.Mutex
	pools map[string]*sql.DB // by revision
}

func repoOptions() repo.Options {
	signer := members.Signer{Key: sync.OnceValues(members.UsersKey), Version: Version}
	return repo.Options{
		Signer: signer, Checks: check.Compile, Views: query.BrokenViews, Renamer: query.RenameInView, Defaults: lite.Draw, Conditions: guard.Check,
		Warden: regions.Warden{},
	}
}

func opened(r *repo.Repo, err error) (*DB, error) {
	if err != nil {
		return nil, err
	}
	db := &DB{repo: r, pools: map[string]*sql.DB{}}
	db.laptop = &laptop.Laptop{Repo: r, Sign: db.sign}
	r.Files.MayEvict = func() bool { return attached.MayEvict(db.laptop) }
	r.Unsettled = db.tellUnsettled
	r.Env.Keys = readers.NewKeyring(r)
	if r.HasOlderMerge() {
		if db.upgradeNote, err = committing.ReopenMerge(context.Background(), db.laptop); err != nil {
			return nil, errors.Join(fmt.Errorf("can't reopen the merge that an earlier release left open, which that release can still finish or abort: %w", err), r.Close())
		}
	}
	return db, nil
}

func (db *DB) tellUnsettled(note string) {
	if db.Unsettled == nil {
		log.Print("tabletrail: ", note)
		return
	}
	db.Unsettled(note)
}

// Init makes an empty database in dir, which is made too if need be, and opens it.
func Init(ctx context.Context, dir string) (*DB, error) {
	if full, err := filepath.Abs(dir); err == nil && isHost(ctx, full) {
		return nil, fmt.Errorf("%s is where a survey is shared, and a database there would stop everybody from joining: choose another folder", dir)
	}
	who, err := repo.Sign(nil)
	if err != nil {
		return nil, err
	}
	if who.Nameless { // nobody can have given their name yet
		who.Author = "tabletrail"
	}
	return opened(repo.Init(ctx, dir, who, repoOptions()))
}

// Open opens the database in dir, or else in the nearest folder above it that has one. The error wraps ErrNotFound
// if there is none. A program that runs for days should reopen it now and then, so that old files can be removed.
func Open(dir string) (*DB, error) { return opened(repo.Find(dir, repoOptions())) }

// Reopener returns a function that calls Open on db's folder, and that outlasts db. The keys that are made up there go
// on from db's, so that new rows stay in the order in which they were added.
func (db *DB) Reopener() func() (*DB, error) {
	dir, keys := db.Dir(), db.repo.Env.KeyMaker
	return func() (*DB, error) {
		again, err := Open(dir)
		if err == nil {
			again.repo.Env.KeyMaker = keys
		}
		return again, err
	}
}

// Close closes the database, and the pools that SQL and At returned. Close their rows and transactions first.
// If what this DB saved has left much garbage, Close first cleans up, which may take a while.
func (db *DB) Close() error { return db.CloseContext(context.Background()) }

// CloseContext is Close, but leaves the cleanup to a later writer once ctx is done.
func (db *DB) CloseContext(ctx context.Context) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	var errs []error
	for _, pool := range db.pools {
		errs = append(errs, pool.Close())
	}
	if ctx.Err() == nil {
		_ = db.repo.Tidy(ctx) // nothing is lost, and the next writer tries again
	}
	return errors.Join(append(errs, db.repo.Close())...)
}

// Changed reports whether this DB has saved a change to the tables, a branch or a merge since it was opened.
func (db *DB) Changed() bool { return db.repo.Changed() }

// Dir returns the database's folder.
func (db *DB) Dir() string { return db.repo.Dir }

// TempDir returns a folder on the database's disk for large temporary files. What is left in it is removed by itself.
func (db *DB) TempDir() string { return db.repo.Env.TempDir() }

// LimitCache sets the most bytes of table data that are kept in memory. Call it before first use.
//
// It saves memory, 30 MB of it by reading the packs' indexes and not mapping them (journal/joined-files.md). There is no
// limit this low by default, since a lander merged 176 backlogs a second with 6 MB and 186 with 96 (journal/queue.md).
// Set one for work that sweeps the tables once beside other programs, as the sync command does.
func (db *DB) LimitCache(bytes int) {
	db.repo.Env.Trees.LimitCache(bytes)
	db.repo.Store.SpareMemory()
}

func (db *DB) sign(w *repo.Work) (repo.Authorship, error) {
	who, err := repo.Sign(w.Metadata.Config)
	if db.Author != "" {
		who.Author = db.Author
		who.Nameless = false
	}
	who.Refused = who.Nameless && db.NeedsName != nil && db.NeedsName(len(w.Metadata.Remotes) > 0)
	return who, err
}

func isHost(ctx context.Context, folder string) bool {
	err := dial.Visitor{}.Try(ctx, repo.Remote{URL: folder}, Key{})
	return err == nil || errors.Is(err, ErrNoHostKey)
}

// CloneOptions say where else a clone can look. The zero value is ready to use.
type CloneOptions struct {
	// Endpoint is the URL of an S3 host other than AWS, or several with commas between.
	Endpoint string
	// Seed is the folder of a nearby copy, from which the clone takes what it can.
	Seed string
}

// Clone copies the database at url, which is s3://BUCKET/PREFIX, gs://, az:// or a folder, into dir, and opens it.
// If it is cut short, the same call goes on from where it was. If the survey has moved away from url, the copy is made
// all the same, and the error wraps ErrClosed. It is also made, with an error, from a restored folder that nobody has recovered.
func Clone(ctx context.Context, url, dir string, o CloneOptions) (*DB, error) {
	stored, err := dial.Address(ctx, url, o.Endpoint, Key{}, dir)
	if err != nil {
		return nil, err
	}
	r, err := hosts.Clone(ctx, stored, dir, o.Seed, hosts.Newcomer{}, repoOptions())
	if err != nil {
		return nil, err
	}
	if err := hosts.RequireCurrentClone(ctx, r); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	db, err := opened(r, nil)
	if err == nil {
		_ = standby.Learn(ctx, db.laptop) // or else its first sync does
	}
	return db, err
}

// UpgradeNote says what opening the database has changed that its user must know, or is empty. It is among the News too.
func (db *DB) UpgradeNote() string { return db.upgradeNote }

// IsEarlierFormat reports whether the copy is still an earlier release's. Its next change, even a Fetch, converts it.
func (db *DB) IsEarlierFormat() bool { return db.repo.IsEarlierFormat() }

// Configure sets "user.name" and "user.email", which sign this copy's commits, and "files.cache", the megabytes of
// fetched files that it keeps, all or nothing. An empty text removes a setting. While names are proved, a curator can't
// take an address under which her laptop is not admitted.
func (db *DB) Configure(settings map[string]string) error {
	return db.laptop.Configure(settings)
}

// Config returns the settings that are set. Unlike State, it also works on a clone that was cut short.
func (db *DB) Config() (map[string]string, error) {
	notes, err := db.repo.Metadata()
	if err != nil {
		return nil, err
	}
	return maps.Clone(notes.Config), nil
}

// Author returns who signs new commits: the DB's Author, else TABLETRAIL_AUTHOR, else the settings, else the login name.
func (s *State) Author() (string, error) {
	who, err := s.db.sign(s.work)
	return who.Author, err
}

// HasName reports whether that is anybody's name, and not just a login which many people have, such as root.
func (s *State) HasName() bool {
	who, _ := s.db.sign(s.work) // an error is about the date
	return !who.Nameless
}

// Remembered returns the folders of the databases that this user has called Remember for, the latest first. Those that
// are not there now are left out.
func Remembered() []string {
	return laptop.Remembered()
}

// Remember puts the database's folder first among those that the page offers when it starts outside any.
func (db *DB) Remember() error {
	return db.laptop.Remember()
}
