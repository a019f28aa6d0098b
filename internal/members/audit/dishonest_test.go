package audit_test

import (
	"fmt"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote/dial"
)

// land makes a lander's merge of a commit that has these tables, and moves main to it.
func land(f *apitest.Forger, data table.Snapshot, parents ...*history.Commit) {
	f.Put(f.Write(apitest.MalloryName, data, history.Fields{history.LandedField(false)}, parents...))
}

// ownWork returns main's head, and an honest commit on top of it.
func ownWork(f *apitest.Forger) (main, work *history.Commit) {
	main = f.Head("main")
	return main, f.Write(apitest.MalloryName, apitest.WithRow(f.Tables(main), "notes", main.Hash.Short(), ""), nil, main)
}

func TestAnAlteredCommitLosesItsSignature(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	f := g.Member(apitest.MalloryName).TurnsForger()
	ana.Lands(apitest.Note("true"))
	genuine := f.Head("main")
	for genuine.Author != apitest.AnaName || genuine.IsLanders() {
		genuine = must.Get(f.Repo.Graph.Load(genuine.Parents[len(genuine.Parents)-1]))
	}

	// A replay is the same commit, which has landed.
	f.Submit(genuine)
	if report := f.Send(""); report.Outcome != tabletrail.NothingToSave {
		t.Errorf("outcome %s", report.Outcome)
	}

	main := f.Head("main")
	f.Repo.Graph.Sign = nil
	altered := f.Write(apitest.AnaName, apitest.WithRow(f.Tables(main), "notes", "true", "false"), nil, main)
	for _, e := range must.Get(f.Repo.Graph.Signatures.On(genuine.Height, genuine.Hash)) {
		e.Commit = altered.Hash
		f.Repo.Graph.Signatures.Add(altered.Height, e)
	}
	f.Submit(altered)
	f.Waits("", "no key of theirs signed")
}

func TestFalseSignaturesDisplaceNoTrueOne(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	f := g.Member(apitest.MalloryName).TurnsForger()
	must.Do(ana.DB.Switch(t.Context(), "draft", true))
	ana.Lands(apitest.Note("draft"))
	draft := f.Head("draft")
	own := f.Write(apitest.MalloryName, apitest.WithRow(f.Tables(draft), "notes", "own", ""), nil, draft)
	for _, c := range []*history.Commit{draft, own} {
		claim := signature.Signature{Commit: c.Hash, Run: signature.LongestRun}.Signed(f.Key)
		f.Repo.Graph.Signatures.Add(c.Height, signature.Entry{Signature: claim})
	}
	f.Submit(own)
	f.Lands("")
	g.Carla.Lands("")
	if marked := g.Carla.Unproved(); len(marked) > 0 {
		t.Errorf("the log marks %v", marked)
	}
}

