package ui

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail"

	"tabletrail/internal/base/must"
)

func TestOnlyThePageGetsIn(t *testing.T) {
	l := start(t, "CREATE TABLE t (a INTEGER)")
	address := l.listener.Addr().(*net.TCPAddr)
	if !address.IP.IsLoopback() {
		t.Fatalf("it listens on %v", address)
	}
	own := address.String()
	local := strings.Replace(address.String(), "127.0.0.1", "localhost", 1)
	sql := "/" + l.token + "/api/sql"
	insert := must.Get(json.Marshal(object{"sql": "INSERT INTO t VALUES (1)", "seen": l.tried("INSERT INTO t VALUES (1)")}))
	for _, c := range []struct {
		name, method, path, host, origin string
		want                             int
	}{
		{"the page", "GET", "/" + l.token + "/", own, "", 200},
		{"the page without its slash", "GET", "/" + l.token, own, "", 200},
		{"the page as localhost", "GET", "/" + l.token + "/", local, "", 200},
		{"no token", "GET", "/", own, "", 403},
		{"a file with no token", "GET", "/js/main.js", own, "", 403},
		{"a call with no token", "POST", "/api/sql", own, "", 403},
		{"part of the token", "POST", "/" + l.token[1:] + "/api/sql", own, "", 403},
		{"more than the token", "POST", "/" + l.token + "x/api/sql", own, "", 403},
		{"another name for this address", "POST", sql, strings.Replace(own, "127.0.0.1", "example.org", 1), "", 403},
		{"another site", "POST", sql, own, "https://example.org", 403},
		{"another port's page", "POST", sql, own, "http://127.0.0.1:1", 403},
		{"a page with no origin", "POST", sql, own, "null", 403},
		{"a call by GET", "GET", sql, own, "", 404},
		{"a folder", "GET", "/" + l.token + "/js/", own, "", 404},
		{"the page's own call", "POST", sql, own, "http://" + own, 200},
	} {
		request := must.Get(http.NewRequest(c.method, "http://"+own+c.path, bytes.NewReader(insert)))
		request.Host = c.host
		if c.origin != "" {
			request.Header.Set("Origin", c.origin)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != c.want || response.Header.Get("Content-Security-Policy") != policy {
			t.Errorf("%s: status %d, want %d; headers %v", c.name, response.StatusCode, c.want, response.Header)
		}
	}
	l.holds("SELECT count(*) FROM t", "1")
	if other := serve(t, l.db.Dir()); other.token == l.token {
		t.Error("two servers have one token")
	}
}

func TestTheAddressThatStartsABrowserWorksOnce(t *testing.T) {
	l := start(t, "CREATE TABLE t (a INTEGER)")
	launch := l.LaunchURL()
	if strings.Contains(launch, l.token) {
		t.Fatal("it holds the lasting token")
	}
	for _, want := range []int{http.StatusOK, http.StatusForbidden} {
		response, err := http.Get(launch)
		must.Do(err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("status %d, want %d", response.StatusCode, want)
		}
	}
}

func TestThePageMakesNoMarkupOfText(t *testing.T) {
	risky := regexp.MustCompile(`innerHTML|outerHTML|insertAdjacentHTML|document\.write|\beval\(|new Function|srcdoc`)
	must.Do(fs.WalkDir(static, "static", func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && risky.Match(must.Get(static.ReadFile(path))) {
			t.Errorf("%s could turn text into markup", path)
		}
		return err
	}))
}

func TestBadRequestsAreRefused(t *testing.T) {
	l := start(t, "CREATE TABLE t (a INTEGER PRIMARY KEY)")
	l.refuses("rows", []byte(`{"table": `), "can't be read")
	l.refuses("rows", object{"tabel": "t"}, "tabel")
	l.refuses("rows", object{"table": "t", "limit": 1 << 30}, "from 1 to 1000")
	l.refuses("rows", object{"table": "u", "limit": 1}, "no such table")
	l.refuses("rows", object{"table": "t", "limit": 1, "sort": "b"}, "b")
	l.refuses("rows", object{"table": "t", "limit": 1, "filters": []object{{"column": "a", "op": "is", "value": "many"}}}, "many")
	l.refuses("row", object{"table": "t", "key": []byte{0xff}}, "stale")
	l.refuses("diff", object{"commit": "nowhere"}, "unknown revision")
	l.refuses("settle", object{"take": "ours"}, "no merge is open")
	l.refuses("sign", object{"name": "Ana <x>"}, "can't hold")
	l.refuses("drafts", object{"keep": object{"../seal": 1}}, "can't be the name")
	l.refuses("whole-rows", object{"table": "t", "right": 1}, "stale")
	l.refuses("commit", object{"message": "nothing", "seen": l.now().Version}, "nothing to commit")
}

