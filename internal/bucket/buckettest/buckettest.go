// Package buckettest is the conformance suite that every back end must pass.
package buckettest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/bucket"
)

// A Host is what the suite tests.
type Host struct {
	// New makes an empty remote, and returns a function that opens a client of it.
	New func(t *testing.T) (open func() bucket.Bucket)
	// Faulty says that faults are injected, so that a swap may end in doubt.
	Faulty bool
	// HangsUp says that it may leave a rival's swap unanswered, as by closing a connection that has just been taken up again.
	HangsUp bool
	// ShowsFolders says that the host answers for a folder's name as for a file. The product never asks for one.
	ShowsFolders bool
	// Files is how many to list: more than a page, where the host has pages.
	Files int
}

// Run tests the contract of bucket.Bucket.
func Run(t *testing.T, h Host) {
	for _, test := range []struct {
		name string
		run  func(suite)
	}{
		{"PutGetDelete", suite.putGetDelete}, {"Ranges", suite.ranges}, {"IfNot", suite.ifNot},
		{"List", suite.list}, {"LongList", suite.longList}, {"Large", suite.large}, {"BadInput", suite.badInput},
		{"Swap", suite.swapConditions}, {"Counter", suite.counter}, {"Probe", suite.probe},
	} {
		t.Run(test.name, func(t *testing.T) {
			open := h.New(t)
			test.run(suite{t, h, t.Context(), open(), open})
		})
	}
}

type suite struct {
	*testing.T
	host Host
	ctx  context.Context
	b    bucket.Bucket
	open func() bucket.Bucket
}

// Noise returns n bytes that depend on n alone.
func Noise(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(data)
	return data
}

func (s suite) want(err, want error) {
	s.Helper()
	if !errors.Is(err, want) {
		s.Fatalf("got the error %v, want %v", err, want)
	}
}

func (s suite) holds(name string, want []byte) bucket.Object {
	s.Helper()
	obj, err := s.b.Get(s.ctx, name, bucket.GetOptions{})
	s.want(err, nil)
	if !bytes.Equal(obj.Data, want) || obj.Size != int64(len(want)) || obj.Version == "" {
		s.Fatalf("%s holds %.40q (size %d, version %q), want %.40q", name, obj.Data, obj.Size, obj.Version, want)
	}
	s.recent(obj.Now)
	return obj
}

func (s suite) lacks(name string) {
	s.Helper()
	_, err := s.b.Get(s.ctx, name, bucket.GetOptions{})
	s.want(err, bucket.ErrNotFound)
}

func (s suite) recent(when time.Time) {
	s.Helper()
	if time.Since(when).Abs() > 10*time.Minute {
		s.Fatalf("the host gave the time %v", when)
	}
}

func (s suite) names(prefix string) []string {
	s.Helper()
	l, err := s.b.List(s.ctx, prefix)
	s.want(err, nil)
	s.recent(l.Now)
	var names []string
	for _, f := range l.Files {
		names = append(names, f.Name)
		if f.Size != int64(len(f.Name)) {
			s.Fatalf("%s is listed with size %d", f.Name, f.Size)
		}
		s.recent(f.Modified)
	}
	return names
}

func (s suite) putGetDelete() {
	s.lacks("packs/none")
	s.want(s.b.Delete(s.ctx, "packs/none"), nil)
	for i, name := range []string{"top", "packs/3-ab12", "a/b/c/x_1.y+z=0"} {
		s.want(s.open().Put(s.ctx, name, Noise(i*5000)), nil)
		s.holds(name, Noise(i*5000))
	}
	if !s.host.ShowsFolders {
		s.lacks("packs")
	}
	s.lacks("top/below")
	s.want(s.b.Put(s.ctx, "packs/3-ab12", Noise(5000)), nil)
	if !s.host.Faulty { // or else an abandoned Put may bring it back
		s.want(s.b.Delete(s.ctx, "packs/3-ab12"), nil)
		s.lacks("packs/3-ab12")
	}
	s.holds("top", nil)
}