func TestMarksOfTheProgramsOwnCommitsGetNothingPastALander(t *testing.T) {
	for name, forge := range map[string]func(f *apitest.Forger, main *history.Commit, data table.Snapshot) *history.Commit{
		"a split's first commit": func(f *apitest.Forger, main *history.Commit, data table.Snapshot) *history.Commit {
			return f.Write(apitest.CarlaName, data, history.Fields{history.Holding{Tip: main.Hash}.Field(), {Tag: history.TagHeldAtHome}}, main)
		},
		"a split's second commit": func(f *apitest.Forger, main *history.Commit, data table.Snapshot) *history.Commit {
			return f.Write(apitest.CarlaName, data, history.Fields{history.Holding{Tip: main.Hash, Waits: true}.Field()}, main)
		},
		"a review": func(f *apitest.Forger, main *history.Commit, data table.Snapshot) *history.Commit {
			return f.Write(apitest.MalloryName, data, history.Fields{{Tag: history.TagReviewed}}, main, f.Write(apitest.CarlaName, data, nil, main))
		},
		"a lander's merge": func(f *apitest.Forger, main *history.Commit, data table.Snapshot) *history.Commit {
			return f.Write(apitest.MalloryName, data, history.Fields{history.LandedField(false)}, main, f.Write(apitest.MalloryName, data, nil, main))
		},
		"a joining": func(f *apitest.Forger, main *history.Commit, data table.Snapshot) *history.Commit {
			row := members.Join(f.Key, apitest.CarlaName, signature.KeyOf(f.Key))
			joining := f.Write(apitest.CarlaName, must.Get(members.Put(f.Context(), f.Tables(main), row)), history.Fields{members.JoinField()}, main)
			return f.Write(apitest.CarlaName, must.Get(members.Put(f.Context(), data, row)), nil, joining)
		},
		"a clean merge beside a joining": func(f *apitest.Forger, main *history.Commit, data table.Snapshot) *history.Commit {
			own := must.Get(members.RosterOf(data).Person("mal@example.org")).Laptops()[0]
			before := main
			for members.RosterOf(f.Tables(before)).Is(members.RosterOf(data)) {
				before = must.Get(f.Repo.Graph.Load(before.Parents[0]))
			}
			joining := f.Write(apitest.MalloryName, must.Get(members.Put(f.Context(), f.Tables(before), own)), history.Fields{members.JoinField()}, before)
			return f.Write(apitest.MalloryName, data, nil, main, joining)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := apitest.NewGuild(t, nil)
			f := g.Member(apitest.MalloryName).TurnsForger()
			main := f.Head("main")
			forged := forge(f, main, apitest.WithRow(f.Tables(main), "sites", "weir", "Exe"))
			f.Submit(f.Write(apitest.MalloryName, apitest.WithRow(f.Tables(forged), "notes", "on top", ""), nil, forged))
			if report := f.Send(""); report.Outcome != tabletrail.InReview {
				t.Errorf("outcome %s", report.Outcome)
			}
			g.Carla.Lands("")
			g.Carla.WantAnswer("SELECT v FROM sites", "Avon")
		})
	}
}

func TestWorkThatPassesNoLanderIsWarnedOfUntilACuratorSettlesIt(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	f := g.Member(apitest.MalloryName).TurnsForger()
	main := f.Head("main")
	forged := f.Write(apitest.CarlaName, apitest.WithRow(f.Tables(main), "sites", "weir", "Exe"), nil, main)
	land(f, f.Tables(forged), main, forged)
	for range 2 {
		ana.Warns(forged.Hash.Short(), "from the laptop of mal@example.org")
	}
	ana.WantAnswer("SELECT v FROM sites", "Exe")
	if warnings := must.Get(g.Stranger("Reader").DB.VerifyNames(t.Context(), false)); len(warnings) != 1 {
		t.Errorf("a new clone finds %v", warnings)
	}

	main = f.Head("main")
	f.Put(f.Write(apitest.MalloryName, f.Tables(main), history.Fields{{Tag: history.TagSettles}}, main))
	ana.Warns(forged.Hash.Short())
	g.Carla.Warns(forged.Hash.Short())
	must.Get(g.Carla.DB.Revert(t.Context(), forged.Hash.String(), 0))
	must.Do(g.Carla.DB.SettleWarnings(t.Context(), false))
	g.Carla.Lands("")
	ana.Lands("")
	ana.WantNoWarningsAtAll()
}

