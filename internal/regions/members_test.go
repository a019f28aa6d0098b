package regions_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

const listed = "SELECT DISTINCT substr(email, 1, instr(email, '@') - 1) FROM trail_keys ORDER BY 1"

// wantWhy wants one branch to wait on somebody's host, for a reason.
func (w *world) wantWhy(name, why string) {
	w.Helper()
	waiting := must.Get(w.db(name).FetchWaiting(w.Context(), tabletrail.ReviewOptions{}))
	if len(waiting) != 1 || !strings.Contains(strings.Join(waiting[0].Why, "; "), why) {
		for _, r := range waiting {
			w.Log(r.Branch, r.Why)
		}
		w.Errorf("%d branches wait for %s, want one that %s", len(waiting), name, why)
	}
}

func (w *world) member(name string) (found tabletrail.Member) {
	w.sync("hub")
	for _, m := range must.Get(must.Get(w.db("hub").State()).Members(w.Context())) {
		if m.Name == name {
			found = m
		}
	}
	return found
}

var memberStories = map[string]func(*world){
	"a region lists its own members and the national ones": func(w *world) {
		w.do("ana", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.exchange()
		w.want("ana", listed, "ana, ben, hub, office, rita")
		w.want("cy", listed, "cy, hub, office")
		if found := apitest.FilesWith(filepath.Join(w.dir, "cy"), "ana@example.org"); len(found) > 0 {
			w.Error(found)
		}
		if ana := w.member("ana"); ana.State != tabletrail.MemberActive || ana.Version == "" || ana.LastSync == nil || fmt.Sprint(ana.Regions) != "[north]" {
			w.Errorf("%+v", ana)
		}
		if all := must.Get(w.db("hub").Regions(w.Context())).Regions; fmt.Sprint(all[0].Members, all[1].Members) != "[ana@example.org ben@example.org rita@example.org] [cy@example.org]" {
			w.Errorf("%+v", all)
		}
		for _, name := range []string{"ben", "office"} {
			w.sync(name)
			cell := must.Get(must.Get(w.db(name).State()).Blame(w.Context(), "HEAD", "visits", "v11"))[3]
			if cell.Column != "depth" || cell.Commit.Author != "ana <ana@example.org>" || cell.Commit.Unproved {
				w.Errorf("%s blames %s on %+v", name, cell.Column, cell.Commit)
			}
		}
	},
	"the whole holds the work of a laptop whose revocation the region had not heard of": func(w *world) {
		w.sync("office")
		must.Get(w.db("office").Revoke(w.Context(), "ana@example.org", ""))
		w.sync("office")
		w.do("ana", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.sync("ben")
		w.do("ben", fmt.Sprintf(addToCount, 5))
		w.exchange()
		w.wantWhy("tom", "from a laptop that is revoked")
		for _, name := range []string{"tom", "ben"} {
			w.want(name, depth, "10")
			w.want(name, mayflies, "15")
		}
		w.review("tom", "theirs", w.waiting("tom")...)
		w.exchange()
		w.want("ben", depth, "1")
	},
	"a revocation reaches the region at once": func(w *world) {
		must.Get(w.db("hub").Revoke(w.Context(), "ana@example.org", ""))
		w.share("hub")
		if report := w.do("ana", "UPDATE visits SET depth = 1 WHERE id = 'v11'"); !report.WaitsWhole {
			w.Errorf("%+v", report)
		}
		w.exchange()
		w.wantWhy("tom", "from a laptop that is revoked")
	},
	"a person who is transferred still saves her old laptop's work": func(w *world) {
		w.edit("ana", fmt.Sprintf(addToCount, 5))
		inv := w.invite("ana", "south")
		for name, laptop := range map[string]string{"same": "ana", "new": "new"} {
			w.openAs(name, laptop, func(dir string) (*tabletrail.DB, error) {
				return tabletrail.Join(w.Context(), inv, dir, tabletrail.JoinOptions{})
			}).Author = ""
			w.do(name, "INSERT INTO visits VALUES ('"+name+"', 3, NULL, 1, NULL)")
			inv = w.invite("ana", "south")
		}
		w.sync("ana")
		w.exchange()
		w.want("tom", "SELECT id FROM visits WHERE depth = 1", "new, same")
		w.want("tom", mayflies, "15")
		w.want("tom", heldRows, "")
	},
	"one who is revoked and then invited elsewhere no longer writes in her old region": func(w *world) {
		must.Get(w.db("hub").Revoke(w.Context(), "ana@example.org", ""))
		inv := w.invite("ana", "south")
		apitest.WantError(w.T, w.db("ana").Accept(w.Context(), inv), `has the region "north" of the survey`)
		w.openAs("moved", "ana", func(dir string) (*tabletrail.DB, error) {
			return tabletrail.Join(w.Context(), inv, dir, tabletrail.JoinOptions{})
		}).Author = ""
		w.do("moved", "UPDATE visits SET depth = 2 WHERE id = 'v31'")
		w.exchange()
		w.sync("ana")
		w.do("ana", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.exchange()
		w.want("tom", "SELECT id FROM visits WHERE depth < 10", "v31")
		w.wantWhy("tom", `from the region "north"`)
	},
	"a full laptop becomes a region's, and its unsent work is saved": func(w *world) {
		w.edit("fay", "UPDATE visits SET depth = 2 WHERE id = 'v31'")
		inv := w.invite("fay", "north")
		apitest.WantError(w.T, w.db("fay").Accept(w.Context(), inv), "has the whole survey")
		w.openAs("slim", "fay", func(dir string) (*tabletrail.DB, error) {
			return tabletrail.Join(w.Context(), inv, dir, tabletrail.JoinOptions{Seed: filepath.Join(w.dir, "fay")})
		}).Author = ""
		w.do("slim", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.sync("fay")
		w.exchange()
		w.want("tom", "SELECT id FROM visits WHERE depth < 10", "v11, v31")
		w.want("slim", "SELECT id FROM sites", "1, 2")
	},
	"another curator's laptop takes the exchange over": func(w *world) {
		w.do("ana", fmt.Sprintf(addToCount, 1))
		w.exchange()
		w.sync("office")
		must.Get(w.db("office").Revoke(w.Context(), "hub@example.org", ""))
		w.share("office")
		w.do("ana", fmt.Sprintf(addToCount, 10))
		_, err := w.db("hub").Exchange(w.Context())
		apitest.WantError(w.T, err, "is not admitted")
		w.people["hub"] = w.db("office")
		w.exchange()
		w.want("tom", mayflies, "21")
	},
	"a laptop that no region knows is told where to begin": func(w *world) {
		inv := w.invite("tom", "")
		w.join("tom", inv)
		w.do("ana", fmt.Sprintf(addToCount, 1))
		_, err := w.db("tom").Exchange(w.Context())
		apitest.WantError(w.T, err, "first run one exchange on a laptop that it knows")
		w.exchange()
		inv = w.invite("tom", "")
		w.exchange()
		w.do("ana", fmt.Sprintf(addToCount, 10))
		spare := w.join("spare", inv)
		spare.Author = ""
		must.Get(spare.Exchange(w.Context()))
		w.want("ben", mayflies, "21")
	},
	"members are changed on a full copy, and only to regions that there are": func(w *world) {
		eve := tabletrail.InviteOptions{Person: "eve <eve@example.org>", Region: "North"}
		_, err := w.db("hub").Invite(w.Context(), eve)
		apitest.WantError(w.T, err, `there is no region "North"`)
		_, err = w.db("rita").Invite(w.Context(), eve)
		apitest.WantError(w.T, err, `this one has only the region "north"`)
		_, err = w.db("rita").Revoke(w.Context(), "ana@example.org", "")
		apitest.WantError(w.T, err, `this one has only the region "north"`)
		const list = "name,email,region\neve,eve@example.org,south\n"
		if staff := must.Get(w.db("hub").ReadStaff(w.Context(), "staff.csv", strings.NewReader(list), tabletrail.InviteOptions{})); staff[0].Region != "south" {
			w.Errorf("%+v", staff)
		}
		_, err = w.db("hub").ReadStaff(w.Context(), "staff.csv", strings.NewReader(list+"fay,fay@example.org,\n"), tabletrail.InviteOptions{})
		apitest.WantError(w.T, err, "line 3: its region is empty")
	},
}

func TestMembersOfRegions(t *testing.T) {
	for name, play := range memberStories {
		t.Run(name, func(t *testing.T) { withProvedRegions(t, play) })
	}
}

func TestASurveyWithRegionsBeginsToInvite(t *testing.T) {
	w := newWorld(t, true)
	w.openAs("eve", "eve", func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Clone(t.Context(), filepath.Join(w.home, "regions", "south"), dir, tabletrail.CloneOptions{})
	})
	w.do("eve", "UPDATE visits SET depth = 1 WHERE id = 'v31'")
	w.exchange()
	w.provesNames = true
	w.do("rita", "UPDATE visits SET depth = 2 WHERE id = 'v11'")
	w.exchange()
	must.Get(w.db("hub").Admit(t.Context(), "eve@example.org", ""))
	w.share("hub")
	w.do("eve", "UPDATE visits SET depth = 3 WHERE id = 'v32'")
	w.exchange()
	w.want("tom", "SELECT id FROM visits WHERE depth < 10", "v11, v31, v32")
	w.want("rita", listed, "hub, rita")
	w.want("eve", "SELECT count(*) FROM trail_log WHERE message LIKE '%rita%'", "0")
	if report := w.sync("eve"); len(report.Warnings) > 0 || fmt.Sprint(w.member("eve").Regions) != "[south]" {
		t.Errorf("%+v, %+v", report.Warnings, w.member("eve"))
	}
	w.end()
}
