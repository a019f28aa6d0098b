package tabletrail_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"tabletrail"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/repo"
)

// A forger is a member who has changed the program. She writes any commit, and puts it on the host herself.
type forger struct {
	laptop
	repo *repo.Repo
	key  ed25519.PrivateKey
}

func (l laptop) turnsForger() *forger {
	f := &forger{laptop: l}
	on(l.T, l.settings, func() { f.key = must(members.UsersKey()) })
	signer := members.Signer{Key: func() (ed25519.PrivateKey, error) { return f.key, nil }}
	f.repo = must(repo.Open(l.db.Dir(), repo.Options{Signer: signer}))
	l.Cleanup(func() { check(f.repo.Close()) })
	return f
}

// head returns that of one of the host's branches, as it is now.
func (f *forger) head(branch string) *history.Commit {
	must(f.db.Fetch(f.Context(), ""))
	return must(must(f.repo.View()).RemoteHead("origin", branch))
}

func (f *forger) tables(c *history.Commit) table.Snapshot {
	return must(f.repo.Graph.Snapshot(f.Context(), c))
}

func (f *forger) write(author string, data table.Snapshot, fields history.Fields, parents ...*history.Commit) *history.Commit {
	return must(f.repo.Graph.Write(f.Context(), history.Draft{Parents: parents, Data: data, Author: author, Time: time.Now(), Fields: fields}))
}

// land makes a lander's merge of a commit that has these tables, and moves main to it.
func (f *forger) land(data table.Snapshot, parents ...*history.Commit) {
	f.put(f.write(malloryName, data, history.Fields{history.LandedField(false)}, parents...))
}

func (f *forger) put(c *history.Commit) {
	must(must(dial.Host(f.Context(), f.repo, "origin", nil)).Push(f.Context(), "main", c))
}

// submit leaves a commit to an honest lander: this laptop's own program.
func (f *forger) submit(c *history.Commit) {
	check(f.repo.Edit(f.Context(), func(w *repo.Work) error { return w.MoveTo(f.Context(), c) }))
}

func withRow(data table.Snapshot, name, k, v string) table.Snapshot {
	editor := data.Edit()
	rows := must(editor.Table(name))
	values := []value.Value{value.Text(k), value.Text(v)}
	key := must(rows.AppendKey(nil, values))
	check(rows.Set(key, rows.Recode(must(rows.Get(key)), values)))
	return must(editor.Snapshot(context.Background()))
}

// ownWork returns main's head, and an honest commit on top of it.
func (f *forger) ownWork() (main, work *history.Commit) {
	main = f.head("main")
	return main, f.write(malloryName, withRow(f.tables(main), "notes", main.Hash.Short(), ""), nil, main)
}

func TestAnAlteredCommitLosesItsSignature(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	f := g.member(malloryName).turnsForger()
	ana.lands(note("true"))
	genuine := f.head("main")
	for genuine.Author != anaName || genuine.IsLanders() {
		genuine = must(f.repo.Graph.Load(genuine.Parents[len(genuine.Parents)-1]))
	}

	// A replay is the same commit, which has landed.
	f.submit(genuine)
	if report := f.send(""); report.Outcome != tabletrail.NothingToSave {
		t.Errorf("outcome %s", report.Outcome)
	}

	main := f.head("main")
	f.repo.Graph.Sign = nil
	altered := f.write(anaName, withRow(f.tables(main), "notes", "true", "false"), nil, main)
	for _, e := range must(f.repo.Graph.Signatures.On(genuine.Height, genuine.Hash)) {
		e.Commit = altered.Hash
		f.repo.Graph.Signatures.Add(altered.Height, e)
	}
	f.submit(altered)
	f.waits("", "no key of theirs signed")
}

