package syncing_test

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// A countdown holds up all its callers while atZero runs, since a slow request is sent again and would overtake it.
type countdown struct {
	mu     sync.Mutex
	left   int
	atZero func()
}

func (c *countdown) set(left int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.left = left
}

func (c *countdown) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left--; c.left == 0 {
		c.atZero()
	}
}

// Ana cures a clash on a side branch just before Ben's sync reads the manifest for the first, second or third time.
func TestSyncWhoseClashIsCuredMeanwhileReportsItsOwnCommit(t *testing.T) {
	for reads := range 3 {
		const url = "s3://surveys/rivers"
		_, bucket := apitest.NewBucket(t)
		ana := apitest.Founder(t, url, apitest.Serve(t, bucket))
		ana.Commit("CREATE TABLE notes (k TEXT PRIMARY KEY, v TEXT); INSERT INTO notes VALUES ('weir', '')")
		ana.Sync()
		cure := &countdown{atZero: func() { ana.Sync() }}
		ben := apitest.CloneAs(t, "ben", url, apitest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/manifest") {
				cure.tick()
			}
			bucket.ServeHTTP(w, r)
		})))
		ben.NameAddress("origin")
		must.Do(ana.DB.Switch(t.Context(), "side", true))
		must.Do(ben.DB.Switch(t.Context(), "side", true))
		ana.Commit("UPDATE notes SET v = 'dry'")
		ana.Sync()
		ben.Commit("UPDATE notes SET v = 'wet'")
		ana.Commit("UPDATE notes SET v = 'wet'")

		own := must.Get(ben.DB.Status(t.Context())).Head.String()
		cure.set(reads + 1)
		report, err := ben.DB.Sync(t.Context(), tabletrail.SyncOptions{})
		cure.set(0)
		if reads > 0 && errors.Is(err, tabletrail.ErrConflicts) {
			continue
		}
		if err != nil || report.Commit != own {
			t.Errorf("cured after %d reads: the sync of %s reports %s, %v", reads, own, report.Commit, err)
		}
	}
}
