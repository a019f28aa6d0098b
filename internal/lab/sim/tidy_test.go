package sim

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

const tableRows = 2000

// scattered returns a change to rows all over the table, which rewrites much of it.
func scattered(seed uint64) Rows {
	random := rand.New(rand.NewPCG(seed, 0))
	change := Rows{}
	for range 20 {
		maps.Copy(change, Noise(seed, random.Int64N(tableRows), 1, 900))
	}
	return change
}

func TestFolderStaysNearAFreshClone(t *testing.T) {
	long.Only(t)
	Bubble(t, func(t *testing.T) {
		writer := Found(t, bucket.NewMemory(), Noise(1, 0, tableRows, 900))
		reader := writer.Clone()
		for round := range uint64(30) {
			writer.Save(scattered(round))
			reader.Save(nil)
			reader.Must(reader.Run(Index))
		}
		fresh := writer.Clone()
		for _, l := range []*Rig{writer, reader} {
			l.Verify()
			if l.Disk.Used() > fresh.Disk.Used()*3/2 {
				t.Errorf("%d bytes, where a fresh clone has %d", l.Disk.Used(), fresh.Disk.Used())
			}
		}
		reader.Expect("HEAD~30", Noise(1, 0, tableRows, 900))
	})
}

func TestFirstSyncAfterACloneDoesNotCollect(t *testing.T) {
	Bubble(t, func(t *testing.T) {
		writer := Found(t, bucket.NewMemory(), Noise(1, 0, tableRows, 900))
		l := writer.Clone()
		grown := func() (grown bool) {
			l.Must(l.Run(func(_ context.Context, r *repo.Repo) error { grown = r.Store.Grown(35); return nil }))
			return grown
		}
		if grown() {
			t.Fatal("a new clone counts as grown")
		}
		writer.Save(Noise(2, 0, tableRows, 900))
		l.Save(nil)
		if !grown() {
			t.Fatal("the first sync collected")
		}
		writer.Save(scattered(3))
		l.Save(nil)
		if grown() {
			t.Fatal("the second sync did not collect")
		}
	})
}

func TestCollectBesideReadersAndWriters(t *testing.T) {
	t.Parallel()
	changes := []Rows{Noise(1, 0, tableRows, 50)}
	l := Found(t, bucket.NewMemory(), changes[0])
	process := func() *Rig { return &Rig{t, l.Disk.Process(), l.Host} }
	done := make(chan struct{})
	var others sync.WaitGroup
	for _, command := range []func(context.Context, *repo.Repo) error{Index, readPast, func(ctx context.Context, r *repo.Repo) error {
		_, err := r.Collect(ctx)
		return err
	}} {
		others.Go(func() {
			for p := process(); ; {
				if err := p.Run(command); err != nil {
					t.Error(err)
				}
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	for round := range uint64(20) {
		changes = append(changes, scattered(round))
		if err := process().Commit(changes[round+1]); err != nil {
			t.Error(err)
		}
	}
	close(done)
	others.Wait()
	process().Verify()
	process().Expect("main", changes...)
	process().Expect("main~10", changes[:11]...)
}

// readPast builds the tables of the commit before the head, and publishes them without keeping them.
func readPast(ctx context.Context, r *repo.Repo) error {
	w, err := r.View()
	if err == nil {
		_, err = w.DataAt(ctx, "HEAD~1")
	}
	if err != nil {
		return err
	}
	return addRemote(r, origin)
}

// A cut-off download goes on from the last pack that it had, whether it ended by itself or was killed.
func TestCloneAndSyncResume(t *testing.T) {
	long.Only(t)
	for _, killed := range []bool{false, true} {
		name := map[bool]string{false: "cut off", true: "killed"}[killed]
		t.Run(name, func(t *testing.T) { testResume(t, 40, killed, format.JoinedFolder) })
		t.Run(name+" among joined files", func(t *testing.T) { testResume(t, 500, killed, "nothing") })
	}
}

// testResume plays earlier syncs, and then removes the files under a prefix.
func testResume(t *testing.T, syncs int64, killed bool, without string) {
	Bubble(t, func(t *testing.T) {
		changes := []Rows{Noise(1, 0, 10, 100)}
		writer := Found(t, bucket.NewMemory(), changes[0])
		behind := writer.Copy()
		for i := range syncs {
			changes = append(changes, Noise(1, 1000*(i+1), 10, 900))
			writer.Save(changes[i+1])
		}
		files := Backup(t, writer.Host)
		maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.HasPrefix(name, without) })
		files.Restore(t, writer.Host)
		whole := &Tap{Bucket: writer.Host}
		writer.Via(whole).Clone()
		size := whole.Down.Load()
		for l, command := range map[*Rig]func(*Rig) error{
			{t, crashfs.New(), writer.Host}: (*Rig).RunClone,
			behind:                          func(l *Rig) error { _, err := l.Sync(); return err },
		} {
			if err := command(l.Via(narrow(l, size*3/4, killed))); err == nil {
				t.Fatal("it was not cut off")
			}
			link := &Tap{Bucket: l.Host}
			l = &Rig{t, l.Disk.PowerCut(0), link}
			l.Must(command(l))
			if link.Down.Load() > size/2 {
				t.Errorf("it fetched %d more bytes of %d", link.Down.Load(), size)
			}
			l.Expect("main", changes...)
		}
	})
}

func TestFetchKeepsPacksThatCameBeforeASlowOne(t *testing.T) {
	for _, collect := range []bool{false, true} {
		t.Run(fmt.Sprint("collect=", collect), func(t *testing.T) {
			Bubble(t, func(t *testing.T) {
				changes := []Rows{Noise(1, 0, 10, 100)}
				writer := Found(t, bucket.NewMemory(), changes[0])
				l := writer.Copy()
				before := Backup(t, writer.Host)
				var first Files
				for i := range int64(10) {
					changes = append(changes, Noise(1, 1000*(i+1), 10, 900))
					writer.Save(changes[i+1])
					if i == 0 {
						first = Backup(t, writer.Host)
					}
				}
				if l.Via(&Tap{Bucket: l.Host, Before: func(_, name string) error {
					if first[name] != nil && before[name] == nil {
						time.Sleep(time.Minute)
						l.Disk.Kill()
					}
					return nil
				}}).Fetch() == nil {
					t.Fatal("it was not killed")
				}
				link := &Tap{Bucket: l.Host}
				l = &Rig{t, l.Disk.PowerCut(0), link}
				if collect { // which drops the leaves that nothing refers to yet
					l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error { _, err := r.Collect(ctx); return err }))
				}
				l.Must(l.Fetch())
				if !collect && link.Requests.Load() != 2 {
					t.Errorf("%d requests, for the manifest and one pack", link.Requests.Load())
				}
				l.Expect("origin/main", changes...)
			})
		})
	}
}

// narrow returns a link that carries a request a second, and dies after this many bytes, with the process if asked.
func narrow(l *Rig, bytes int64, kill bool) *Tap {
	link := &Tap{Bucket: l.Host}
	turn := make(chan struct{}, 1)
	link.Before = func(string, string) error {
		turn <- struct{}{}
		defer func() { <-turn }()
		time.Sleep(time.Second)
		if link.Down.Load() < bytes {
			return nil
		}
		if kill {
			l.Disk.Kill()
		}
		return bucket.ErrUnreachable
	}
	return link
}
