package regions_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// wantShutOut wants somebody's laptop to lack the key of a host.
func (w *world) wantShutOut(laptop string, path ...string) {
	w.Helper()
	w.asUser(laptop, func() {
		_, err := tabletrail.Clone(w.Context(), filepath.Join(w.home, filepath.Join(path...)), w.TempDir(), tabletrail.CloneOptions{})
		if !errors.Is(err, tabletrail.ErrNoHostKey) {
			w.Errorf("%s clones %s: %v", laptop, path, err)
		}
	})
}

var encryptedStories = map[string]func(*world){
	"a region's key opens no other host": func(w *world) {
		photosFollowRows(w)
		w.wantNowhereIn(w.home, "Ana's heron")
		w.wantNowhereIn(w.home, "ana@example.org")
		w.wantShutOut("ana")
		w.wantShutOut("ana", "regions", "south")
		w.wantShutOut("cy", "regions", "north")
		seen := map[string]string{}
		for _, region := range []string{"", "north", "south"} {
			for key := range strings.FieldsSeq(string(w.invite("eve"+region, region).HostKeys)) {
				if other, has := seen[key]; has {
					w.Errorf("%q and %q share a key", other, region)
				}
				seen[key] = region
			}
		}
	},
	"a crew shares a stick, which no other region can read": func(w *world) {
		w.addColumn("photo FILE")
		photo := w.attach("ana", "v11", "Ana's heron")
		w.edit("ana", "UPDATE visits SET note = 'by the willow' WHERE id = 'v11'")
		w.sync("ben")
		w.syncOnStick("ana", "ben")
		stick := filepath.Join(w.dir, "stick")
		w.wantNowhereIn(stick, "Ana's heron")
		w.check(w.db("cy").AddRemote(w.Context(), "stick", stick, ""))
		if _, err := w.db("cy").Fetch(w.Context(), "stick"); !errors.Is(err, tabletrail.ErrNoHostKey) {
			w.Error(err)
		}
		w.check(w.db("cy").RemoveRemote("stick"))
		w.sync("ben")
		w.exchange()
		w.want("office", "SELECT note FROM visits WHERE id = 'v11'", "by the willow")
		w.wantPhoto("office", photo, "Ana's heron")
	},
	"a revoked member reads no more": func(w *world) {
		w.sync("office")
		must.Get(w.db("office").Revoke(w.Context(), "ana@example.org", ""))
		w.share("office")
		w.do("ben", fmt.Sprintf(addToCount, 5))
		if _, err := w.db("ana").Fetch(w.Context(), ""); !errors.Is(err, tabletrail.ErrNoHostKey) {
			w.Error(err)
		}
		delete(w.people, "ana")
		w.exchange()
		w.want("tom", mayflies, "15")
	},
	"a revoked curator loses every region": func(w *world) {
		w.sync("office")
		must.Get(w.db("office").Exchange(w.Context()))
		w.sync("hub")
		must.Get(w.db("hub").Revoke(w.Context(), "office@example.org", ""))
		w.share("hub")
		delete(w.people, "office")
		w.wantShutOut("office", "regions", "north")
		w.wantShutOut("office", "regions", "south")
	},
	"one who gives up her full copy for a region loses the other keys": func(w *world) {
		full := must.Get(w.db("fay").LaptopKey())
		w.join("slim", w.invite("fay", "north")).Author = ""
		w.exchange()
		must.Get(w.db("hub").Revoke(w.Context(), "fay@example.org", full))
		w.share("hub")
		delete(w.people, "fay")
		for _, laptop := range []string{"fay", "slim"} {
			w.wantShutOut(laptop)
			w.wantShutOut(laptop, "regions", "south")
		}
		w.do("slim", fmt.Sprintf(addToCount, 5))
		w.exchange()
		w.want("tom", mayflies, "15")
	},
	"a curator who joins later runs the exchange": func(w *world) {
		inv := w.invite("tom", "")
		w.do("ana", fmt.Sprintf(addToCount, 5))
		must.Get(w.join("tom", inv).Exchange(w.Context()))
		w.want("tom", mayflies, "15")
	},
	"another region's files in a region's place get nothing": func(w *world) {
		north := filepath.Join(w.home, "regions", "north")
		must.Do(os.Rename(north, north+".away"))
		apitest.CopyHost(north, filepath.Join(w.home, "regions", "south"))
		w.sync("office")
		_, err := w.db("office").Invite(w.Context(), tabletrail.InviteOptions{Person: "eve <eve@example.org>", Region: "north"})
		apitest.WantError(w.T, err, `it has the region "south"`)
		must.Do(errors.Join(os.RemoveAll(north), os.Rename(north+".away", north)))
	},
}

func TestEachRegionOfAnEncryptedHomeHasAKeyOfItsOwn(t *testing.T) {
	for name, play := range encryptedStories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newProvedWorldOn(t, (*tabletrail.DB).AddEncryptedRemote)
			play(w)
			w.end()
			w.wantAllProved()
		})
	}
}