func TestALanderThatChangesTheMembersIsNamed(t *testing.T) {
	const charter = "SELECT (SELECT group_concat(name || value) FROM trail_rules) || (SELECT group_concat(email || key || revoked) FROM trail_keys)"
	for name, change := range map[string]func(f *apitest.Forger, data table.Snapshot) table.Snapshot{
		"a key of carla@example.org": func(f *apitest.Forger, data table.Snapshot) table.Snapshot {
			return must.Get(members.Put(f.Context(), data, members.Row{Address: "carla@example.org", Key: signature.KeyOf(f.Key), Name: "Carla Curator", Kind: members.Admitted}))
		},
		"the rule curators": func(f *apitest.Forger, data table.Snapshot) table.Snapshot {
			return must.Get(rules.Set(f.Context(), data, rules.Curators, "carla@example.org,mal@example.org"))
		},
		"the rule names": func(f *apitest.Forger, data table.Snapshot) table.Snapshot {
			return must.Get(rules.Set(f.Context(), data, rules.Names, rules.Trusted))
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := apitest.NewGuild(t, nil)
			ana := g.Member(apitest.AnaName)
			f := g.Member(apitest.MalloryName).TurnsForger()
			g.Carla.Lands("")
			before := fmt.Sprint(apitest.One(g.Carla.DB.SQL(), charter))
			main, work := ownWork(f)
			land(f, change(f, f.Tables(work)), main, work)

			// What she has given herself doesn't let her end the warning.
			for _, author := range []string{apitest.CarlaName, apitest.MalloryName} {
				main = f.Head("main")
				f.Put(f.Write(author, f.Tables(main), history.Fields{{Tag: history.TagSettles}}, main))
			}
			ana.Warns("leaves "+name+" otherwise", "of mal@example.org")
			g.Carla.Warns(name)
			must.Do(g.Carla.DB.SettleWarnings(t.Context(), false))
			g.Carla.Share()
			ana.Lands("")
			ana.WantAnswer(charter, before)
		})
	}
}

func TestALanderThatLeavesOutARevocationIsNamed(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	f := g.Member(apitest.MalloryName).TurnsForger()
	g.Carla.Lands("")
	must.Get(g.Carla.DB.Revoke(t.Context(), "mal@example.org", ""))
	must.Do(g.Carla.DB.Switch(t.Context(), "queued", true))
	must.Get(g.Carla.DB.Push(t.Context(), "", "queued"))
	main := f.Head("main")
	land(f, f.Tables(main), main, f.Head("queued"))
	ana.Warns("a key of mal@example.org")
	_, work := ownWork(f)
	f.Put(work)
	ana.Warns("from a laptop that is revoked")
}

func TestARevokedLaptopCantDateItsWorkBack(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	f := g.Member(apitest.MalloryName).TurnsForger()
	_, work := ownWork(f)
	g.Carla.Lands("")
	must.Get(g.Carla.DB.Revoke(t.Context(), "mal@example.org", ""))
	g.Carla.Share()
	main := f.Head("main")
	land(f, apitest.WithRow(f.Tables(main), "notes", work.Parents[0].Short(), ""), work, main)
	ana.Warns(work.Hash.Short(), "revoked")
}

func TestACuratorWhomALanderShutsOutGetsBackIn(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	f := g.Member(apitest.MalloryName).TurnsForger()
	main, work := ownWork(f)
	land(f, must.Get(rules.Set(t.Context(), f.Tables(work), rules.Curators, "mal@example.org")), main, work)
	ana.Warns("the rule curators")
	must.Do(g.Carla.DB.Reclaim(t.Context()))
	g.Carla.Warns("the rule curators")
	ana.Warns("the rule curators")
	must.Do(g.Carla.DB.SettleWarnings(t.Context(), false))
	g.Carla.Lands("UPDATE sites SET v = 'Exe'")
	ana.Lands("")
	ana.WantAnswer("SELECT value FROM trail_rules WHERE name = 'curators'", "carla@example.org")
}

func TestAFalseMergeIsFoundWhenItIsMadeAgain(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	f := g.Member(apitest.MalloryName).TurnsForger()
	main, work := ownWork(f)
	land(f, apitest.WithRow(f.Tables(work), "sites", "weir", "Exe"), main, work)
	ana.Lands("") // which is the limit of what a sync checks
	if warnings := fmt.Sprint(must.Get(ana.DB.VerifyNames(t.Context(), true))); !strings.Contains(warnings, "other rows than its parents give") {
		t.Errorf("warnings %s", warnings)
	}
	ana.Warns("of mal@example.org")
}

