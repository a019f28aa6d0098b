package tabletrail_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/user"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"tabletrail"
	"tabletrail/internal/host/s3api"
	"tabletrail/internal/host/sigv4"
	"tabletrail/internal/host/single"
)

var (
	firstKey  = tabletrail.Key{ID: "FIRSTID", Secret: "first-secret-text"}
	secondKey = tabletrail.Key{ID: "SECONDID", Secret: "second-secret-text"}
)

// An office has a bucket that takes one key at a time, and a user with an empty settings folder and no key in the environment.
type office struct {
	*testing.T
	settings, endpoint string
	store              *single.Store
	host               atomic.Value
}

func newOffice(t *testing.T) *office {
	o := &office{T: t, settings: t.TempDir(), store: must(single.Open(t.TempDir()))}
	for _, name := range []string{"XDG_CONFIG_HOME", "HOME", "LocalAppData"} {
		t.Setenv(name, o.settings)
	}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || name == "TABLETRAIL_AUTHOR" {
			t.Setenv(name, "")
		}
	}
	t.Cleanup(func() { check(o.store.Close()) })
	o.admit(firstKey)
	o.endpoint = o.serve()
	return o
}

func (o *office) admit(key tabletrail.Key) {
	o.host.Store(s3api.New(o.store, sigv4.NewKey(key.ID, key.Secret)))
}

// serve gives the bucket one more address.
func (o *office) serve() string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { o.host.Load().(http.Handler).ServeHTTP(w, r) }))
	o.Cleanup(server.Close)
	return server.URL
}

func (o *office) survey(url string) *tabletrail.DB {
	db := newDB(o.T, people)
	check(db.AddRemote(o.Context(), "origin", url, o.endpoint))
	check(db.ChangeRemote(o.Context(), "", tabletrail.RemoteChange{Key: &firstKey}))
	must(db.Sync(o.Context(), tabletrail.SyncOptions{}))
	return db
}

func (o *office) invite(db *tabletrail.DB, key tabletrail.Key) tabletrail.Invitation {
	path := filepath.Join(o.TempDir(), "ana.invitation")
	check(must(db.Invite(o.Context(), tabletrail.InviteOptions{Person: "Ana Silva <ana@example.org>", Key: key})).Save(path))
	return must(tabletrail.ReadInvitation(path))
}

func (o *office) join(inv tabletrail.Invitation) person {
	db := must(tabletrail.Join(o.Context(), inv, filepath.Join(o.TempDir(), "rivers"), tabletrail.JoinOptions{}))
	o.Cleanup(func() { check(db.Close()) })
	return person{o.T, db}
}

// filesWith returns the files under a folder that hold some text.
func filesWith(dir, text string) (paths []string) {
	check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasSuffix(path, ".lock") && bytes.Contains(must(os.ReadFile(path)), []byte(text)) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) || strings.Contains(err.Error(), "secret-text") {
		t.Errorf("got %v, want %q and no secret", err, text)
	}
}

func TestJoiningKeepsTheNameHereAndTheKeyApart(t *testing.T) {
	o := newOffice(t)
	curator := o.survey("s3://surveys/rivers")
	inv := o.invite(curator, firstKey)
	check(os.RemoveAll(o.settings))
	ana := o.join(inv)
	t.Setenv("AWS_ACCESS_KEY_ID", "FORSOMETHINGELSE")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "other")
	t.Setenv("AWS_PROFILE", "missing")
	ana.exec("DELETE FROM t WHERE k = 'a'")
	ana.sync()
	wantAnswers(t, ana.db, map[string]string{"SELECT author FROM trail_log LIMIT 1": "Ana Silva <ana@example.org>"})

	kept := filesWith(o.settings, firstKey.Secret)
	if leaks := filesWith(ana.db.Dir(), firstKey.Secret); len(kept) != 1 || len(leaks) > 0 {
		t.Fatalf("the key is in %v and %v", kept, leaks)
	}
	for _, path := range []string{kept[0], filepath.Dir(kept[0])} {
		if mode := must(os.Stat(path)).Mode(); mode&0o077 != 0 && runtime.GOOS != "windows" {
			t.Errorf("%s has mode %v", path, mode)
		}
	}
	if printed := fmt.Sprintf("%v %+v %#v", inv, inv, inv); strings.Contains(printed, firstKey.Secret) {
		t.Error(printed)
	}
}

func TestBadInvitationsChangeNothing(t *testing.T) {
	o := newOffice(t)
	rivers := o.survey("s3://surveys/rivers")
	lakes := o.survey("s3://surveys/lakes")
	ana := o.join(o.invite(rivers, firstKey))
	before := fmt.Sprint(filesWith(o.settings, firstKey.Secret), must(ana.db.Remotes()))
	elsewhere := func(url string) tabletrail.Invitation {
		return must(rivers.Invite(t.Context(), tabletrail.InviteOptions{Person: "Ben", URL: url, Key: firstKey}))
	}
	for want, inv := range map[string]tabletrail.Invitation{
		"key is wrong":             o.invite(rivers, tabletrail.Key{ID: firstKey.ID, Secret: "mistyped-secret-text"}),
		"has been withdrawn":       o.invite(rivers, secondKey),
		"there is no survey at":    elsewhere("s3://surveys/ponds"),
		"now holds another survey": elsewhere("s3://surveys/lakes"),
	} {
		dir := filepath.Join(t.TempDir(), "new")
		_, err := tabletrail.Join(t.Context(), inv, dir, tabletrail.JoinOptions{})
		wantError(t, err, want)
		wantError(t, ana.db.Accept(t.Context(), inv), want)
		if _, err := os.Stat(dir); err == nil {
			t.Error(want, "left a folder")
		}
	}
	_, err := tabletrail.Join(t.Context(), o.invite(lakes, firstKey), ana.db.Dir(), tabletrail.JoinOptions{})
	wantError(t, err, "holds another survey than the one in this invitation")
	wantError(t, newDB(t, people).Accept(t.Context(), o.invite(lakes, firstKey)), "holds another survey")
	if after := fmt.Sprint(filesWith(o.settings, "secret-text"), must(ana.db.Remotes())); after != before {
		t.Errorf("%s became %s", before, after)
	}
	ana.sync()
}

