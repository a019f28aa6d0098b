package roster_test

import (
	"errors"
	"fmt"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
)

// vouchFor syncs, and returns the laptop's word that another is Carla's.
func vouchFor(l apitest.Laptop, other apitest.Laptop) string {
	l.Send("")
	code := must.Get(l.DB.Vouch(l.Context(), "carla@example.org", must.Get(other.DB.LaptopKey())))
	l.Share()
	return code
}

func cantReclaim(l apitest.Laptop, codes ...string) {
	l.Helper()
	if err := l.DB.Reclaim(l.Context(), codes...); !errors.Is(err, tabletrail.ErrNotCurator) && !errors.Is(err, members.ErrBadVouch) {
		l.Fatalf("the claim gave %v", err)
	}
}

func TestMembersWhoVouchAreTheWayBackWithoutASpare(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	ben := must.Get(g.TryJoin(g.Invite("Ben <ben@example.org>"))) // who has sent no work
	found := g.Stranger(apitest.CarlaName)
	codes := []string{vouchFor(ana, found), vouchFor(ben, found)}
	must.Do(found.DB.Reclaim(t.Context(), codes...))
	found.Lands("UPDATE sites SET v = 'Exe'")
	ana.Lands(apitest.Note("a"))
	for _, l := range []apitest.Laptop{ana, found, g.Stranger("Reader")} {
		l.Lands("")
		l.WantNoWarningsAtAll()
	}
	if unproved := ana.Unproved(); len(unproved) > 0 {
		t.Errorf("the log marks %v", unproved)
	}
	g.Carla.Waits(apitest.Note("thief"), "revoked")

	next := must.Get(g.TryJoin(must.Get(found.DB.Invite(t.Context(), tabletrail.InviteOptions{Person: apitest.CarlaName}))))
	found.Share()
	next.Lands("")
	must.Get(next.DB.Revoke(t.Context(), "carla@example.org", must.Get(found.DB.LaptopKey())))
	next.Share()
	cantReclaim(found, codes...)
}

func TestNoMemberAloneMakesALaptopACurators(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	mallory := g.Member(apitest.MalloryName)
	login := g.Stranger(apitest.CarlaName)
	cantReclaim(login)
	own := vouchFor(mallory, login)
	cantReclaim(login, own)
	cantReclaim(login, own, own)
	cantReclaim(login, own, vouchFor(must.Get(g.TryJoin(g.Invite(apitest.MalloryName))), login))
	cantReclaim(login, own, own[:40])

	ana := g.Member(apitest.AnaName)
	cantReclaim(login, own, vouchFor(ana, g.Stranger(apitest.CarlaName)))
	revoked := vouchFor(ana, login)
	g.Carla.Lands("")
	must.Get(g.Carla.DB.Revoke(t.Context(), "ana@example.org", ""))
	g.Carla.Share()
	cantReclaim(login, own, revoked)
	if _, err := g.Stranger(apitest.AnaName).DB.Vouch(t.Context(), "carla@example.org", must.Get(login.DB.LaptopKey())); err == nil {
		t.Error("a stranger vouched")
	}
	login.Waits("UPDATE sites SET v = 'Exe'", "not admitted")
	g.Carla.Lands("UPDATE sites SET v = 'Dart'")
}

func TestAClaimTakesMostOfTheMembersAndAtMostFive(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	found := g.Stranger(apitest.CarlaName)
	for i, want := range []int{2, 2, 2, 3, 3, 4, 4, 5, 5, 5} {
		g.Member(fmt.Sprintf("Person%d <%[1]d@example.org>", i))
		if needed, _ := errors.AsType[*tabletrail.VouchesNeeded](found.DB.Reclaim(t.Context())); needed == nil || needed.Needed != want {
			t.Fatalf("with %d members it gave %v", i+1, needed)
		}
	}
}

func TestAClaimWithTooFewVouchesIsWarnedOfByOldAndNewLaptops(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	login := g.Stranger(apitest.CarlaName)
	code := vouchFor(g.Member(apitest.MalloryName), login)
	login.Send("")
	f := login.TurnsForger()
	main := f.Head("main")
	row := members.Row{Address: "carla@example.org", Key: signature.Key(must.Get(login.DB.LaptopKey())), Name: "Carla Curator", Kind: members.Admitted}
	claim := history.Fields{members.ClaimField([]members.Vouch{members.Vouch(code), members.Vouch(code)})}
	f.Put(f.Write(apitest.CarlaName, must.Get(members.Put(t.Context(), f.Tables(main), row)), claim, main))
	ana.Warns("a key of carla@example.org", "which is no member's")
	if warnings := must.Get(must.Get(g.Stranger("Reader").DB.State()).Warnings()); len(warnings) == 0 {
		t.Error("a new clone has no warning")
	}
	must.Do(ana.DB.BelieveMain())
	ana.Lands(apitest.Note("a"))
}
