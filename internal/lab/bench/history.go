package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/bucket/folder"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/query"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

// The history's table has this many rows. Its syncs change all but the first few, in turn.
const (
	historyRows = 10_000
	quietRows   = 10
)

// History times commands after each number of syncs. Two laptops take turns to change one cell and sync, so every
// sync also makes a merge commit. The syncs are made in this process, by this build's code, unless ByProgram is set.
func History(b *bench) {
	host := b.path("host")
	laptops := [2]*proc.Laptop{b.laptop(b.Program, "a"), b.laptop(b.Program, "b")}
	db, t := laptops[0], grid{historyRows, leastColumns}
	b.run(db, "init")
	b.run(db, "import", "t", b.file(t, false), "--key", "id")
	b.run(db, "commit", "-m", "Import")
	b.commit(db, "UPDATE t SET n = -1 WHERE id = 1")
	b.run(db, "branch", "old")
	b.run(db, "remote", "add", "origin", host)
	b.run(db, "push")
	b.run(laptops[1], "clone", host, ".")
	done := 0
	for _, syncs := range slices.Sorted(slices.Values(b.Syncs)) {
		for ; b.ByProgram && done < syncs && b.err == nil; done++ {
			b.sql(laptops[done%2], countStatement(done))
			b.run(laptops[done%2], "sync", "-m", "Count")
		}
		for done < syncs && b.err == nil {
			next := min(syncs, done+1000)
			b.ok(makeSyncs(b.ctx, host, laptops, done, next))
			done = next
		}
		b.timeHistory(host, laptops, syncs, t.sum(t.n)-t.n(1)-1+syncs)
	}
}

func (b *bench) timeHistory(host string, laptops [2]*proc.Laptop, syncs, total int) {
	db := laptops[0]
	other := laptops[1]
	column := fmt.Sprint(syncs, " syncs")
	note := func(row string, t timing) timing {
		b.record(row, column, t)
		return t
	}
	b.run(other, "sync")
	b.run(db, "sync")
	b.same("the sum of all edits", b.sql(db, "SELECT sum(n) FROM t").body(), total)
	note("status", b.saying(b.read(db, "status"), "nothing to commit"))
	note("log -n 20", b.saying(b.read(db, "log", "-n", "20"), "Count"))
	note("blame, of a row from the start", b.saying(b.read(db, "blame", "t", "1"), "Import"))
	note("log of that row", b.saying(b.read(db, "log", "--table", "t", "--key", "1"), "-> -1"))
	b.same("trail_history", note("trail_history of that row", b.query(db, "SELECT count(*) FROM trail_history_t WHERE id = 1")).body(), 2)
	b.same("--at", note("sql --at the start", b.read(db, "sql", "--at", "old", "--format", "csv", "SELECT n FROM t WHERE id = 1")).body(), -1)

	var commits, merges, synced []timing
	for round := range 5 {
		mark := fmt.Sprintf("%d-%d", syncs, round)
		b.run(db, "branch", mark, "old")
		b.run(db, "switch", mark)
		b.commit(db, "UPDATE t SET label = '"+mark+"' WHERE id = 2")
		merges = append(merges, b.run(db, "merge", "main"))
		b.same("the merge", b.sql(db, "SELECT sum(n), sum(label = '"+mark+"') FROM t").body(), fmt.Sprint(total, ",1"))
		b.run(db, "switch", "main")

		b.commit(other, "UPDATE t SET label = '"+mark+"' WHERE id = 3")
		b.run(other, "sync")
		b.sql(db, "UPDATE t SET label = '"+mark+"' WHERE id = 4")
		commits = append(commits, b.run(db, "commit", "-m", "Label"))
		synced = append(synced, b.run(db, "sync"))
		b.same("the sync", b.sql(db, "SELECT count(*) FROM t WHERE label = '"+mark+"'").body(), 2)
	}
	note("one cell: commit", median(commits))
	note("merge whose base is the start", median(merges))
	note("one cell: sync that merges", median(synced))
	b.record("manifest", column, inBytes(b.size(filepath.Join(host, "manifest"))))
	b.record("laptop's folder", column, inBytes(b.size(db.Dir)))
	clone := b.laptop(b.Program, "clone")
	note("clone, from a folder", b.run(clone, "clone", host, "."))
	b.same("the clone's hash", b.hash(clone), b.hash(db))
}

// countStatement is the edit of sync number n.
func countStatement(n int) string {
	return fmt.Sprint("UPDATE t SET n = n + 1 WHERE id = ", quietRows+1+n%(historyRows-quietRows))
}

// makeSyncs makes the syncs with these numbers.
func makeSyncs(ctx context.Context, host string, laptops [2]*proc.Laptop, from, to int) (err error) {
	files, err := folder.Open(host, folder.Options{FS: unsynced{disk.OS}})
	if err != nil {
		return err
	}
	var repos [2]*repo.Repo
	for i, l := range laptops {
		if repos[i], err = repo.Open(l.Dir, repo.Options{FS: unsynced{disk.OS}}); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, repos[i].Tidy(ctx), repos[i].Close()) }()
	}
	for n := from; n < to; n++ {
		r := repos[n%2]
		who := repo.Authorship{Author: laptops[n%2].Name, Time: time.Now()}
		session := query.NewSession(r, query.Options{})
		_, err := session.Exec(ctx, countStatement(n))
		session.Close()
		if err != nil {
			return err
		}
		if err := r.Edit(ctx, func(w *repo.Work) error { return w.Commit(ctx, who, "Count") }); err != nil {
			return err
		}
		h, err := remote.New(r, repo.Origin, files, remote.Options{})
		if err != nil {
			return err
		}
		if _, err := land.Sync(ctx, h, land.Options{Who: who}); err != nil {
			return err
		}
	}
	return nil
}

// unsynced is a disk that skips syncs, which would take most of the time that making a history does.
type unsynced struct{ disk.FS }

type unsyncedFile struct{ disk.File }

func (unsynced) SyncDir(string) error     { return nil }
func (unsynced) SyncRenamed(string) error { return nil }
func (unsyncedFile) Sync() error          { return nil }

func (u unsynced) Edit(path string) (disk.File, error)   { return skipSync(u.FS.Edit(path)) }
func (u unsynced) Create(path string) (disk.File, error) { return skipSync(u.FS.Create(path)) }

func skipSync(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{f}, nil
}
