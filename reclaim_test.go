package tabletrail_test

import (
	"errors"
	"fmt"
	"testing"

	"tabletrail"
	"tabletrail/internal/data/history"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
)

// vouchFor syncs, and returns the laptop's word that another is Carla's.
func (l laptop) vouchFor(other laptop) string {
	l.send("")
	code := must(l.db.Vouch(l.Context(), "carla@example.org", must(other.db.LaptopKey())))
	l.share()
	return code
}

func (l laptop) cantReclaim(codes ...string) {
	l.Helper()
	if err := l.db.Reclaim(l.Context(), codes...); !errors.Is(err, tabletrail.ErrNotCurator) && !errors.Is(err, members.ErrBadVouch) {
		l.Fatalf("the claim gave %v", err)
	}
}

func TestMembersWhoVouchAreTheWayBackWithoutASpare(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	ben := must(g.tryJoin(g.invite("Ben <ben@example.org>"))) // who has sent no work
	found := g.stranger(carlaName)
	codes := []string{ana.vouchFor(found), ben.vouchFor(found)}
	check(found.db.Reclaim(t.Context(), codes...))
	found.lands("UPDATE sites SET v = 'Exe'")
	ana.lands(note("a"))
	for _, l := range []laptop{ana, found, g.stranger("Reader")} {
		l.lands("")
		l.wantNoWarningsAtAll()
	}
	if unproved := ana.unproved(); len(unproved) > 0 {
		t.Errorf("the log marks %v", unproved)
	}
	g.carla.waits(note("thief"), "revoked")

	next := must(g.tryJoin(must(found.db.Invite(t.Context(), tabletrail.InviteOptions{Person: carlaName}))))
	found.share()
	next.lands("")
	must(next.db.Revoke(t.Context(), "carla@example.org", must(found.db.LaptopKey())))
	next.share()
	found.cantReclaim(codes...)
}

func TestNoMemberAloneMakesALaptopACurators(t *testing.T) {
	g := newGuild(t, nil)
	mallory := g.member(malloryName)
	login := g.stranger(carlaName)
	login.cantReclaim()
	own := mallory.vouchFor(login)
	login.cantReclaim(own)
	login.cantReclaim(own, own)
	login.cantReclaim(own, must(g.tryJoin(g.invite(malloryName))).vouchFor(login))
	login.cantReclaim(own, own[:40])

	ana := g.member(anaName)
	login.cantReclaim(own, ana.vouchFor(g.stranger(carlaName)))
	revoked := ana.vouchFor(login)
	g.carla.lands("")
	must(g.carla.db.Revoke(t.Context(), "ana@example.org", ""))
	g.carla.share()
	login.cantReclaim(own, revoked)
	if _, err := g.stranger(anaName).db.Vouch(t.Context(), "carla@example.org", must(login.db.LaptopKey())); err == nil {
		t.Error("a stranger vouched")
	}
	login.waits("UPDATE sites SET v = 'Exe'", "not admitted")
	g.carla.lands("UPDATE sites SET v = 'Dart'")
}

func TestAClaimTakesMostOfTheMembersAndAtMostFive(t *testing.T) {
	g := newGuild(t, nil)
	found := g.stranger(carlaName)
	for i, want := range []int{2, 2, 2, 3, 3, 4, 4, 5, 5, 5} {
		g.member(fmt.Sprintf("Person%d <%[1]d@example.org>", i))
		if needed, _ := errors.AsType[*tabletrail.VouchesNeeded](found.db.Reclaim(t.Context())); needed == nil || needed.Needed != want {
			t.Fatalf("with %d members it gave %v", i+1, needed)
		}
	}
}

func TestAClaimWithTooFewVouchesIsWarnedOfByOldAndNewLaptops(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	login := g.stranger(carlaName)
	code := g.member(malloryName).vouchFor(login)
	login.send("")
	f := login.turnsForger()
	main := f.head("main")
	row := members.Row{Address: "carla@example.org", Key: signature.Key(must(login.db.LaptopKey())), Name: "Carla Curator", Kind: members.Admitted}
	claim := history.Fields{members.ClaimField([]members.Vouch{members.Vouch(code), members.Vouch(code)})}
	f.put(f.write(carlaName, must(members.Put(t.Context(), f.tables(main), row)), claim, main))
	ana.warns("a key of carla@example.org", "which is no member's")
	if warnings := must(must(g.stranger("Reader").db.State()).Warnings()); len(warnings) == 0 {
		t.Error("a new clone has no warning")
	}
	check(ana.db.BelieveMain())
	ana.lands(note("a"))
}