func TestFalseSignaturesDisplaceNoTrueOne(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	f := g.member(malloryName).turnsForger()
	check(ana.db.Switch(t.Context(), "draft", true))
	ana.lands(note("draft"))
	draft := f.head("draft")
	own := f.write(malloryName, withRow(f.tables(draft), "notes", "own", ""), nil, draft)
	for _, c := range []*history.Commit{draft, own} {
		claim := signature.Signature{Commit: c.Hash, Run: signature.LongestRun}.Signed(f.key)
		f.repo.Graph.Signatures.Add(c.Height, signature.Entry{Signature: claim})
	}
	f.submit(own)
	f.lands("")
	g.carla.lands("")
	if marked := g.carla.unproved(); len(marked) > 0 {
		t.Errorf("the log marks %v", marked)
	}
}

func TestMarksOfTheProgramsOwnCommitsGetNothingPastALander(t *testing.T) {
	for name, forge := range map[string]func(f *forger, main *history.Commit, data table.Snapshot) *history.Commit{
		"a split's first commit": func(f *forger, main *history.Commit, data table.Snapshot) *history.Commit {
			return f.write(carlaName, data, history.Fields{history.Holding{Tip: main.Hash}.Field(), {Tag: history.TagHeldAtHome}}, main)
		},
		"a split's second commit": func(f *forger, main *history.Commit, data table.Snapshot) *history.Commit {
			return f.write(carlaName, data, history.Fields{history.Holding{Tip: main.Hash, Waits: true}.Field()}, main)
		},
		"a review": func(f *forger, main *history.Commit, data table.Snapshot) *history.Commit {
			return f.write(malloryName, data, history.Fields{{Tag: history.TagReviewed}}, main, f.write(carlaName, data, nil, main))
		},
		"a lander's merge": func(f *forger, main *history.Commit, data table.Snapshot) *history.Commit {
			return f.write(malloryName, data, history.Fields{history.LandedField(false)}, main, f.write(malloryName, data, nil, main))
		},
		"a joining": func(f *forger, main *history.Commit, data table.Snapshot) *history.Commit {
			row := members.Join(f.key, carlaName, signature.KeyOf(f.key))
			joining := f.write(carlaName, must(members.Put(f.Context(), f.tables(main), row)), history.Fields{members.JoinField()}, main)
			return f.write(carlaName, must(members.Put(f.Context(), data, row)), nil, joining)
		},
		"a clean merge beside a joining": func(f *forger, main *history.Commit, data table.Snapshot) *history.Commit {
			own := must(members.RosterOf(data).Person("mal@example.org")).Laptops()[0]
			before := main
			for members.RosterOf(f.tables(before)).Is(members.RosterOf(data)) {
				before = must(f.repo.Graph.Load(before.Parents[0]))
			}
			joining := f.write(malloryName, must(members.Put(f.Context(), f.tables(before), own)), history.Fields{members.JoinField()}, before)
			return f.write(malloryName, data, nil, main, joining)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGuild(t, nil)
			f := g.member(malloryName).turnsForger()
			main := f.head("main")
			forged := forge(f, main, withRow(f.tables(main), "sites", "weir", "Exe"))
			f.submit(f.write(malloryName, withRow(f.tables(forged), "notes", "on top", ""), nil, forged))
			if report := f.send(""); report.Outcome != tabletrail.InReview {
				t.Errorf("outcome %s", report.Outcome)
			}
			g.carla.lands("")
			g.carla.wantAnswer("SELECT v FROM sites", "Avon")
		})
	}
}

func TestWorkThatPassesNoLanderIsWarnedOfUntilACuratorSettlesIt(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	f := g.member(malloryName).turnsForger()
	main := f.head("main")
	forged := f.write(carlaName, withRow(f.tables(main), "sites", "weir", "Exe"), nil, main)
	f.land(f.tables(forged), main, forged)
	for range 2 {
		ana.warns(forged.Hash.Short(), "from the laptop of mal@example.org")
	}
	ana.wantAnswer("SELECT v FROM sites", "Exe")
	if warnings := must(g.stranger("Reader").db.VerifyNames(t.Context(), false)); len(warnings) != 1 {
		t.Errorf("a new clone finds %v", warnings)
	}

	main = f.head("main")
	f.put(f.write(malloryName, f.tables(main), history.Fields{{Tag: history.TagSettles}}, main))
	ana.warns(forged.Hash.Short())
	g.carla.warns(forged.Hash.Short())
	must(g.carla.db.Revert(t.Context(), forged.Hash.String(), 0))
	check(g.carla.db.SettleWarnings(t.Context(), false))
	g.carla.lands("")
	ana.lands("")
	ana.wantNoWarningsAtAll()
}

