package invite_test

import (
	"bytes"
	"errors"
	"fmt"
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
	"tabletrail/internal/base/must"
	"tabletrail/internal/host/s3api"
	"tabletrail/internal/host/sigv4"
	"tabletrail/internal/host/single"
	"tabletrail/internal/lab/apitest"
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
	o := &office{T: t, settings: t.TempDir(), store: must.Get(single.Open(t.TempDir()))}
	for _, name := range []string{"XDG_CONFIG_HOME", "HOME", "LocalAppData"} {
		t.Setenv(name, o.settings)
	}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || name == "TABLETRAIL_AUTHOR" {
			t.Setenv(name, "")
		}
	}
	t.Cleanup(func() { must.Do(o.store.Close()) })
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
	db := apitest.NewDB(o.T, apitest.People)
	must.Do(db.AddRemote(o.Context(), "origin", url, o.endpoint))
	must.Do(db.ChangeRemote(o.Context(), "", tabletrail.RemoteChange{Key: &firstKey}))
	must.Get(db.Sync(o.Context(), tabletrail.SyncOptions{}))
	return db
}

func (o *office) invite(db *tabletrail.DB, key tabletrail.Key) tabletrail.Invitation {
	path := filepath.Join(o.TempDir(), "ana.invitation")
	must.Do(must.Get(db.Invite(o.Context(), tabletrail.InviteOptions{Person: "Ana Silva <ana@example.org>", Key: key})).Save(path))
	return must.Get(tabletrail.ReadInvitation(path))
}

func (o *office) join(inv tabletrail.Invitation) apitest.Person {
	db := must.Get(tabletrail.Join(o.Context(), inv, filepath.Join(o.TempDir(), "rivers"), tabletrail.JoinOptions{}))
	o.Cleanup(func() { must.Do(db.Close()) })
	return apitest.Person{T: o.T, DB: db}
}