func TestALanderThatIsNoMemberIsHeldToTheMerge(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	reader := g.Stranger(apitest.MalloryName).TurnsForger()
	must.Do(ana.DB.Switch(t.Context(), "queued", true))
	for i, text := range []string{"", "false"} {
		ana.Lands(apitest.Note(fmt.Sprint(i)))
		queued := reader.Head("queued")
		land(reader, apitest.WithRow(reader.Tables(queued), "notes", fmt.Sprint(i), text), reader.Head("main"), queued)
		if warnings := g.Carla.Send("").Warnings; len(warnings) != i {
			t.Errorf("after merge %d: %v", i, warnings)
		}
	}
}

func TestAClaimThatWorkHadLandedBeforeARestoreProvesNoName(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	f := g.Member(apitest.MalloryName).TurnsForger()
	main := f.Head("main")
	forged := f.Write(apitest.CarlaName, apitest.WithRow(f.Tables(main), "sites", "weir", "Exe"), nil, main)
	client := must.Get(dial.Host(t.Context(), f.Repo, "origin", nil))
	client.Mirror.Lost["main "+forged.Hash.String()+" judged"] = forged.Hash
	must.Do(client.Remember())
	f.Send("")
	g.Carla.Lands("")
	g.Carla.WantAnswer("SELECT v || (SELECT count(*) FROM trail_held) FROM sites", "Avon1")
}

func TestALanderThatIsNoMemberMayOnlyPutRowsBack(t *testing.T) {
	for i, text := range []string{"", "false"} {
		g := apitest.NewGuild(t, nil)
		ana := g.Member(apitest.AnaName)
		must.Do(ana.DB.Switch(t.Context(), "queued", true))
		ana.Lands("UPDATE notes SET v = 'Ana' WHERE k = 'n'; " + apitest.Note("clean"))
		g.Carla.Lands("UPDATE notes SET v = 'Carla' WHERE k = 'n'")
		reader := g.Stranger(apitest.MalloryName).TurnsForger()
		main, tip := reader.Head("main"), reader.Head("queued")
		splitter := split.Splitter{Graph: reader.Repo.Graph, Rules: rules.Defaults()}
		first := must.Get(splitter.Split(t.Context(), must.Get(merge.Start(t.Context(), reader.Repo.Graph, main)), tip)).Lands
		first = reader.Write(apitest.AnaName, apitest.WithRow(reader.Tables(first), "notes", "clean", text), first.Fields, tip)
		land(reader, apitest.WithRow(reader.Tables(first), "notes", "n", "Carla"), main, first)
		if warnings := g.Carla.Send("").Warnings; len(warnings) != i {
			t.Errorf("after a split that writes %q: %v", text, warnings)
		}
	}
}

func TestAFalseMergeIsFoundThoughItClaimsEarlierRules(t *testing.T) {
	const stamp = "\x28\x00\x00\x01\x07"
	for claimed, field := range map[int]string{0: "\x29\x00\x00\x01\x07", 4: "\x28\x00\x00\x01\x04", 5: "\x28\x00\x00\x01\x05", 6: "\x28\x00\x00\x01\x06"} {
		g := apitest.NewGuild(t, nil)
		ana := g.Member(apitest.AnaName)
		f := g.Member(apitest.MalloryName).TurnsForger()
		main, work := ownWork(f)
		data := apitest.WithRow(f.Tables(work), "sites", "weir", "Exe")
		stamped := f.Write(apitest.MalloryName, data, history.Fields{history.LandedField(false)}, main, work)
		altered := strings.Replace(string(must.Get(f.Repo.Store.Get(stamped.Hash))), stamp, field, 1)
		forged := must.Get(f.Repo.Graph.Load(must.Get(f.Repo.Store.Put([]byte(altered)))))
		if forged.Stamp() != claimed {
			t.Fatalf("the merge has the stamp %d, want %d", forged.Stamp(), claimed)
		}
		must.Do(f.Repo.Graph.Sign(f.Repo.Graph, forged, data))
		f.Put(forged)
		ana.Lands("")
		if warnings := fmt.Sprint(must.Get(ana.DB.VerifyNames(t.Context(), true))); !strings.Contains(warnings, "other rows than its parents give") {
			t.Errorf("with the stamp %d: warnings %s", claimed, warnings)
		}
	}
}