func TestAnInvitationGetsIntoNoDatabase(t *testing.T) {
	o := newOffice(t)
	db := o.survey("s3://surveys/rivers")
	inv := o.invite(db, firstKey)
	wantError(t, inv.Save(filepath.Join(db.Dir(), tabletrail.Folder, "ana")), "inside a database")
	path := filepath.Join(t.TempDir(), "ana.jsonl")
	check(inv.Save(path))
	_, err := db.Import(t.Context(), "ana", path, tabletrail.ImportOptions{})
	wantError(t, err, "is an invitation")
	if found := filesWith(db.Dir(), firstKey.Secret); len(found) > 0 {
		t.Error(found)
	}
}

func TestEveryDamageToAnInvitationIsNoticed(t *testing.T) {
	o := newOffice(t)
	inv := o.invite(o.survey("s3://surveys/rivers"), firstKey)
	path := filepath.Join(t.TempDir(), "invitation")
	check(inv.Save(path))
	text := must(os.ReadFile(path))
	for i := range text {
		flipped := bytes.Clone(text)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, text[:i]} {
			if got, err := tabletrail.ParseInvitation(damaged); err != nil {
				wantError(t, err, "invitation")
			} else if got != inv {
				t.Fatalf("this passes for another invitation: %s", damaged)
			}
		}
	}
	mailed := append([]byte("\uFEFF"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...)
	if must(tabletrail.ParseInvitation(mailed)) != inv {
		t.Error("line ends matter")
	}
	check(os.WriteFile(path, []byte("site,count\n"), 0o600))
	wantError(t, inv.Save(path), "is no invitation")
}

func TestKeysAndAddressesChange(t *testing.T) {
	ctx := t.Context()
	o := newOffice(t)
	curator := o.survey("s3://surveys/rivers")
	o.survey("s3://surveys/lakes")
	ana := o.join(o.invite(curator, firstKey))
	ana.commit("DELETE FROM t WHERE k = 'a'")

	wantError(t, ana.db.ChangeRemote(ctx, "", tabletrail.RemoteChange{URL: new("s3://surveys/lakes")}), "holds another survey")
	wantError(t, ana.db.ChangeRemote(ctx, "", tabletrail.RemoteChange{URL: new("s3://surveys/ponds")}), "there is no survey")
	wantError(t, ana.db.ChangeRemote(ctx, "", tabletrail.RemoteChange{Key: &secondKey}), "key is wrong")
	wantError(t, ana.db.ChangeRemote(ctx, "", tabletrail.RemoteChange{Key: &tabletrail.Key{Secret: "secret-text"}}), "both an ID and a secret")
	check(ana.db.ChangeRemote(ctx, "", tabletrail.RemoteChange{Endpoint: new(o.serve())}))
	must(ana.db.Fetch(ctx, ""))

	o.admit(secondKey)
	_, err := ana.db.Sync(ctx, tabletrail.SyncOptions{})
	wantError(t, err, "ask for a new invitation")
	check(ana.db.Accept(ctx, o.invite(curator, secondKey)))
	ana.sync()

	check(os.RemoveAll(o.settings)) // as on another computer
	_, err = ana.db.Sync(ctx, tabletrail.SyncOptions{})
	wantError(t, err, "use your invitation again")
	check(ana.db.Accept(ctx, o.invite(curator, secondKey)))
	check(ana.db.ChangeRemote(ctx, "", tabletrail.RemoteChange{Key: &tabletrail.Key{}}))
	if left := filesWith(o.settings, "secret-text"); len(left) > 0 {
		t.Error("a key that was forgotten is in", left)
	}
	if _, err := curator.Invite(ctx, tabletrail.InviteOptions{Person: "Ben"}); !errors.Is(err, tabletrail.ErrNoKey) {
		t.Errorf("with no key given: %v", err)
	}
}

func TestNobodyCommitsToASharedDatabaseAsRoot(t *testing.T) {
	t.Setenv("TABLETRAIL_AUTHOR", "")
	ana, _ := newPair(t)
	ana.db.NeedsName = func(shared bool) bool { return shared }
	ana.exec("DELETE FROM t")
	_, err := ana.db.Commit(t.Context(), "Work")
	if login := must(user.Current()).Username; login == "root" && err == nil || must(ana.db.State()).HasName() != (err == nil) {
		t.Errorf("as %s: %v", login, err)
	}
	check(ana.db.Configure(map[string]string{"user.name": "Ana"}))
	ana.sync()
}