func TestALanderThatChangesTheMembersIsNamed(t *testing.T) {
	const charter = "SELECT (SELECT group_concat(name || value) FROM trail_rules) || (SELECT group_concat(email || key || revoked) FROM trail_keys)"
	for name, change := range map[string]func(f *forger, data table.Snapshot) table.Snapshot{
		"a key of carla@example.org": func(f *forger, data table.Snapshot) table.Snapshot {
			return must(members.Put(f.Context(), data, members.Row{Address: "carla@example.org", Key: signature.KeyOf(f.key), Name: "Carla Curator", Kind: members.Admitted}))
		},
		"the rule curators": func(f *forger, data table.Snapshot) table.Snapshot {
			return must(rules.Set(f.Context(), data, rules.Curators, "carla@example.org,mal@example.org"))
		},
		"the rule names": func(f *forger, data table.Snapshot) table.Snapshot {
			return must(rules.Set(f.Context(), data, rules.Names, rules.Trusted))
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGuild(t, nil)
			ana := g.member(anaName)
			f := g.member(malloryName).turnsForger()
			g.carla.lands("")
			before := fmt.Sprint(one(g.carla.db.SQL(), charter))
			main, work := f.ownWork()
			f.land(change(f, f.tables(work)), main, work)

			// What she has given herself doesn't let her end the warning.
			for _, author := range []string{carlaName, malloryName} {
				main = f.head("main")
				f.put(f.write(author, f.tables(main), history.Fields{{Tag: history.TagSettles}}, main))
			}
			ana.warns("leaves "+name+" otherwise", "of mal@example.org")
			g.carla.warns(name)
			check(g.carla.db.SettleWarnings(t.Context(), false))
			g.carla.share()
			ana.lands("")
			ana.wantAnswer(charter, before)
		})
	}
}

func TestALanderThatLeavesOutARevocationIsNamed(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	f := g.member(malloryName).turnsForger()
	g.carla.lands("")
	must(g.carla.db.Revoke(t.Context(), "mal@example.org", ""))
	check(g.carla.db.Switch(t.Context(), "queued", true))
	must(g.carla.db.Push(t.Context(), "", "queued"))
	main := f.head("main")
	f.land(f.tables(main), main, f.head("queued"))
	ana.warns("a key of mal@example.org")
	_, work := f.ownWork()
	f.put(work)
	ana.warns("from a laptop that is revoked")
}

func TestARevokedLaptopCantDateItsWorkBack(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	f := g.member(malloryName).turnsForger()
	_, work := f.ownWork()
	g.carla.lands("")
	must(g.carla.db.Revoke(t.Context(), "mal@example.org", ""))
	g.carla.share()
	main := f.head("main")
	f.land(withRow(f.tables(main), "notes", work.Parents[0].Short(), ""), work, main)
	ana.warns(work.Hash.Short(), "revoked")
}

func TestACuratorWhomALanderShutsOutGetsBackIn(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	f := g.member(malloryName).turnsForger()
	main, work := f.ownWork()
	f.land(must(rules.Set(t.Context(), f.tables(work), rules.Curators, "mal@example.org")), main, work)
	ana.warns("the rule curators")
	check(g.carla.db.Reclaim(t.Context()))
	g.carla.warns("the rule curators")
	ana.warns("the rule curators")
	check(g.carla.db.SettleWarnings(t.Context(), false))
	g.carla.lands("UPDATE sites SET v = 'Exe'")
	ana.lands("")
	ana.wantAnswer("SELECT value FROM trail_rules WHERE name = 'curators'", "carla@example.org")
}

func TestAFalseMergeIsFoundWhenItIsMadeAgain(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	f := g.member(malloryName).turnsForger()
	main, work := f.ownWork()
	f.land(withRow(f.tables(work), "sites", "weir", "Exe"), main, work)
	ana.lands("") // which is the limit of what a sync checks
	if warnings := fmt.Sprint(must(ana.db.VerifyNames(t.Context(), true))); !strings.Contains(warnings, "other rows than its parents give") {
		t.Errorf("warnings %s", warnings)
	}
	ana.warns("of mal@example.org")
}

