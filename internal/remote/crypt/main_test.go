package crypt_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/folder"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/members"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/repo"
)

func TestMain(m *testing.M) { apitest.Main(m) }

const (
	benName = "Ben Okoro <ben@example.org>"
	devName = "Dev Rao <dev@example.org>"
)

var twoCurators = map[string]string{"curators": "carla@example.org,dev@example.org"}

// filesOf returns the bytes of a host's files by their names.
func filesOf(host string) map[string][]byte {
	files := map[string][]byte{}
	must.Do(fs.WalkDir(os.DirFS(host), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasPrefix(name, ".work/") {
			files[name] = must.Get(os.ReadFile(filepath.Join(host, name)))
		}
		return err
	}))
	return files
}

// restore makes a host's files those of a backup.
func restore(host string, backup map[string][]byte) {
	times := map[string]time.Time{} // with new ones, the host would wait for a recovery
	for name := range backup {
		if info, err := os.Stat(filepath.Join(host, name)); err == nil {
			times[name] = info.ModTime()
		}
	}
	must.Do(os.RemoveAll(host))
	for name, data := range backup {
		must.Do(os.MkdirAll(filepath.Dir(filepath.Join(host, name)), 0o777))
		must.Do(os.WriteFile(filepath.Join(host, name), data, 0o666))
		must.Do(os.Chtimes(filepath.Join(host, name), times[name], times[name]))
	}
}

func keyFiles(host string) []string { return must.Get(filepath.Glob(filepath.Join(host, "keys", "*"))) }

func wantKeyFiles(t *testing.T, host string, want int) {
	t.Helper()
	if got := len(keyFiles(host)); got != want {
		t.Fatalf("the host has %d key files, want %d", got, want)
	}
}

// repoOf opens a laptop's database as its user.
func repoOf(l apitest.Laptop) (r *repo.Repo) {
	apitest.On(l.T, l.Settings, func() {
		key := must.Get(members.UsersKey())
		signer := members.Signer{Key: func() (ed25519.PrivateKey, error) { return key, nil }}
		r = must.Get(repo.Open(l.DB.Dir(), repo.Options{Signer: signer}))
	})
	l.Cleanup(func() { must.Do(r.Close()) })
	return r
}

func revoke(curator apitest.Laptop, address string) {
	curator.Helper()
	must.Get(curator.DB.Revoke(curator.Context(), address, ""))
	curator.Share()
}

func trySync(l apitest.Laptop, remote string) error {
	_, err := l.DB.Sync(l.Context(), tabletrail.SyncOptions{Remote: remote, Message: "Work"})
	return err
}

func wantNoKey(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, tabletrail.ErrNoHostKey) || errors.Is(err, tabletrail.ErrHostDamaged) || errors.Is(err, tabletrail.ErrUnknownOutcome) {
		t.Fatalf("got %v, want a refusal for lack of the key", err)
	}
}

// wantShutOut tries all of a laptop's keys on each file that a host has gained or changed since a backup.
func wantShutOut(l apitest.Laptop, host string, since map[string][]byte) {
	l.Helper()
	b := crypt.Peek(must.Get(folder.Open(host, folder.Options{})), repoOf(l), crypt.Invited{})
	_, err := b.Get(l.Context(), "manifest", bucket.GetOptions{})
	wantNoKey(l.T, err)
	tried := 0
	for name, data := range filesOf(host) {
		if len(data) > 0 && !bytes.Equal(data, since[name]) && !strings.HasPrefix(name, "keys/") {
			_, err := b.Get(l.Context(), name, bucket.GetOptions{})
			wantNoKey(l.T, err)
			tried++
		}
	}
	if tried == 0 {
		l.Fatal("the host has nothing new")
	}
}

func wantNotes(l apitest.Laptop, keys ...string) {
	l.Helper()
	for _, key := range keys {
		l.WantAnswer("SELECT count(*) FROM notes WHERE k = '"+key+"'", "1")
	}
}

// largeNote returns the SQL for one that takes a pack of several blocks.
func largeNote(key string) string {
	return "INSERT INTO notes VALUES ('" + key + "', hex(randomblob(30000)))"
}

func wantSound(l apitest.Laptop, remote string) {
	l.Helper()
	if found := must.Get(l.DB.VerifyRemote(l.Context(), remote, false)); len(found.Damage) > 0 {
		l.Fatal(found.Damage)
	}
}

func addStick(laptops ...apitest.Laptop) (stick string) {
	stick = filepath.Join(laptops[0].TempDir(), "stick")
	for _, l := range laptops {
		l.AddRemote("stick", stick)
	}
	return stick
}
