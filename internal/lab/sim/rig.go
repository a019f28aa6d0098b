package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/check"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

// Dir is where a rig's database is on its disk.
const Dir = "db"

// A Rig is a laptop outside any World, which a test works by hand: a disk that can fail, and any bucket as its origin.
// Nobody audits it, so the test may damage either. Each call stands for one run of the program.
type Rig struct {
	T    testing.TB
	Disk *crashfs.FS
	Host bucket.Bucket
}

// Must fails the test on an error.
func (l *Rig) Must(err error) {
	l.T.Helper()
	if err != nil {
		l.T.Fatal(err)
	}
}

// Who signs every commit.
func Who() repo.Authorship { return repo.Authorship{Author: "Ada", Time: time.Now()} }

func (l *Rig) options() repo.Options { return repo.Options{FS: l.Disk, Checks: check.Compile} }

// Found returns a laptop that has made a database with these rows, and synced it to an empty host.
func Found(t testing.TB, host bucket.Bucket, rows Rows) *Rig {
	t.Helper()
	l := &Rig{t, crashfs.New(), host}
	r, err := repo.Init(t.Context(), Dir, Who(), l.options())
	l.Must(err)
	l.Must(addRemote(r, origin))
	l.Must(r.Edit(t.Context(), func(w *repo.Work) (err error) {
		w.Data, err = addNotes(w.Data)
		return err
	}))
	l.Must(r.Close())
	l.Save(rows)
	return l
}

// Clone returns a new laptop with a copy of what l's host has.
func (l *Rig) Clone() *Rig {
	l.T.Helper()
	clone := &Rig{l.T, crashfs.New(), l.Host}
	l.Must(clone.RunClone())
	return clone
}

// RunClone clones the host onto l's disk, or goes on doing so.
func (l *Rig) RunClone() error {
	r, err := openDatabase(repo.Create, Dir, l.options())
	if err != nil {
		return err
	}
	return errors.Join(l.cloneInto(r), r.Close())
}

func (l *Rig) cloneInto(r *repo.Repo) error {
	if err := addRemote(r, origin); err != nil {
		return err
	}
	client, err := remote.New(r, origin, l.Host, remote.Options{})
	if err != nil {
		return err
	}
	return client.Clone(l.T.Context())
}

// Copy returns a laptop with a copy of l's folder.
func (l *Rig) Copy() *Rig { return &Rig{l.T, l.Disk.PowerCut(0), l.Host} }

// Via returns the same laptop on another link.
func (l *Rig) Via(host bucket.Bucket) *Rig { return &Rig{l.T, l.Disk, host} }

// Run runs one command.
func (l *Rig) Run(command func(context.Context, *repo.Repo) error) error {
	r, err := openDatabase(repo.Open, Dir, l.options())
	if err != nil {
		return err
	}
	if err = command(l.T.Context(), r); err == nil {
		_ = r.Tidy(l.T.Context()) // as the program does
	}
	_ = r.Close() // what the command reported stands
	return err
}

// Online runs one command that deals with the host.
func (l *Rig) Online(command func(context.Context, *repo.Repo, *remote.Client) error) error {
	return l.Run(func(ctx context.Context, r *repo.Repo) error {
		h, err := remote.New(r, origin, l.Host, remote.Options{})
		if err != nil {
			return err
		}
		return command(ctx, r, h)
	})
}

// Edit runs one command that changes the work.
func (l *Rig) Edit(change func(context.Context, *repo.Work) error) error {
	return l.Run(func(ctx context.Context, r *repo.Repo) error {
		return r.Edit(ctx, func(w *repo.Work) error { return change(ctx, w) })
	})
}

// Commit changes rows, and commits.
func (l *Rig) Commit(change Rows) error {
	return l.Edit(func(ctx context.Context, w *repo.Work) error {
		if err := Write(ctx, w, change); err != nil {
			return err
		}
		return w.Commit(ctx, Who(), fmt.Sprint("Change ", len(change), " rows"))
	})
}

