package regions_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestAnErasureReachesEveryRegionThatHadTheRow(t *testing.T) {
	w := newProvedWorld(t)
	w.sync("hub")
	must.Get(w.db("hub").AddReader(t.Context(), "staff", "hub@example.org", filepath.Join(w.dir, "spare.invitation")))
	w.addColumn("phone PRIVATE(staff)")
	w.addColumn("photo FILE")
	w.edit("ana", "UPDATE visits SET phone = 'of ' || id WHERE site = 1")
	phone := apitest.CiphertextOf(w.db("ana"), "SELECT phone FROM visits WHERE id = 'v11'")
	w.attach("ana", "v11", "the owner's face")
	stays := w.attach("ana", "v12", "a heron that stays")
	w.sync("ana")
	w.exchange()
	w.do("office", moveSouth)
	w.exchange()
	w.sync("cy")
	north, south := filepath.Join(w.home, "regions", "north"), filepath.Join(w.home, "regions", "south")
	for _, dir := range []string{north, south, w.db("cy").Dir(), filepath.Join(w.db("hub").Dir(), ".tabletrail", "regions")} {
		if len(apitest.FilesOrPacksWith(dir, phone)) == 0 {
			t.Fatalf("%s lacks the phone", dir)
		}
	}

	row := tabletrail.EraseOptions{Table: "visits", Key: []string{"v11"}}
	if _, err := w.db("cy").PlanErasure(t.Context(), row); !errors.Is(err, tabletrail.ErrNotCurator) {
		t.Errorf("in a region: %v", err)
	}
	asked := must.Get(w.db("hub").Erase(t.Context(), must.Get(w.db("hub").PlanErasure(t.Context(), row)), "A cause for full copies"))
	w.sync("office")
	w.check(must.Get(w.db("office").ConfirmErasure(t.Context(), asked.ID)).Unshared)
	w.sync("hub", "ana", "ben", "early")
	if behind := must.Get(w.db("hub").Erasures(t.Context())).Laptops; len(behind) != 1 || behind[0].Email != "cy@example.org" {
		t.Errorf("behind: %+v", behind)
	}
	w.sync("cy")
	apitest.LapseTickets(w.home)
	if hosts := fmt.Sprint(must.Get(w.db("hub").CleanRemote(t.Context(), "", tabletrail.CleanOptions{})).Erased); hosts != "[{origin  []} {origin north []} {origin south []}]" {
		t.Errorf("cleaned %s", hosts)
	}
	w.exchange()
	for _, needle := range [][]byte{phone, []byte("the owner's face")} {
		if found := append(apitest.FilesOrPacksWith(w.home, needle), apitest.FilesOrPacksWith(w.dir, needle)...); len(found) > 0 {
			t.Errorf("%q is still in %s", needle, found)
		}
	}
	if found := apitest.FilesOrPacksWith(filepath.Join(w.home, "regions"), []byte("A cause for")); len(found) > 0 {
		t.Errorf("the cause is in %s", found)
	}
	if status := must.Get(w.db("hub").Erasures(t.Context())); !status.IsDone() {
		t.Errorf("%+v", status)
	}

	w.do("office", "UPDATE sites SET region = 'east' WHERE id = 1") // a new region is given blanks
	w.exchange()
	w.want("hub", "SELECT reveal(phone) FROM visits WHERE site = 1", "<nil>, of v12")
	w.wantPhoto("hub", stays, "a heron that stays")
	w.join("eve", w.invite("eve", "east"))
	w.wantPhoto("eve", stays, "a heron that stays")
	for _, name := range []string{"eve", "cy", "ana", "hub"} {
		if damage := append(must.Get(w.db(name).Verify(t.Context())).Damage, must.Get(w.db(name).VerifyRemote(t.Context(), "", false)).Damage...); len(damage) > 0 {
			t.Errorf("%s: %v", name, damage)
		}
	}
	w.end()
}

func TestAnErasureReachesARegionsSideBranchesAndStandby(t *testing.T) {
	w := newProvedWorld(t)
	w.sync("hub")
	must.Get(w.db("hub").AddReader(t.Context(), "staff", "hub@example.org", filepath.Join(w.dir, "spare.invitation")))
	w.addColumn("phone PRIVATE(staff)")
	var phones [][]byte
	write := func(name string) {
		w.edit(name, fmt.Sprintf("UPDATE visits SET phone = '%d' WHERE id = 'v11'", len(phones)))
		phones = append(phones, apitest.CiphertextOf(w.db(name), "SELECT phone FROM visits WHERE id = 'v11'"))
	}
	onBranch := func(name, branch string) {
		w.check(w.db(name).Switch(t.Context(), branch, true))
		write(name)
		must.Get(w.db(name).Push(t.Context(), "", branch))
		w.check(w.db(name).Switch(t.Context(), "main", false))
	}
	spare := w.withStandby()
	onBranch("ana", "trial")
	write("ana")
	write("ana")
	write("ben")
	w.sync("ana", "ben")

	row := tabletrail.EraseOptions{Table: "visits", Key: []string{"v11"}}
	plan := must.Get(w.db("hub").PlanErasure(t.Context(), row))
	if plan.Values != len(phones) || plan.OnlyHidden > 0 || plan.Open || len(plan.Unsearched) > 0 {
		t.Errorf("%+v", plan)
	}
	asked := must.Get(w.db("hub").Erase(t.Context(), plan, "Asked for"))
	w.sync("office")
	w.check(must.Get(w.db("office").ConfirmErasure(t.Context(), asked.ID)).Unshared)
	w.sync("hub", "ana", "ben", "early")
	if len(apitest.FilesOrPacksWith(filepath.Join(spare, "regions", "north"), phones...)) == 0 {
		t.Fatal("the region's standby has no phone")
	}
	apitest.LapseTickets(w.home)
	apitest.LapseTickets(spare)
	must.Get(w.db("office").CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	for _, dir := range []string{w.home, spare, w.dir} {
		if found := apitest.FilesOrPacksWith(dir, phones...); len(found) > 0 {
			t.Errorf("a phone is still in %s", found)
		}
	}
	onBranch("ana", "later")
	status := must.Get(w.db("hub").Erasures(t.Context()))
	const hosts = "[{origin  []} {standby  []} {origin north []} {standby north []} {origin south []} {standby south []}]"
	if status.Requests[0].Later != 1 || fmt.Sprint(status.Hosts) != hosts {
		t.Errorf("%+v", status)
	}
}
