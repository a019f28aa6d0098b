package single

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/host"
)

func open(t *testing.T, dir string) *Store {
	s := must.Get(Open(dir))
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func put(t *testing.T, s *Store, body string) host.Object {
	return must.Get(s.Put(t.Context(), host.Object{Name: "b/k", Meta: "a=b"}, strings.NewReader(body), host.Condition{}))
}

func get(t *testing.T, s *Store) string {
	o := must.Get(s.Stat(t.Context(), "b/k"))
	body := must.Get(s.Open(t.Context(), o, 0, o.Size))
	defer body.Close()
	return string(must.Get(io.ReadAll(body)))
}

func TestRacingSwapsHaveOneWinner(t *testing.T) {
	s := open(t, t.TempDir())
	for round := range 20 {
		old := put(t, s, fmt.Sprint(round))
		var winners atomic.Int32
		var group sync.WaitGroup
		for racer := range 8 {
			group.Go(func() {
				_, err := s.Put(t.Context(), old, strings.NewReader(fmt.Sprint("racer ", racer)), host.Condition{IfMatch: old.ETag})
				if err == nil {
					winners.Add(1)
				} else if !errors.Is(err, host.ErrPrecondition) {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if _, err := s.Open(t.Context(), old, 0, 1); winners.Load() != 1 || !errors.Is(err, host.ErrReplaced) {
			t.Fatalf("%d winners; opening the old version: %v", winners.Load(), err)
		}
	}
}

func TestASlowReaderDoesNotHoldUpASwap(t *testing.T) {
	s := open(t, t.TempDir())
	old := put(t, s, "first")
	body := must.Get(s.Open(t.Context(), old, 1, 3))
	defer body.Close()
	put(t, s, "second")
	if got := string(must.Get(io.ReadAll(body))); got != "irs" || get(t, s) != "second" {
		t.Errorf("the slow reader got %q, and a new one %q", got, get(t, s))
	}
}

func TestCopyByHardLinks(t *testing.T) {
	first := t.TempDir()
	second := t.TempDir()
	s := open(t, first)
	stored := put(t, s, "first")
	must.Do(s.Close())
	must.Do(fs.WalkDir(os.DirFS(first), ".", func(name string, entry fs.DirEntry, _ error) error {
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(second, name), 0o777)
		}
		return os.Link(filepath.Join(first, name), filepath.Join(second, name))
	}))
	original := open(t, first)
	clone := open(t, second)
	if got := must.Get(clone.Stat(t.Context(), "b/k")); got != stored {
		t.Errorf("got %+v, want %+v", got, stored)
	}
	put(t, clone, "second")
	if get(t, original) != "first" || get(t, clone) != "second" {
		t.Error("the copies are not independent")
	}
}

func TestOpenRefuses(t *testing.T) {
	for want, spoil := range map[string]func(dir, object string) error{
		"in use":         func(dir, _ string) error { open(t, dir); return nil },
		"is damaged":     func(_, object string) error { return os.Truncate(object, 20) },
		"restore it":     func(_, object string) error { return os.Truncate(object, 0) },
		"objects/":       func(_, object string) error { return os.Rename(object, object+"0") },
		"not a bucket's": func(dir, _ string) error { return os.Remove(filepath.Join(dir, "FORMAT")) },
		"bucket 2": func(dir, _ string) error {
			return os.WriteFile(filepath.Join(dir, "FORMAT"), []byte("tabletrail bucket 2\n"), 0o666)
		},
	} {
		dir := t.TempDir()
		s := open(t, dir)
		put(t, s, "body")
		object, _ := s.locate("b/k")
		must.Do(errors.Join(s.Close(), spoil(dir, filepath.Join(dir, object))))
		if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
