package fleet

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestTapNotesEachRequestOfAConnection(t *testing.T) {
	body := strings.Repeat("x", 100_000)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/dropped" {
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(w, body)
	}))
	defer server.Close()
	noted := make(chan request, 3)
	tap := &tap{note: func(r request) { noted <- r }}
	defer tap.close()
	url, err := tap.open(server.URL)
	if err != nil {
		t.Fatal(err)
	}

	for _, path := range []string{"/first", "/second", "/dropped"} {
		if got := post(t, server.Client(), url+path); (got == body) == (path == "/dropped") {
			t.Fatalf("%s was answered with %d bytes", path, len(got))
		}
	}

	statuses := map[string]string{"POST /first": "200", "POST /second": "200", "POST /dropped": ""}
	for range 3 {
		r := <-noted
		status, wanted := statuses[r.line]
		delete(statuses, r.line)
		if !wanted || r.status != status || r.up == 0 || (r.down > len(body)) != (status != "") || r.ended.Before(r.began) {
			t.Errorf("the tap noted %v", r)
		}
	}
	if n := tap.unanswered.Load(); n != 0 {
		t.Errorf("%d requests still count as unanswered", n)
	}
}

// post returns the body of the answer, or nothing if none came.
func post(t *testing.T, client *http.Client, url string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil)
	if err != nil {
		t.Fatal(err)
	}
	answer, err := client.Do(request)
	if err != nil {
		return ""
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(body)
}