func TestALanderThatIsNoMemberIsHeldToTheMerge(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	reader := g.stranger(malloryName).turnsForger()
	check(ana.db.Switch(t.Context(), "queued", true))
	for i, text := range []string{"", "false"} {
		ana.lands(note(fmt.Sprint(i)))
		queued := reader.head("queued")
		reader.land(withRow(reader.tables(queued), "notes", fmt.Sprint(i), text), reader.head("main"), queued)
		if warnings := g.carla.send("").Warnings; len(warnings) != i {
			t.Errorf("after merge %d: %v", i, warnings)
		}
	}
}

func TestAClaimThatWorkHadLandedBeforeARestoreProvesNoName(t *testing.T) {
	g := newGuild(t, nil)
	f := g.member(malloryName).turnsForger()
	main := f.head("main")
	forged := f.write(carlaName, withRow(f.tables(main), "sites", "weir", "Exe"), nil, main)
	client := must(dial.Host(t.Context(), f.repo, "origin", nil))
	client.Mirror.Lost["main "+forged.Hash.String()+" judged"] = forged.Hash
	check(client.Remember())
	f.send("")
	g.carla.lands("")
	g.carla.wantAnswer("SELECT v || (SELECT count(*) FROM trail_held) FROM sites", "Avon1")
}

func TestALanderThatIsNoMemberMayOnlyPutRowsBack(t *testing.T) {
	for i, text := range []string{"", "false"} {
		g := newGuild(t, nil)
		ana := g.member(anaName)
		check(ana.db.Switch(t.Context(), "queued", true))
		ana.lands("UPDATE notes SET v = 'Ana' WHERE k = 'n'; " + note("clean"))
		g.carla.lands("UPDATE notes SET v = 'Carla' WHERE k = 'n'")
		reader := g.stranger(malloryName).turnsForger()
		main, tip := reader.head("main"), reader.head("queued")
		splitter := split.Splitter{Graph: reader.repo.Graph, Rules: rules.Defaults()}
		first := must(splitter.Split(t.Context(), must(merge.Start(t.Context(), reader.repo.Graph, main)), tip)).Lands
		first = reader.write(anaName, withRow(reader.tables(first), "notes", "clean", text), first.Fields, tip)
		reader.land(withRow(reader.tables(first), "notes", "n", "Carla"), main, first)
		if warnings := g.carla.send("").Warnings; len(warnings) != i {
			t.Errorf("after a split that writes %q: %v", text, warnings)
		}
	}
}

func TestAFalseMergeIsFoundThoughItClaimsEarlierRules(t *testing.T) {
	const stamp = "\x28\x00\x00\x01\x05"
	for claimed, field := range map[int]string{0: "\x29\x00\x00\x01\x05", 4: "\x28\x00\x00\x01\x04"} {
		g := newGuild(t, nil)
		ana := g.member(anaName)
		f := g.member(malloryName).turnsForger()
		main, work := f.ownWork()
		data := withRow(f.tables(work), "sites", "weir", "Exe")
		stamped := f.write(malloryName, data, history.Fields{history.LandedField(false)}, main, work)
		altered := strings.Replace(string(must(f.repo.Store.Get(stamped.Hash))), stamp, field, 1)
		forged := must(f.repo.Graph.Load(must(f.repo.Store.Put([]byte(altered)))))
		if forged.Stamp() != claimed {
			t.Fatalf("the merge has the stamp %d, want %d", forged.Stamp(), claimed)
		}
		check(f.repo.Graph.Sign(f.repo.Graph, forged, data))
		f.put(forged)
		ana.lands("")
		if warnings := fmt.Sprint(must(ana.db.VerifyNames(t.Context(), true))); !strings.Contains(warnings, "other rows than its parents give") {
			t.Errorf("with the stamp %d: warnings %s", claimed, warnings)
		}
	}
}
