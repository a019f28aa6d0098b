package judge

import "testing"

// stormWithALinkedFile is a true record, in which a work on the final main is said to have come from a file.
func stormWithALinkedFile(t *testing.T) *Record {
	r := storm(t)
	f := forger{r, NewGraph(r), t}
	sync := f.soleCarrier("sync")
	w := f.byCommit[sync.Sent]
	w.Commit = sync.Sent
	commit := r.Commits[w.Commit]
	commit.Message = EditsIn + "a.gpkg"
	r.Commits[w.Commit] = commit
	r.Linked = []*LinkedFile{{Laptop: sync.Laptop, Works: []string{w.Name}, InFile: "9 rows", InTables: "9 rows"}}
	return r
}

func TestPlantedWrongsOfLinkedFilesAreCaught(t *testing.T) {
	plant(t, stormWithALinkedFile, []forgery{
		{"a save is never committed", "linked", func(f forger) { f.Linked[0].Works = append(f.Linked[0].Works, "lost") }},
		{"a save never gets home", "linked", func(f forger) { f.Final[Main] = f.firstMain() }},
		{"a commit takes a save again", "linked", func(f forger) { f.Commits["again"] = Commit{Message: f.Linked[0].Works[0]} }},
		{"a sync takes a save again", "linked", func(f forger) { f.Commits["again"] = Commit{Message: EditsIn + "a.gpkg"} }},
		{"the file ends with other rows", "linked", func(f forger) { f.Linked[0].InFile = "8 rows" }},
	})
}
