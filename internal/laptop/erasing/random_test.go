package erasing_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed")
	seeds     = flag.Uint64("seeds", uint64(long.Size(2, 8)), "how many seeds to play")
)

// A season is some laptops that work, sync, clean and erase at random, with a stick and a host that may be restored.
type season struct {
	*office
	chance        *rand.Rand
	laptops       []apitest.Laptop
	stick, backup string
	// erased are the rows that have been asked for.
	erased map[int]bool
}

func (s *season) sync(l apitest.Laptop, remote string) {
	_, err := l.DB.Sync(s.Context(), tabletrail.SyncOptions{Remote: remote, Message: "Work"})
	must.Do(err)
}

// work commits a new secret. Two laptops often write the same cell, so that some work waits.
func (s *season) work(l apitest.Laptop) {
	row, text := 1+s.chance.IntN(4), fmt.Sprint("secret", len(s.secrets))
	switch s.chance.IntN(6) {
	case 0:
		s.attach(l, row, text+"large")
	case 1, 2:
		s.attach(l, row, text)
	default:
		s.write(l, row, text)
	}
	if s.chance.IntN(3) == 0 {
		must.Get(l.DB.Clean(s.Context()))
	}
	l.Commit("")
}

// eraseIfAny erases all that a row has had so far, unless that is nothing.
func (s *season) eraseIfAny(row int) {
	s.sync(s.Carla, "origin")
	if !s.plan(s.Carla, tabletrail.EraseOptions{}, fmt.Sprint(row)).IsEmpty() {
		s.erase(row)
		s.erased[row] = true
	}
}

// restore puts the backup in the host's place, and has some laptop recover that.
func (s *season) restore(l apitest.Laptop) {
	must.Do(os.RemoveAll(s.Host))
	must.Do(os.CopyFS(s.Host, os.DirFS(s.backup)))
	for _, next := range append([]apitest.Laptop{l}, s.laptops...) {
		must.Get(next.DB.RecoverRemote(s.Context(), "origin")) // the one before may not have seen what was lost
		s.sync(next, "origin")
	}
}

func (s *season) step() {
	l := s.laptops[s.chance.IntN(len(s.laptops))]
	switch n := s.chance.IntN(20); {
	case n < 8:
		s.work(l)
	case n < 12:
		s.sync(l, "origin")
	case n < 15:
		s.sync(l, "stick")
	case n < 17:
		s.eraseIfAny(1 + s.chance.IntN(2))
	case n < 18:
		s.sync(l, "origin")
		s.clean(l, "origin")
	case s.backup == "":
		s.backup = filepath.Join(s.TempDir(), "backup")
		must.Do(os.CopyFS(s.backup, os.DirFS(s.Host)))
	default:
		s.restore(l)
	}
}

// settle has everybody sync twice, erases what has come late to the erased rows, and cleans both hosts.
func (s *season) settle() {
	syncAll := func() {
		for _, remote := range []string{"stick", "origin", "origin"} {
			for _, l := range s.laptops {
				s.sync(l, remote)
			}
		}
	}
	syncAll()
	s.erased[1] = true
	for row := range s.erased {
		s.eraseIfAny(row)
	}
	syncAll()
	s.clean(s.ana, "origin")
	s.clean(s.ana, "stick")
}

func TestErasedValuesLeaveEveryByteAndNoOtherIsLost(t *testing.T) {
	count := *seeds
	if testing.Short() { // a seed takes minutes under Wine
		count = min(count, 2)
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &season{office: newOffice(t, "carla@example.org"), chance: rand.New(rand.NewPCG(seed, 81)), erased: map[int]bool{}}
			s.laptops, s.stick = []apitest.Laptop{s.Carla, s.ana, s.Member(benName)}, filepath.Join(t.TempDir(), "stick")
			for _, l := range s.laptops {
				l.Lands("")
				l.AddRemote("stick", s.stick)
			}
			s.write(s.ana, 1, "first")
			s.ana.Commit("")
			s.sync(s.ana, "stick")
			for range 30 {
				s.step()
			}
			s.settle()
			clone := s.readersClone(s.Host)
			var gone []string
			for _, text := range slices.Sorted(maps.Keys(s.secrets)) {
				if !s.erased[s.secrets[text].row] {
					s.wantIn(text, s.Host)
					s.wantShown(clone, text)
					s.wantShown(s.Carla, text)
					continue
				}
				s.wantHidden(clone, text)
				gone = append(gone, text)
			}
			wantSound(clone, "origin")
			wantSound(s.ana, "stick")
			if status := must.Get(s.Carla.DB.Erasures(t.Context())); !status.IsDone() {
				t.Errorf("%+v", status)
			}
			dirs := []string{s.Host, s.stick}
			for _, l := range append(s.laptops, clone) {
				must.Do(l.DB.Close()) // Windows removes no file that is mapped
				dirs = append(dirs, l.DB.Dir())
			}
			for _, text := range gone {
				s.wantGone(text, dirs...)
			}
		})
	}
}
