package store

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

// These tests keep a ledger. Its root holds the number of every entry so far, and refers to a tree over leaves that
// earlier roots used and dropped, so that Put keeps finding chunks that a collection is about to remove.

func ledger(r chunk.Reader, root chunk.Hash) ([]byte, error) {
	if root.IsZero() {
		return nil, nil
	}
	_, entries, err := chunk.Load(r, root, chunk.KindState)
	return entries, err
}

func addEntry(s *Store, number uint64) error {
	r := rand.New(rand.NewPCG(number, 0))
	from := 5 * r.IntN(40)
	tree, err := putTree(s, from, from+1<<r.IntN(8))
	if err != nil {
		return err
	}
	return s.Update(func(current chunk.Hash) (chunk.Hash, error) {
		entries, err := ledger(s, current)
		if err != nil {
			return current, err
		}
		return s.Put(order.AppendUint64(append(chunk.AppendHeader(nil, chunk.KindState, tree), entries...), number))
	})
}

// wantEntries checks that the store is whole, and has each acknowledged entry, and none twice.
func wantEntries(t *testing.T, s *Store, acknowledged []uint64) {
	t.Helper()
	if _, damage, err := s.Verify(t.Context()); damage != nil || err != nil {
		t.Errorf("verify: %v, %v", damage, err)
	}
	have := map[uint64]bool{}
	for entries := must.Get(ledger(s, s.Root())); len(entries) > 0; entries = entries[8:] {
		if have[order.Uint64(entries)] {
			t.Errorf("entry %d is there twice", order.Uint64(entries))
		}
		have[order.Uint64(entries)] = true
	}
	for _, number := range acknowledged {
		if !have[number] {
			t.Errorf("entry %d was acknowledged, then lost", number)
		}
	}
}

// TestMain turns the test program into a writer and collector that reports each entry it saves, until it is killed.
func TestMain(m *testing.M) {
	dir := os.Getenv("STORE_TEST_DIR")
	if dir == "" {
		os.Exit(m.Run())
	}
	go func() { // don't outlive the test
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	s := must.Get(open(disk.OS, dir, &tiny))
	for number := must.Get(strconv.ParseUint(os.Args[1], 10, 64)); ; number++ {
		must.Do(addEntry(s, number))
		fmt.Println(number)
		if number%3 == 0 {
			must.Get(s.Collect(context.Background()))
		}
	}
}

func TestProcessesKilledUnderLoad(t *testing.T) {
	long.Only(t)
	const writers, lives = 4, 10
	dir := t.TempDir()
	must.Do(Create(disk.OS, dir))
	var mu sync.Mutex
	var acknowledged []uint64
	var group sync.WaitGroup
	for w := range uint64(writers) {
		group.Go(func() {
			r := rand.New(rand.NewPCG(w, 0))
			for life := range uint64(lives) {
				cmd := exec.CommandContext(t.Context(), must.Get(os.Executable()), fmt.Sprint((w*lives+life)<<32))
				cmd.Env = append(os.Environ(), "STORE_TEST_DIR="+dir)
				cmd.Stderr = os.Stderr
				must.Get(cmd.StdinPipe())
				lines := bufio.NewScanner(must.Get(cmd.StdoutPipe()))
				must.Do(cmd.Start())
				for left, pause := 1+r.IntN(5), time.Duration(r.IntN(20_000))*time.Microsecond; lines.Scan(); {
					left--
					if left == 0 {
						time.AfterFunc(pause, func() { _ = cmd.Process.Kill() })
					}
					mu.Lock()
					acknowledged = append(acknowledged, must.Get(strconv.ParseUint(lines.Text(), 10, 64)))
					mu.Unlock()
				}
				err := cmd.Wait()
				if cmd.ProcessState.ExitCode() == 2 {
					t.Errorf("a writer failed by itself: %v", err)
				}
			}
		})
	}
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	for reading := true; reading; {
		select {
		case <-done:
			reading = false
		case <-time.After(2 * time.Millisecond):
		}
		mu.Lock()
		sofar := acknowledged
		mu.Unlock()
		s := must.Get(Open(disk.OS, dir))
		wantEntries(t, s, sofar)
		must.Do(s.Close())
	}
	s := openTiny(t, disk.OS, dir)
	must.Do(addEntry(s, 1<<63))
	must.Do(s.Close())
	if left := must.Get(disk.OS.ReadDir(filepath.Join(dir, tempFolder))); len(left) > 0 || len(acknowledged) < writers*lives {
		t.Errorf("%d entries; left behind: %s", len(acknowledged), left)
	}
}

func TestGoroutinesShareOneStore(t *testing.T) {
	dir := t.TempDir()
	s := newTiny(t, disk.OS, dir)
	var all []uint64
	var group sync.WaitGroup
	for w := range uint64(6) {
		for i := range uint64(20) {
			all = append(all, w*100+i)
		}
		group.Go(func() {
			for i := range uint64(20) {
				must.Do(addEntry(s, w*100+i))
				must.Do(s.Refresh())
				wantEntries(t, s, []uint64{w*100 + i})
				if i%7 == w {
					must.Get(s.Collect(t.Context()))
					must.Do(Seed(disk.OS, dir, filepath.Join(dir, fmt.Sprint("seed", w, i))))
				}
			}
		})
	}
	group.Wait()
	wantEntries(t, openTiny(t, disk.OS, dir), all)
}
