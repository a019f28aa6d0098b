package syncing_test

import (
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestASyncWithTheHomeSendsOneSignatureForItsBacklog(t *testing.T) {
	guild := apitest.NewGuild(t, nil)
	ana := guild.Member(apitest.AnaName)
	reader := guild.Member(apitest.MalloryName).TurnsForger()
	before := reader.Head("main")
	for _, key := range []string{"first", "second", "third"} {
		apitest.Person{T: t, DB: ana.DB}.Commit(apitest.Note(key))
	}
	ana.Lands("")

	g := reader.Repo.Graph
	signatures := 0
	for _, c := range must.Get(g.Ancestry(before).Missing(reader.Head("main"))) {
		if !c.IsLanders() {
			signatures += len(must.Get(g.Signatures.On(c.Height, c.Hash)))
		}
	}
	if signatures != 1 {
		t.Errorf("three commits came with %d signatures", signatures)
	}
	guild.Carla.Lands("")
	if marked := guild.Carla.Unproved(); len(marked) > 0 {
		t.Errorf("the log marks %v", marked)
	}
}
