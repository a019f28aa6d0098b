package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"strings"
	"testing"

	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/bucket"
	"tabletrail/internal/files"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

// A scene is a laptop just before a command, and what the command must make of it.
type scene struct {
	*Rig
	command func(*Rig) error
	// before and after give the rows at this revision. The command must leave one or the other.
	revision      string
	before, after Rows
	// shared, if set, are the rows on the host's main once the command has succeeded.
	shared Rows
}

// thorough reaches more write points. It is off to keep the tests quick, by how much was not measured.
// Set it after a change to the store, and before a release. See journal/simulation.md.
var thorough = flag.Bool("thorough", false, "also crash changes that fill several packs, and try more power cuts at each point")

// sizes returns the rows in a change. A small one is appended to the journal, and a larger one spills to packs.
func sizes(command string) map[string]int {
	switch {
	case *thorough:
		return map[string]int{"small": 30, "medium": 320, "large": 1500}
	case command == "commit" || command == "import":
		return map[string]int{"small": 30, "medium": 320}
	}
	return map[string]int{"small": 30}
}

// scenes returns the commands that are crashed, by name.
func scenes(count int) map[string]func(*testing.T) scene {
	first := Noise(1, 0, 200, 100)
	ours := Noise(2, 1000, count, 900)
	theirs := Noise(3, 5000, count, 900)
	// apart returns a laptop with a commit of its own, on a host that has one of another's.
	apart := func(t *testing.T) *Rig {
		l := Found(t, bucket.NewMemory(), first)
		l.Copy().Save(theirs)
		l.Must(l.Commit(ours))
		return l
	}
	return map[string]func(*testing.T) scene{
		"commit": func(t *testing.T) scene {
			l := Found(t, bucket.NewMemory(), first)
			return scene{l, func(l *Rig) error { return l.Commit(ours) }, "main", first, Join(first, ours), nil}
		},
		"import": func(t *testing.T) scene {
			text := []string{"id,text"}
			for id, note := range ours {
				text = append(text, fmt.Sprintf("%d,%s", id, note))
			}
			return scene{Found(t, bucket.NewMemory(), first), func(l *Rig) error {
				return l.Run(func(ctx context.Context, r *repo.Repo) error {
					_, err := files.Import(ctx, r, Table, strings.NewReader(strings.Join(text, "\n")), files.ImportOptions{Name: "notes.csv"})
					return err
				})
			}, "", first, Join(first, ours), nil}
		},
		"merge": func(t *testing.T) scene {
			l := apart(t)
			l.Must(l.Fetch())
			return scene{l, func(l *Rig) error {
				return l.Edit(func(ctx context.Context, w *repo.Work) error {
					c, err := w.Resolve("origin/main")
					if err == nil {
						_, err = w.MergeAll(ctx, []repo.Source{{Name: "origin/main", Commit: c}}, Who(), "Merge origin/main")
					}
					return err
				})
			}, "main", Join(first, ours), Join(first, ours, theirs), nil}
		},
		"fetch": func(t *testing.T) scene {
			return scene{apart(t), (*Rig).Fetch, "origin/main", first, Join(first, theirs), nil}
		},
		"sync": func(t *testing.T) scene {
			all := Join(first, ours, theirs)
			return scene{apart(t), func(l *Rig) error { _, err := l.Sync(); return err }, "main", Join(first, ours), all, all}
		},
		"clone": func(t *testing.T) scene {
			l := apart(t)
			l.Disk = crashfs.New()
			return scene{l, (*Rig).RunClone, "main", nil, Join(first, theirs), nil}
		},
		"cleanup": func(t *testing.T) scene {
			l := apart(t)
			l.Must(l.Run(Index))
			l.Save(nil)
			all := Join(first, ours, theirs)
			l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error { // leaves the tables of other rows behind
				w, err := r.View()
				if err == nil {
					err = Write(ctx, w, Noise(4, 1000, count, 900))
				}
				return errors.Join(err, addRemote(r, origin))
			}))
			return scene{l, func(l *Rig) error {
				return l.Run(func(ctx context.Context, r *repo.Repo) error { _, err := r.Collect(ctx); return err })
			}, "main", all, all, nil}
		},
	}
}

// eachScene runs test for each command and size. fresh returns the scene as it was, host included.
func eachScene(t *testing.T, test func(t *testing.T, fresh func() scene)) {
	for name := range scenes(0) {
		for size, count := range sizes(name) {
			t.Run(name+"/"+size, func(t *testing.T) {
				Bubble(t, func(t *testing.T) {
					s := scenes(count)[name](t)
					backup := Backup(t, s.Host)
					test(t, func() scene {
						again := s
						again.Rig = s.Copy().Via(bucket.NewMemory())
						backup.Restore(t, again.Host)
						return again
					})
				})
			})
		}
	}
}