func TestTheDatabaseIsClosedOnceItsTimeIsUp(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		l := newReopener(reopenEvery)
		defer l.close()
		first := must.Get(tabletrail.Init(t.Context(), dir))
		must.Do(l.adopt(first))
		must.Do(l.use(func(db *tabletrail.DB) error {
			time.Sleep(2 * reopenEvery)
			must.Get(db.Exec(t.Context(), "CREATE TABLE t (a INTEGER)")) // a long call keeps its own
			return l.use(func(later *tabletrail.DB) error {
				if db != first || later == first {
					t.Error("a new call got the old opening")
				}
				return nil
			})
		}))
		time.Sleep(2 * reopenEvery)
		l.closing.Wait()
		links, _ := filepath.Glob("/proc/self/fd/*") // on Linux
		for _, link := range links {
			if target, _ := os.Readlink(link); strings.HasPrefix(target, dir) {
				t.Errorf("%s is still open", target)
			}
		}
	})
}

func TestNewRowsKeepTheirOrderAcrossOpenings(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		r := newReopener(reopenEvery)
		defer r.close()
		must.Do(r.adopt(must.Get(tabletrail.Init(t.Context(), dir))))
		exec := func(script string) {
			must.Do(r.use(func(db *tabletrail.DB) error {
				_, err := db.Exec(t.Context(), script)
				return err
			}))
			time.Sleep(2 * reopenEvery)
		}
		exec("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)")
		for range 10 {
			exec("INSERT INTO t (n) SELECT count(*) FROM t")
		}
		var order string
		must.Do(r.use(func(db *tabletrail.DB) error {
			return db.SQL().QueryRowContext(t.Context(), "SELECT group_concat(n, '') FROM (SELECT n FROM t ORDER BY id)").Scan(&order)
		}))
		equal(t, order, `"0123456789"`)
	})
}

func TestSetUp(t *testing.T) {
	ana := start(t, "CREATE TABLE t (a INTEGER)")
	_, host := ana.share()
	for how, tables := range map[string]int{"create": 0, "clone": 1, "open": 1} {
		l := serve(t, t.TempDir())
		folder := "survey"
		if how == "open" {
			folder = ana.db.Dir()
		}
		l.refuses("rows", object{"table": "t", "limit": 1}, "no database")
		l.refuses("setup", object{"how": "open", "folder": "."}, "not in a tabletrail database")
		ask[nothing](l, "setup", object{"how": how, "folder": folder, "remote": host})
		if now := l.now(); now.Name != filepath.Base(folder) || len(now.Tables) != tables {
			t.Errorf("%s gave %+v", how, now)
		}
		l.refuses("setup", object{"how": "create", "folder": "another"}, "already")
	}
}

func TestPathsAreReadAsPeopleTypeThem(t *testing.T) {
	home := must.Get(os.UserHomeDir())
	s := &Server{start: t.TempDir()}
	for typed, want := range map[string]string{
		"~/rivers":         filepath.Join(home, "rivers"),
		` "` + home + `" `: home,
		"“~”":              home,
		"~ana's":           filepath.Join(s.start, "~ana's"),
		`"`:                filepath.Join(s.start, `"`),
		" ":                "",
	} {
		if got := s.fullPath(typed); got != want {
			t.Errorf("%q is %q, want %q", typed, got, want)
		}
	}
}

func TestAServerThatNobodyUsesEnds(t *testing.T) {
	s := must.Get(Listen(t.TempDir(), 0))
	s.Idle = time.Millisecond
	must.Do(s.Serve(t.Context()))
}