// Sync syncs. A laptop that lacks any saved work afterwards is an error too.
func (l *Rig) Sync() (report land.Report, err error) {
	err = l.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
		if report, err = land.Sync(ctx, h, land.Options{Who: Who()}); err != nil {
			return err
		}
		return cmp.Or(report.Behind, report.LargeWaits)
	})
	return report, err
}

// Save commits a change, if there is one, and syncs. Both must succeed.
func (l *Rig) Save(change Rows) land.Report {
	l.T.Helper()
	if len(change) > 0 {
		l.Must(l.Commit(change))
	}
	report, err := l.Sync()
	l.Must(err)
	return report
}

// Fetch fetches.
func (l *Rig) Fetch() error {
	return l.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error { return h.Fetch(ctx) })
}

// Rows reads the table at a revision, or for "" that of the working set.
func (l *Rig) Rows(revision string) Rows {
	l.T.Helper()
	rows := Rows{}
	l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
		w, err := r.View()
		if err != nil {
			return err
		}
		data := w.Data
		if revision != "" {
			if data, err = w.DataAt(ctx, revision); err != nil {
				return err
			}
		}
		return scan(data, Table, func(row *table.Row) { rows[row.Column(0).Int()] = string(row.Column(1).Bytes()) })
	}))
	return rows
}

// Expect fails the test unless the table at a revision is these changes, made in order.
func (l *Rig) Expect(revision string, changes ...Rows) {
	l.T.Helper()
	if got, want := l.Rows(revision), Join(changes...); !maps.Equal(got, want) {
		l.T.Fatalf("%q has %d rows, which are not the %d expected", revision, len(got), len(want))
	}
}

// Verify fails the test if the laptop's database is damaged.
func (l *Rig) Verify() {
	l.T.Helper()
	l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
		v, err := r.Verify(ctx)
		return errors.Join(append(v.Damage, err)...)
	}))
}

// Audit verifies the host, and repairs it if asked.
func (l *Rig) Audit(repair bool) (v upkeep.Verified) {
	l.T.Helper()
	l.Must(l.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) (err error) {
		v, err = upkeep.Verify(ctx, h, repair)
		return err
	}))
	return v
}

// ExpectHost fails the test unless the host is undamaged, and a new clone has these changes on main.
func (l *Rig) ExpectHost(changes ...Rows) {
	l.T.Helper()
	clone := l.Clone()
	clone.Expect("main", changes...)
	l.Must(errors.Join(clone.Audit(false).Damage...))
}

// Clean cleans the host.
func (l *Rig) Clean(o upkeep.CleanOptions) (c upkeep.Cleaned, err error) {
	err = l.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
		c, err = upkeep.Clean(ctx, h, o)
		return err
	})
	return c, err
}

// Scratch damages copy n, from 0, of a text in the laptop's packs, and reports whether there were that many.
func (l *Rig) Scratch(text string, n int) bool {
	names, err := l.Disk.ReadDir(repo.StoreDir(Dir))
	l.Must(err)
	for _, name := range names {
		if filepath.Ext(name) != ".pack" {
			continue
		}
		path := filepath.Join(repo.StoreDir(Dir), name)
		data, err := disk.ReadFile(l.Disk, path)
		l.Must(err)
		for rest := data; bytes.Contains(rest, []byte(text)); n-- {
			rest = rest[bytes.Index(rest, []byte(text))+1:]
			if n == 0 {
				rest[0] ^= 1
				l.Must(disk.WriteAtomic(l.Disk, path, data))
				return true
			}
		}
	}
	return false
}

// Bubble runs a test in parallel with others, on a clock of its own that skips all waits.
func Bubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	warmUp()
	t.Parallel()
	synctest.Test(t, test)
}

// Index is a command that brings the index up to date, as a query does.
func Index(ctx context.Context, r *repo.Repo) error {
	w, err := r.View()
	if err != nil {
		return err
	}
	return errors.Join(r.Env.Indexes.Refresh(ctx, w.Data), w.KeepIndexes())
}