func TestJoiningKeepsTheNameHereAndTheKeyApart(t *testing.T) {
	o := newOffice(t)
	curator := o.survey("s3://surveys/rivers")
	inv := o.invite(curator, firstKey)
	must.Do(os.RemoveAll(o.settings))
	ana := o.join(inv)
	t.Setenv("AWS_ACCESS_KEY_ID", "FORSOMETHINGELSE")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "other")
	t.Setenv("AWS_PROFILE", "missing")
	ana.Exec("DELETE FROM t WHERE k = 'a'")
	ana.Sync()
	apitest.WantAnswers(t, ana.DB, map[string]string{"SELECT author FROM trail_log LIMIT 1": "Ana Silva <ana@example.org>"})

	kept := apitest.FilesWith(o.settings, firstKey.Secret)
	if leaks := apitest.FilesWith(ana.DB.Dir(), firstKey.Secret); len(kept) != 1 || len(leaks) > 0 {
		t.Fatalf("the key is in %v and %v", kept, leaks)
	}
	for _, path := range []string{kept[0], filepath.Dir(kept[0])} {
		if mode := must.Get(os.Stat(path)).Mode(); mode&0o077 != 0 && runtime.GOOS != "windows" {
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
	before := fmt.Sprint(apitest.FilesWith(o.settings, firstKey.Secret), must.Get(ana.DB.Remotes()))
	elsewhere := func(url string) tabletrail.Invitation {
		return must.Get(rivers.Invite(t.Context(), tabletrail.InviteOptions{Person: "Ben", URL: url, Key: firstKey}))
	}
	for want, inv := range map[string]tabletrail.Invitation{
		"key is wrong":             o.invite(rivers, tabletrail.Key{ID: firstKey.ID, Secret: "mistyped-secret-text"}),
		"has been withdrawn":       o.invite(rivers, secondKey),
		"there is no survey at":    elsewhere("s3://surveys/ponds"),
		"now holds another survey": elsewhere("s3://surveys/lakes"),
	} {
		dir := filepath.Join(t.TempDir(), "new")
		_, err := tabletrail.Join(t.Context(), inv, dir, tabletrail.JoinOptions{})
		apitest.WantError(t, err, want)
		apitest.WantError(t, ana.DB.Accept(t.Context(), inv), want)
		if _, err := os.Stat(dir); err == nil {
			t.Error(want, "left a folder")
		}
	}
	_, err := tabletrail.Join(t.Context(), o.invite(lakes, firstKey), ana.DB.Dir(), tabletrail.JoinOptions{})
	apitest.WantError(t, err, "holds another survey than the one in this invitation")
	apitest.WantError(t, apitest.NewDB(t, apitest.People).Accept(t.Context(), o.invite(lakes, firstKey)), "holds another survey")
	if after := fmt.Sprint(apitest.FilesWith(o.settings, "secret-text"), must.Get(ana.DB.Remotes())); after != before {
		t.Errorf("%s became %s", before, after)
	}
	ana.Sync()
}

func TestAnInvitationGetsIntoNoDatabase(t *testing.T) {
	o := newOffice(t)
	db := o.survey("s3://surveys/rivers")
	inv := o.invite(db, firstKey)
	apitest.WantError(t, inv.Save(filepath.Join(db.Dir(), tabletrail.Folder, "ana")), "inside a database")
	path := filepath.Join(t.TempDir(), "ana.jsonl")
	must.Do(inv.Save(path))
	_, err := db.Import(t.Context(), "ana", path, tabletrail.ImportOptions{})
	apitest.WantError(t, err, "is an invitation")
	if found := apitest.FilesWith(db.Dir(), firstKey.Secret); len(found) > 0 {
		t.Error(found)
	}
}

func TestEveryDamageToAnInvitationIsNoticed(t *testing.T) {
	o := newOffice(t)
	inv := o.invite(o.survey("s3://surveys/rivers"), firstKey)
	path := filepath.Join(t.TempDir(), "invitation")
	must.Do(inv.Save(path))
	text := must.Get(os.ReadFile(path))
	for i := range text {
		flipped := bytes.Clone(text)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, text[:i]} {
			if got, err := tabletrail.ParseInvitation(damaged); err != nil {
				apitest.WantError(t, err, "invitation")
			} else if got != inv {
				t.Fatalf("this passes for another invitation: %s", damaged)
			}
		}
	}
	mailed := append([]byte("\uFEFF"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...)
	if must.Get(tabletrail.ParseInvitation(mailed)) != inv {
		t.Error("line ends matter")
	}
	must.Do(os.WriteFile(path, []byte("site,count\n"), 0o600))
	apitest.WantError(t, inv.Save(path), "is no invitation")
}

func TestKeysAndAddressesChange(t *testing.T) {
	ctx := t.Context()
	o := newOffice(t)
	curator := o.survey("s3://surveys/rivers")
	o.survey("s3://surveys/lakes")
	ana := o.join(o.invite(curator, firstKey))
	ana.Commit("DELETE FROM t WHERE k = 'a'")

	apitest.WantError(t, ana.DB.ChangeRemote(ctx, "", tabletrail.RemoteChange{URL: new("s3://surveys/lakes")}), "holds another survey")
	apitest.WantError(t, ana.DB.ChangeRemote(ctx, "", tabletrail.RemoteChange{URL: new("s3://surveys/ponds")}), "there is no survey")
	apitest.WantError(t, ana.DB.ChangeRemote(ctx, "", tabletrail.RemoteChange{Key: &secondKey}), "key is wrong")
	apitest.WantError(t, ana.DB.ChangeRemote(ctx, "", tabletrail.RemoteChange{Key: &tabletrail.Key{Secret: "secret-text"}}), "both an ID and a secret")
	must.Do(ana.DB.ChangeRemote(ctx, "", tabletrail.RemoteChange{Endpoint: new(o.serve())}))
	must.Get(ana.DB.Fetch(ctx, ""))

	o.admit(secondKey)
	_, err := ana.DB.Sync(ctx, tabletrail.SyncOptions{})
	apitest.WantError(t, err, "ask for a new invitation")
	must.Do(ana.DB.Accept(ctx, o.invite(curator, secondKey)))
	ana.Sync()

	must.Do(os.RemoveAll(o.settings)) // as on another computer
	_, err = ana.DB.Sync(ctx, tabletrail.SyncOptions{})
	apitest.WantError(t, err, "use your invitation again")
	must.Do(ana.DB.Accept(ctx, o.invite(curator, secondKey)))
	must.Do(ana.DB.ChangeRemote(ctx, "", tabletrail.RemoteChange{Key: &tabletrail.Key{}}))
	if left := apitest.FilesWith(o.settings, "secret-text"); len(left) > 0 {
		t.Error("a key that was forgotten is in", left)
	}
	if _, err := curator.Invite(ctx, tabletrail.InviteOptions{Person: "Ben"}); !errors.Is(err, tabletrail.ErrNoKey) {
		t.Errorf("with no key given: %v", err)
	}
}

func TestNobodyCommitsToASharedDatabaseAsRoot(t *testing.T) {
	t.Setenv("TABLETRAIL_AUTHOR", "")
	ana, _ := apitest.NewPair(t)
	ana.DB.NeedsName = func(shared bool) bool { return shared }
	ana.Exec("DELETE FROM t")
	_, err := ana.DB.Commit(t.Context(), "Work")
	if login := must.Get(user.Current()).Username; login == "root" && err == nil || must.Get(ana.DB.State()).HasName() != (err == nil) {
		t.Errorf("as %s: %v", login, err)
	}
	must.Do(ana.DB.Configure(map[string]string{"user.name": "Ana"}))
	ana.Sync()
}
