package roster_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

const revokedPeople = "SELECT coalesce(group_concat(email, ' '), '') FROM trail_members WHERE state = 'revoked'"

func TestAListIsRevokedWithOneNewKeyOrNotAtAll(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	ana, mal := g.Member(apitest.AnaName), g.Member(apitest.MalloryName)
	g.Member("Dev <dev@example.org>")
	g.Invite("Eve <eve@example.org>")
	g.Carla.Lands("")
	keys := func() int { return len(must.Get(filepath.Glob(filepath.Join(g.Host, "keys", "*")))) }
	before := keys()
	leavers := []string{"mal@example.org", "Eve <EVE@example.org>", "dev@example.org", "mal@example.org"}
	for slip, want := range map[string]string{"ben@example.org": "nobody has the address ben@", "carla@example.org": "lock itself out"} {
		if _, err := g.Carla.DB.RevokeAll(t.Context(), append(slices.Clone(leavers), slip)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a list with %s gave %v", slip, err)
		}
		g.Carla.WantAnswer(revokedPeople, "")
	}

	must.Get(g.Carla.DB.RevokeAll(t.Context(), leavers))
	g.Carla.Share()
	if again := must.Get(g.Carla.DB.RevokeAll(t.Context(), leavers)); again != 0 || keys() != before+1 {
		t.Errorf("%d keys were left to revoke, and the host has %d keys after %d", again, keys(), before)
	}
	ana.Lands(apitest.Note("later"))
	ana.WantAnswer(revokedPeople, "dev@example.org eve@example.org mal@example.org")
	if _, err := mal.DB.Sync(t.Context(), tabletrail.SyncOptions{}); err == nil {
		t.Error("a revoked laptop still reads the host")
	}
}

func TestAListsRevocationCoversAnInvitationThatItHadNotHeardOf(t *testing.T) {
	g := apitest.NewGuild(t, map[string]string{"curators": "carla@example.org, dev@example.org"})
	dev := g.Member("Dev <dev@example.org>")
	g.Member(apitest.AnaName)
	g.Member(apitest.MalloryName)
	g.Carla.Lands("")
	dev.Lands("")
	must.Get(dev.DB.Invite(t.Context(), tabletrail.InviteOptions{Person: apitest.MalloryName}))
	must.Get(g.Carla.DB.RevokeAll(t.Context(), []string{"ana@example.org", "mal@example.org"}))
	g.Carla.Share()
	dev.Lands("")
	dev.WantAnswer(revokedPeople, "ana@example.org mal@example.org")
}

func TestAListOfLeaversNeedsOnlyAddresses(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	for content, want := range map[string]string{
		"Name,Email\nAna,ana@example.org\n,ben@example.org\n": "ana@example.org ben@example.org",
		"\uFEFFana@example.org\r\nben@example.org\r\n":        "ana@example.org ben@example.org",
		"\nana@example.org\nana@example.org\n":                "ana@example.org ana@example.org",
		"\r\nana@example.org\r\n\r\nben@example.org\r\n":      "ana@example.org ben@example.org",
		"\uFEFF\n\nana@example.org\nBen\n":                    "list.csv, line 4: each person needs an address, in a column headed email",
		"\xFF\xFEa\x00@\x00b\x00\r\x00\n\x00c\x00@\x00d\x00":  "a@b c@d",
		"ana@example.org":                  "ana@example.org",
		"ana@example.org\nBen\n":           "list.csv, line 2: each person needs an address, in a column headed email",
		"name,team\nana@example.org,north": "list.csv, line 2: each person needs an address, in a column headed email",
		"email\n":                          "list.csv: it lists nobody",
	} {
		addresses, err := g.Carla.DB.ReadAddresses(t.Context(), "list.csv", strings.NewReader(content))
		got := strings.Join(addresses, " ")
		if err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("%q gave %s", content, got)
		}
	}
}
