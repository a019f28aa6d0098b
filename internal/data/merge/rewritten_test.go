package merge_test

import (
	"testing"

	"tabletrail/internal/data/merge"
)

const samplesAtSites = `CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('A');
	CREATE TABLE t (site TEXT REFERENCES sites ON UPDATE CASCADE, label TEXT, kind TEXT, note TEXT, PRIMARY KEY (site, label));
	INSERT INTO t VALUES ('A', 'S1', 'mud', NULL)`

func TestARevertAsksWhereverOtherWorkWrote(t *testing.T) {
	const (
		sand    = "UPDATE t SET kind = 'sand'"
		silt    = "UPDATE t SET kind = 'silt'"
		insert  = "INSERT INTO t VALUES ('A', 'S2', 'sand', NULL)"
		remove  = "DELETE FROM t"
		respell = "UPDATE sites SET code = 'B'"
	)
	for name, c := range map[string]struct {
		reverted, unheard string
		later             []string
		want              string
	}{
		"an equal insert":                {reverted: insert, unheard: insert, want: "delete"},
		"an equal edit":                  {reverted: sand, unheard: sand, want: "cell"},
		"an equal deletion":              {reverted: remove, unheard: remove, want: "delete"},
		"a value that was typed again":   {reverted: sand, later: []string{silt, sand}, want: "cell"},
		"the same under a corrected key": {reverted: sand, later: []string{respell, silt, sand}, want: "cell"},
		"another cell":                   {reverted: sand, later: []string{"UPDATE t SET note = 'wet'"}},
		"only a corrected key":           {reverted: sand, later: []string{respell}},
		"another row":                    {reverted: sand, unheard: insert},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLab(t).exec(samplesAtSites).commit()
			l.on("ann").exec(c.reverted).commit()
			l.on("bob")
			if c.unheard != "" {
				l.exec(c.unheard).commit()
			}
			l.merge("ann")
			for _, sql := range c.later {
				l.exec(sql).commit()
			}
			before := l.dump()
			_, err := l.revert("ann", 0)
			l.ok(err)
			l.want("SELECT kind FROM trail_conflicts", c.want)
			finishWith(l, merge.Ours)
			if kept := l.dump() == before; kept != (c.want != "") {
				t.Errorf("the revert left\n%s", l.dump())
			}
		})
	}
}

func TestARevertPassesOverWorkThatIsHeldOrReverted(t *testing.T) {
	fleet := newFleet(t, samplesAtSites, "ann", "bob")
	ann := fleet["ann"]
	ann.sync("UPDATE t SET kind = 'sand'", "landed")
	first := ann.head("HEAD").Hash.String()
	fleet["bob"].sync("UPDATE t SET kind = 'silt'", "in-review")
	ann.sync("", "nothing-to-save")
	ann.exec("UPDATE t SET kind = 'clay'").commit()
	for _, revision := range []string{"HEAD", first} {
		_, err := ann.revert(revision, 0)
		ann.ok(err)
	}
	ann.want("SELECT kind FROM t", "mud")
}

func TestAReviewAsksAboutWhatWasPutBackByHand(t *testing.T) {
	const insert = "INSERT INTO t VALUES ('A', 'S2', 'sand', NULL)"
	for _, c := range []struct{ landed, held, putBack string }{
		{"UPDATE t SET kind = 'sand'", "UPDATE t SET kind = 'silt'", "UPDATE t SET kind = 'mud'"},
		{"UPDATE t SET kind = 'sand'", "UPDATE t SET kind = 'silt'", "UPDATE sites SET code = 'B'; UPDATE t SET kind = 'mud'"},
		{"UPDATE t SET kind = 'sand'", "DELETE FROM t", "UPDATE t SET kind = 'mud'"},
		{insert, "INSERT INTO t VALUES ('A', 'S2', 'silt', NULL)", "DELETE FROM t WHERE label = 'S2'"},
	} {
		fleet := newFleet(t, samplesAtSites, "bob")
		curator := fleet["curator"]
		curator.sync(c.landed, "landed")
		fleet["bob"].sync(c.held, "in-review")
		curator.sync(c.putBack, "landed")
		curator.review(1).resolve(merge.Ours)
		curator.finish()
		curator.want("SELECT label, kind FROM t", "S1,mud")
	}
}

func TestAReviewAsksAboutWhatAnEarlierBranchOfItPutBack(t *testing.T) {
	fleet := newFleet(t, samplesAtSites, "ann", "bob")
	curator, ann := fleet["curator"], fleet["ann"]
	curator.sync("UPDATE t SET kind = 'sand'", "landed")
	ann.sync("", "nothing-to-save")
	curator.sync("UPDATE t SET note = 'wet'", "landed")
	ann.sync("UPDATE t SET kind = 'mud', note = 'dry'", "in-review")
	fleet["bob"].sync("UPDATE t SET kind = 'silt'", "in-review")
	curator.review(2)
	curator.want("SELECT column_name, base, ours, theirs FROM trail_conflicts ORDER BY 1", "kind,mud,mud,silt / note,-,wet,dry")
	curator.resolve(merge.Ours)
	curator.finish()
	curator.want("SELECT kind, note FROM t", "mud,wet")
}

func TestADeletionOrANewKeyClashesWithAnInsertThatJoinedTheRow(t *testing.T) {
	for change, want := range map[string]string{"DELETE FROM t": "S1 / S2", "UPDATE t SET label = 'S9'": "S1 / S2 / S9"} {
		l := newLab(t).exec(samplesAtSites).commit()
		for _, name := range []string{"ann", "bob"} {
			l.on(name).exec("INSERT INTO t VALUES ('A', 'S2', 'sand', NULL)").commit()
		}
		l.merge("ann")
		l.on("ann").exec(change + " WHERE label = 'S2'").commit()
		checkBothWays(l, "ann", "bob")
		checkSplit(l, "bob", "ann")
		checkSplit(l, "ann", "bob")
		l.fork("curator", "bob").merge("ann")
		l.want("SELECT kind FROM trail_conflicts", "delete")
		l.exec("UPDATE trail_conflicts SET take = iif(theirs IS NULL, 'ours', 'both')").commit()
		l.want("SELECT label FROM t", want)
	}
}

func TestWorkThatIsDoneAgainClashesWithTheOtherSidesRevert(t *testing.T) {
	for _, slip := range []string{"UPDATE t SET kind = 'sand'", "DELETE FROM t"} {
		l := newLab(t).exec(samplesAtSites + ", ('A', 'S2', 'mud', NULL)").commit()
		l.exec(slip).commit()
		for _, name := range []string{"office", "ana"} {
			_, err := l.on(name).revert("main", 0)
			l.ok(err)
		}
		l.exec(slip + " WHERE label = 'S1'").commit()
		for _, pair := range [][2]string{{"office", "ana"}, {"ana", "office"}} {
			l.fork("curator", pair[0]).merge(pair[1])
			l.want("SELECT row_key ->> 1 FROM trail_conflicts", "S1")
		}
	}
}