func (s suite) ranges() {
	for _, size := range []int{0, 100} {
		name := fmt.Sprint("f", size)
		data := Noise(size)
		s.want(s.b.Put(s.ctx, name, data), nil)
		version := s.holds(name, data).Version
		for _, r := range [][2]int{{0, 1}, {10, 20}, {10, 0}, {99, 1}, {90, 50}, {0, 100}, {0, 500}, {100, 0}, {100, 5}, {500, 5}} {
			want := data[min(r[0], size):]
			if r[1] > 0 && r[1] < len(want) {
				want = want[:r[1]]
			}
			obj, err := s.b.Get(s.ctx, name, bucket.GetOptions{Offset: int64(r[0]), Length: int64(r[1])})
			if err != nil || !bytes.Equal(obj.Data, want) || obj.Size != int64(size) || len(want) > 0 && obj.Version != version {
				s.Errorf("range %v of %d bytes: got %d of %d, version %q, error %v", r, size, len(obj.Data), obj.Size, obj.Version, err)
			}
		}
	}
	_, err := s.b.Get(s.ctx, "none", bucket.GetOptions{Offset: 5, Length: 5})
	s.want(err, bucket.ErrNotFound)
}

func (s suite) ifNot() {
	old := s.swap("m", "", "one")
	obj, err := s.b.Get(s.ctx, "m", bucket.GetOptions{IfNot: old})
	s.want(err, bucket.ErrNotModified)
	s.recent(obj.Now)
	if obj.Version != old || len(obj.Data) > 0 {
		s.Fatalf("got %+v for an unchanged file", obj)
	}
	next := s.swap("m", old, "two")
	if obj, err = s.b.Get(s.ctx, "m", bucket.GetOptions{IfNot: old}); err != nil || string(obj.Data) != "two" || obj.Version != next {
		s.Fatalf("got %+v, %v for a changed file", obj, err)
	}
	_, err = s.b.Get(s.ctx, "none", bucket.GetOptions{IfNot: old})
	s.want(err, bucket.ErrNotFound)
}

func (s suite) list() {
	if got := s.names(""); got != nil {
		s.Fatalf("a new remote lists %q", got)
	}
	all := []string{"inbox-old", "inbox/1+1", "inbox/10", "inbox/2", "inbox/deep/3", "inboxes/1", "manifest"}
	for _, name := range slices.Backward(all) {
		s.want(s.b.Put(s.ctx, name, []byte(name)), nil)
	}
	for prefix, want := range map[string][]string{
		"": all, "inbox": all[:6], "inbox/": all[1:5], "inbox/1": all[1:3], "inbox/1+": all[1:2], "inbox/d": all[4:5], "none/": nil, "manifest/": nil,
	} {
		if got := s.names(prefix); !slices.Equal(got, want) {
			s.Errorf("%q lists %q, want %q", prefix, got, want)
		}
	}
}

func (s suite) longList() {
	want := make([]string, max(s.host.Files, 40))
	var wg sync.WaitGroup
	for worker := range 32 {
		wg.Go(func() {
			for i := worker; i < len(want); i += 32 {
				want[i] = fmt.Sprintf("inbox/%05d", i)
				if err := s.b.Put(s.ctx, want[i], []byte(want[i])); err != nil {
					s.Error(err)
				}
			}
		})
	}
	wg.Wait()
	if got := s.names("inbox/"); !slices.Equal(got, want) {
		s.Fatalf("listed %d files, want %d in order", len(got), len(want))
	}
}

func (s suite) large() {
	data := Noise(5<<20 + 1)
	s.want(s.b.Put(s.ctx, "packs/large", data), nil)
	s.holds("packs/large", data)
}

func (s suite) badInput() {
	for _, name := range []string{"", "/a", "a/", "a//b", "../a", "a/../b", ".work/lock", `a\b`, "a b", "a?b", "é", "a.", string(bytes.Repeat([]byte("a"), 300))} {
		s.want(s.b.Put(s.ctx, name, nil), bucket.ErrInvalid)
		s.want(s.b.Delete(s.ctx, name), bucket.ErrInvalid)
		_, err := s.b.Get(s.ctx, name, bucket.GetOptions{})
		s.want(err, bucket.ErrInvalid)
		_, err = s.b.Swap(s.ctx, name, "", nil)
		s.want(err, bucket.ErrInvalid)
	}
	_, err := s.b.List(s.ctx, "../")
	s.want(err, bucket.ErrInvalid)
	_, err = s.b.Get(s.ctx, "a", bucket.GetOptions{Offset: -1})
	s.want(err, bucket.ErrInvalid)
	s.want(s.b.Put(s.ctx, "a", make([]byte, bucket.MaxFileSize+1)), bucket.ErrTooLarge)
	ended, cancel := context.WithCancel(s.ctx)
	cancel()
	s.want(s.b.Put(ended, "a", nil), context.Canceled)
	if got := s.names(""); got != nil {
		s.Fatalf("refused calls left %q", got)
	}
}

func (s suite) probe() {
	s.want(bucket.Probe(s.ctx, s.b, "probe/1"), nil)
	if !s.host.Faulty {
		s.lacks("probe/1")
	}
}