// judge checks a disk on which the command ended with err: the database opens, is sound, and has all of the command's
// work or none, and all if that was reported. With again, the command is then run to its end.
func (s scene) judge(disk *crashfs.FS, err error, again bool) {
	s.T.Helper()
	l := &Rig{s.T, disk, s.Host}
	var rows Rows
	r, openErr := repo.Open(Dir, l.options())
	switch {
	case openErr == nil:
		l.Must(r.Close())
		l.Verify()
		rows = l.Rows(s.revision)
	case s.before != nil || !unfinished(openErr):
		s.T.Fatalf("after %v, the database doesn't open: %v", err, openErr)
	}
	done := maps.Equal(rows, s.after)
	if !done && (err == nil || !maps.Equal(rows, s.before)) {
		s.T.Fatalf("after %v there are %d rows, with %d before and %d wanted", err, len(rows), len(s.before), len(s.after))
	}
	if !again {
		return
	}
	if !done || maps.Equal(s.before, s.after) {
		l.Must(s.command(l))
		l.Expect(s.revision, s.after)
	}
	if s.shared != nil {
		l.Clone().Expect("main", s.shared)
	}
}

func unfinished(err error) bool {
	return errors.Is(err, repo.ErrNotFound) || errors.Is(err, fs.ErrNotExist) || strings.Contains(err.Error(), "run the same init or clone again")
}

func TestPowerCutAtEveryWritePoint(t *testing.T) {
	long.Only(t)
	eachScene(t, func(t *testing.T, fresh func() scene) {
		for point := 1; ; point++ {
			s := fresh()
			s.Disk.CrashAt(point)
			err := s.command(s.Rig)
			s.judge(s.Disk.PowerCut(0), err, false)
			s.judge(s.Disk.Process().PowerCut(uint64(point)), err, point%2 == 0)
			for seed := range uint64(4) {
				if *thorough {
					s.judge(s.Disk.PowerCut(seed<<32|uint64(point)<<1|1), err, false)
				}
			}
			if !s.Disk.Crashed() {
				s.Must(err)
				t.Log(point-1, "write points")
				return
			}
			s.judge(s.Disk.Process(), err, point%2 == 1)
		}
	})
}

func TestDiskErrorAtEveryWritePoint(t *testing.T) {
	long.Only(t)
	eachScene(t, func(t *testing.T, fresh func() scene) {
		for point := 1; ; point++ {
			s := fresh()
			s.Disk.FailAt(point)
			err := s.command(s.Rig)
			s.judge(s.Disk.PowerCut(0), err, true)
			if s.Disk.Points() < point {
				t.Log(point-1, "write points")
				return
			}
		}
	})
}

func TestFullDisk(t *testing.T) {
	long.Only(t)
	eachScene(t, func(t *testing.T, fresh func() scene) {
		for tries, room := 1, int64(0); ; tries, room = tries+1, room*2+100 {
			s := fresh()
			s.Disk.SetCapacity(s.Disk.Used() + room)
			err := s.command(s.Rig)
			if err != nil && !strings.Contains(err.Error(), crashfs.ErrFull.Error()) {
				t.Fatalf("with %d bytes free: %v", room, err)
			}
			// The laptop's own work can be read while the disk is still full. A commit that was only fetched needs room to be built.
			read := map[string]Rows{}
			if s.before != nil {
				read[""] = s.Rows("")
				read["main"] = s.Rows("main")
			}
			s.Disk.SetCapacity(-1)
			for revision, rows := range read {
				(&Rig{t, s.Disk.PowerCut(0), s.Host}).Expect(revision, rows)
			}
			s.judge(s.Disk.PowerCut(0), err, false)
			s.judge(s.Disk, err, true)
			if err == nil {
				t.Log(tries, "sizes")
				return
			}
		}
	})
}

func TestSavedMeansSavedWhateverTheDiskDoes(t *testing.T) {
	Bubble(t, func(t *testing.T) {
		first := Noise(1, 0, 50, 100)
		ours := Noise(2, 100, 80, 100)
		l := Found(t, bucket.NewMemory(), first)
		l.Must(l.Commit(ours))
		l.Must(l.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
			_, err := land.Sync(ctx, h, land.Options{Who: Who(), Saved: func(land.Report) { l.Disk.Kill() }})
			return err
		}))
		l.Disk = l.Disk.PowerCut(0)
		l.ExpectHost(first, ours)
		if report := l.Save(nil); report.Outcome != land.NothingToSave {
			t.Fatal(report)
		}
	})
}
