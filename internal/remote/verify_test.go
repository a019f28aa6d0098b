package remote_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// spoil are the ways in which a file goes wrong. Nil is no file.
var spoil = map[string]func([]byte) []byte{
	"gone":  func([]byte) []byte { return nil },
	"short": func(data []byte) []byte { return data[:len(data)/2] },
	"flipped": func(data []byte) []byte {
		data = bytes.Clone(data)
		data[len(data)/2] ^= 4
		return data
	},
}

// eachSpoilt calls check with the host spoilt in each way, in each file that starts with magic.
func (o *office) eachSpoilt(magic string, check func(name string)) {
	whole := o.files()
	met := 0
	for _, name := range slices.Sorted(maps.Keys(whole)) {
		if !bytes.HasPrefix(whole[name], []byte(magic)) {
			continue
		}
		for _, how := range spoil {
			files := maps.Clone(whole)
			if files[name] = how(whole[name]); files[name] == nil {
				delete(files, name)
			}
			files.Restore(o.T, o.Host)
			check(name)
			met++
		}
	}
	whole.Restore(o.T, o.Host)
	if met == 0 {
		o.T.Fatal("the host has no file of kind ", magic)
	}
}

func TestVerifyRebuildsEveryCommit(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		other := o.Copy()
		o.work(3)
		other.Save(o.change(inlineRows))
		o.Must(other.Commit(sim.Rows{-1: "aside"}))
		o.Must(pushBranch(other, "aside"))
		// The first two commits, three more, another laptop's with its merge, and one on a branch.
		if v := o.Audit(false); v.Commits != 8 || len(v.Damage) > 0 {
			t.Fatalf("%+v", v)
		}
	})
}

func TestLaptopRepairsTheHost(t *testing.T) {
	long.Only(t)
	for _, joined := range []bool{false, true} {
		t.Run(fmt.Sprint("joined=", joined), func(t *testing.T) {
			inOffice(t, func(t *testing.T, o *office) {
				behind := o.Copy()
				if joined {
					o.workUntilJoined(1)
				} else {
					o.work(12)
				}
				o.eachSpoilt("TTPK", func(name string) {
					if strings.HasPrefix(name, format.JoinedFolder) {
						return // see TestVerifyFindsASpoiltJoinedFile
					}
					l := o.Copy()
					if found := errors.Join(l.Audit(false).Damage...); found == nil || !strings.Contains(found.Error(), name) ||
						!strings.Contains(found.Error(), "record ") || !strings.Contains(found.Error(), "commit ") {
						t.Fatalf("%s is damaged, and verify says: %v", name, found)
					}
					if v := l.Audit(true); len(v.Damage) > 0 || len(v.Repaired) == 0 {
						t.Fatalf("repairing %s: %+v", name, v)
					}
					if _, err := l.Clean(upkeep.CleanOptions{}); err != nil {
						t.Fatal(err)
					}
					o.check()
					late := behind.Copy()
					late.Save(nil)
					late.Expect("", o.saved...)
				})
			})
		})
	}
}

func TestRepairNeedsTheData(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		behind := o.Copy()
		before := o.files()
		o.work(1)
		for name := range o.files() {
			if before[name] == nil {
				o.Must(o.Host.Delete(t.Context(), name))
			}
		}
		if v := behind.Audit(true); len(v.Damage) == 0 || len(v.Repaired) > 0 {
			t.Fatalf("%+v", v)
		}
	})
}

func TestDamagedHostSpoilsNothingOnTheLaptop(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		behind := o.Copy()
		before := o.files()
		o.work(6)
		whole := o.files()
		o.eachSpoilt("TT", func(name string) {
			if name != "manifest" && before[name] != nil {
				return
			}
			l := behind.Copy()
			if err := l.Fetch(); err == nil || !strings.Contains(err.Error(), name) && !errors.Is(err, remote.ErrRewound) {
				t.Fatalf("%s is damaged, and fetch says: %v", name, err)
			}
			l.Verify()
			l.Expect("", o.saved[0])
			whole.Restore(t, o.Host)
			l.Save(nil)
			l.Expect("", o.saved...)
		})
	})
}

func TestHostRepairsTheLaptop(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.Save(o.change(600))
		o.work(2)
		o.Must(o.Run(func(ctx context.Context, r *repo.Repo) error {
			indexErr := sim.Index(ctx, r)
			_, err := r.Collect(ctx)
			return errors.Join(indexErr, err)
		}))
		// A copy is what a power cut leaves, so without this it could have a pack that the collection removed.
		o.Must(o.Disk.SyncDir(repo.StoreDir(sim.Dir)))
		alone, helped := 0, 0
		// These texts are in a commit's edits, in the head's table and in its index: each copy is damaged in turn.
		for _, text := range []string{o.saved[0][7], o.saved[1][1300], o.saved[3][3005]} {
			for nth := 0; ; nth++ {
				l := o.Copy()
				if !l.Scratch(text[20:], nth) {
					break
				}
				link := &sim.Tap{Bucket: o.Host}
				o.Must(l.Via(link).Online(func(ctx context.Context, r *repo.Repo, h *remote.Client) error {
					if v, err := r.Verify(ctx); err != nil || len(v.Damage) == 0 || !strings.Contains(v.Damage[0].Error(), ".pack") {
						t.Fatalf("verify found %v: %v", v.Damage, err)
					}
					v, err := r.Repair(ctx, func(ctx context.Context, into chunk.Store) error { return upkeep.Supply(ctx, h, into) })
					return errors.Join(append(v.Damage, err)...)
				}))
				if link.Requests.Load() == 0 {
					alone++
				} else {
					helped++
				}
				l.Verify()
				l.Expect("", o.saved...)
			}
		}
		if alone != 6 || helped != 3 {
			t.Errorf("%d repairs needed no host, and %d did", alone, helped)
		}
	})
}

func TestOversizedManifestIsNotDownloaded(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.Must(o.Host.Put(t.Context(), "manifest", make([]byte, 8<<20)))
		link := &sim.Tap{Bucket: o.Host}
		if err := o.Via(link).Fetch(); !errors.Is(err, bucket.ErrTooLarge) || link.Down.Load() > 2<<20 {
			t.Fatalf("after %d bytes: %v", link.Down.Load(), err)
		}
		o.Verify()
	})
}
