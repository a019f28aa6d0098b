package hosts_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/apitest"
)

// A turncoat is a sound host until it is given a fault.
type turncoat struct {
	sound http.Handler
	fault atomic.Pointer[func(w http.ResponseWriter, r *http.Request)]
}

func (h *turncoat) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if fault := h.fault.Load(); fault != nil {
		(*fault)(w, r)
	} else {
		h.sound.ServeHTTP(w, r)
	}
}

// ignoresConditions answers as Garage does, and says that each file was stored so much later than it was.
func (h *turncoat) ignoresConditions(later time.Duration) {
	h.fault.Store(new(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("If-Match")
		answer := httptest.NewRecorder()
		h.sound.ServeHTTP(answer, r)
		for name, values := range answer.Header() {
			w.Header()[name] = values
		}
		w.Header().Set("Last-Modified", time.Now().Add(later).UTC().Format(http.TimeFormat))
		w.WriteHeader(answer.Code)
		_, _ = w.Write(answer.Body.Bytes())
	}))
}

// refusesConditions answers as Ceph does on a bucket with versioning.
func (h *turncoat) refusesConditions() {
	h.fault.Store(new(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && r.Header.Get("If-Match") != "" {
			http.Error(w, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
		} else {
			h.sound.ServeHTTP(w, r)
		}
	}))
}

func TestAHostThatHasBecomeUnsafeIsRefused(t *testing.T) {
	sync := func(p apitest.Person) error {
		p.Commit("INSERT INTO t (k) VALUES ('late')")
		_, err := p.DB.Sync(p.Context(), tabletrail.SyncOptions{})
		return err
	}
	for name, try := range map[string]func(*turncoat, apitest.Person) error{
		"a backup is recovered on it": func(h *turncoat, p apitest.Person) error {
			h.ignoresConditions(-time.Hour)
			_, err := p.DB.RecoverRemote(p.Context(), "origin")
			return err
		},
		"a backup is put at the old address": func(h *turncoat, p apitest.Person) error {
			h.ignoresConditions(time.Hour)
			return sync(p)
		},
		"versioning is turned on": func(h *turncoat, p apitest.Person) error {
			h.refusesConditions()
			return sync(p)
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, sound := apitest.NewBucket(t)
			host := &turncoat{sound: sound}
			ana := apitest.Founder(t, "s3://surveys/rivers", apitest.Serve(t, host))
			if err := try(host, ana); !errors.Is(err, bucket.ErrUnsafeHost) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAnInvitationHasTheEndpointOfTheProfile(t *testing.T) {
	_, sound := apitest.NewBucket(t)
	endpoint := apitest.Serve(t, sound)
	config := filepath.Join(t.TempDir(), "config")
	must.Do(os.WriteFile(config, []byte("[default]\nendpoint_url = "+endpoint+"\n"), 0o600))
	t.Setenv("AWS_CONFIG_FILE", config)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} { // without a key nothing goes to Amazon
		t.Setenv(name, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", config+".none")
	ana := apitest.Founder(t, "s3://surveys/rivers", "")
	invitation := must.Get(ana.DB.Invite(t.Context(), tabletrail.InviteOptions{Person: "Ben <ben@example.org>", NoKey: true}))
	if invitation.Endpoint != endpoint {
		t.Errorf("the invitation points at %q", invitation.Endpoint)
	}
}
