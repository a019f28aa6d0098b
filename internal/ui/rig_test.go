package ui

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"os"
	"strings"
	"testing"

	"tabletrail"

	"tabletrail/internal/base/must"
)

// TestMain keeps the surveys that the page remembers out of the user's own settings.
func TestMain(m *testing.M) {
	settings := must.Get(os.MkdirTemp("", "settings"))
	defer os.RemoveAll(settings)
	for _, name := range []string{"XDG_CONFIG_HOME", "HOME", "LocalAppData", "USERPROFILE"} {
		must.Do(os.Setenv(name, settings))
	}
	m.Run()
}

type object = map[string]any

// A laptop is a server, and beside it the same database as the command line would have it open.
type laptop struct {
	t testing.TB
	*Server
	db *tabletrail.DB
}

func serve(t testing.TB, dir string) *laptop {
	s := must.Get(Listen(dir, 0))
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- s.Serve(ctx) }()
	t.Cleanup(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	return &laptop{t: t, Server: s}
}

func serveDB(t testing.TB, db *tabletrail.DB, name string) *laptop {
	t.Cleanup(func() { db.Close() })
	must.Do(db.Configure(map[string]string{"user.name": name}))
	l := serve(t, db.Dir())
	l.db = db
	return l
}

// start makes a database whose one commit is what a script does.
func start(t *testing.T, script string) *laptop {
	t.Setenv("TABLETRAIL_AUTHOR", "")
	l := serveDB(t, must.Get(tabletrail.Init(t.Context(), t.TempDir())), "Ana")
	l.commit(script)
	return l
}

// share syncs the laptop with a new host, and returns another laptop that is cloned from that.
func (l *laptop) share() (other *laptop, host string) {
	host = l.t.TempDir()
	ask[nothing](l, "connect", object{"remote": host})
	ask[syncResult](l, "sync", nil)
	return serveDB(l.t, must.Get(tabletrail.Clone(l.t.Context(), host, l.t.TempDir(), tabletrail.CloneOptions{})), "Ben"), host
}

func (l *laptop) exec(script string) { must.Get(l.db.Exec(l.t.Context(), script)) }

func (l *laptop) commit(script string) {
	l.exec(script)
	must.Get(l.db.Commit(l.t.Context(), script))
}

// holds checks a query's one value.
func (l *laptop) holds(query, want string) {
	l.t.Helper()
	var got string
	must.Do(l.db.SQL().QueryRow(query).Scan(&got))
	if got != want {
		l.t.Errorf("%s gives %s, want %s", query, got, want)
	}
}

func (l *laptop) get(path string) (status int, content []byte) {
	response, err := http.Get(l.URL() + path)
	must.Do(err)
	defer response.Body.Close()
	return response.StatusCode, must.Get(io.ReadAll(response.Body))
}

func (l *laptop) post(name string, body []byte) (content []byte, refused *failure) {
	response, err := http.Post(l.URL()+"api/"+name, "application/json", bytes.NewReader(body))
	must.Do(err)
	defer response.Body.Close()
	content = must.Get(io.ReadAll(response.Body))
	if response.StatusCode != http.StatusOK {
		must.Do(json.Unmarshal(content, &refused))
	}
	return content, refused
}

func try[Out any](l *laptop, name string, in any) (out Out, refused *failure) {
	body, raw := in.([]byte)
	if !raw {
		body = must.Get(json.Marshal(in))
	}
	content, refused := l.post(name, body)
	if refused == nil {
		must.Do(json.Unmarshal(content, &out))
	}
	return out, refused
}

// ask makes a call that must succeed.
func ask[Out any](l *laptop, name string, in any) Out {
	l.t.Helper()
	out, refused := try[Out](l, name, in)
	if refused != nil {
		l.t.Fatalf("%s: %s", name, refused.Error)
	}
	return out
}

// refuses makes a call that must fail with this kind or these words, and change nothing.
func (l *laptop) refuses(name string, in any, want string) {
	l.t.Helper()
	before := l.now().Version
	if _, refused := try[any](l, name, in); refused == nil || refused.Kind != want && !strings.Contains(refused.Error, want) {
		l.t.Errorf("%s gave %+v, want %q", name, refused, want)
	}
	if l.now().Version != before {
		l.t.Errorf("%s changed the database, although it failed", name)
	}
}

func (l *laptop) now() pageStatus { return ask[pageStatus](l, "status", nil) }

func (l *laptop) is(want tabletrail.Safety) {
	l.t.Helper()
	if got := l.now().Safety; got != want {
		l.t.Errorf("the work is %q, want %q", got, want)
	}
}

func (l *laptop) rows(table string) []shownRow {
	l.t.Helper()
	return ask[rowsPage](l, "rows", object{"table": table, "limit": 100}).Rows
}

// equal compares a value with its JSON.
func equal(t testing.TB, got any, want string) {
	t.Helper()
	if text := string(must.Get(json.Marshal(got))); text != want {
		t.Errorf("got  %s\nwant %s", text, want)
	}
}

// tried returns what saves a script, after its trial.
func (l *laptop) tried(script string) string {
	l.t.Helper()
	return ask[sqlResult](l, "sql", object{"sql": script}).Effects.Seen
}

// settle tries a decision, and then saves it.
func (l *laptop) settle(request object) settlement {
	l.t.Helper()
	saving := maps.Clone(request)
	saving["seen"] = ask[settlement](l, "settle", request).Seen
	return ask[settlement](l, "settle", saving)
}

// commitSeen commits through the page.
func (l *laptop) commitSeen(message string) {
	l.t.Helper()
	ask[tabletrail.CommitResult](l, "commit", object{"message": message, "seen": l.now().Version})
}
