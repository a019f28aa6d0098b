package crypt_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/folder"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/remote/dial"
)

// A tap notes the reads and uploads that reach a host. It takes only so many slices.
type tap struct {
	bucket.Bucket
	mu         sync.Mutex
	requests   []string
	slicesLeft int
	sliceBytes int
}

func (b *tap) Get(ctx context.Context, name string, opt bucket.GetOptions) (bucket.Object, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.note("get", name)
	return b.Bucket.Get(ctx, name, opt)
}

func (b *tap) Put(ctx context.Context, name string, data []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.note("put", name)
	if strings.Contains(name, ".") {
		if b.slicesLeft--; b.slicesLeft < 0 {
			return bucket.ErrDenied
		}
		b.sliceBytes += len(data)
	}
	return b.Bucket.Put(ctx, name, data)
}

func (b *tap) note(verb, name string) {
	folder, _, _ := strings.Cut(name, "/")
	b.requests = append(b.requests, verb+" "+folder)
}

// tapped returns a laptop's client of its home, which sends slices of 16 KiB.
func tapped(l apitest.Laptop, host string, slices int) (*remote.Client, *tap) {
	r := repoOf(l)
	files := &tap{Bucket: must.Get(folder.Open(host, folder.Options{})), slicesLeft: slices}
	options := must.Get(dial.Host(l.Context(), r, "origin", nil)).Options
	options.LargestSlice = 16 << 10
	return must.Get(remote.New(r, "origin", must.Get(crypt.Wrap(files, r, "origin", nil)), options)), files
}

func TestOnlyANewKeyCostsARequest(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	wantRequests := func(want ...string) {
		t.Helper()
		client, files := tapped(ana, g.Host, 0)
		must.Get(client.GetManifest(t.Context(), ""))
		must.Do(client.Bucket.Put(t.Context(), "packs/a", []byte("work")))
		if !slices.Equal(files.requests, want) {
			t.Errorf("got %q, want %q", files.requests, want)
		}
	}
	g.Member(apitest.MalloryName)
	g.Carla.Lands("")
	wantRequests("get manifest", "put packs")
	revoke(g.Carla, "mal@example.org")
	g.Invite(benName)
	revoke(g.Carla, "ben@example.org")
	wantRequests("get manifest", "get keys", "put packs")
	wantRequests("get manifest", "put packs")
}

func TestAnUploadGoesOnUnderANewKey(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	ana, mal := g.Member(apitest.AnaName), g.Member(apitest.MalloryName)
	const size = 200_000
	ana.Commit("INSERT INTO notes VALUES ('long', hex(randomblob(200000)))")
	push := func(slices int) (sent int, err error) {
		client, files := tapped(ana, g.Host, slices)
		_, err = client.Push(t.Context(), "north", must.Get(client.Repo.View()).Head)
		return files.sliceBytes, err
	}
	first, err := push(8)
	if err == nil {
		t.Fatal("the upload was not cut")
	}
	g.Carla.Lands("")
	revoke(g.Carla, "mal@example.org")
	since := filesOf(g.Host)
	if rest := must.Get(push(100)); rest == 0 || first+rest > size*12/10 {
		t.Errorf("%d bytes were sent, and then %d", first, rest)
	}
	wantSound(g.Carla, "")
	wantShutOut(mal, g.Host, since)
}
