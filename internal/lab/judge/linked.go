package judge

import "strings"

// EditsIn and a file's name are the message under which a sync commits that file's edits.
const EditsIn = "Edits in "

// A LinkedFile is one in which a laptop's user did all her work.
type LinkedFile struct {
	Laptop string
	// Works are the names of those that she saved there.
	Works []string
	// InFile and InTables sum up all the rows of each, after her last sync.
	InFile, InTables string
}

// linked checks that each save in a linked file becomes one commit, which gets home, and that the file ends as the
// tables do. What that commit has and replaces is for the ledger, like the file's views.
func (j *judge) linked() {
	for _, f := range j.Linked {
		for _, name := range f.Works {
			j.want(len(j.byName[name]) == 1, "%s saved %s in her file, and it has %d commits", f.Laptop, name, len(j.byName[name]))
			j.want(j.HasWork(j.Final[Main], name), "the final main lacks %s, which %s saved in her file", name, f.Laptop)
		}
		j.want(f.InFile != "" && f.InFile == f.InTables, "%s's file ends with %s, and her tables with %s", f.Laptop, f.InFile, f.InTables)
	}
	for hash, c := range j.Commits {
		if strings.HasPrefix(c.Message, EditsIn) {
			j.want(j.byCommit[hash] != nil, "%.12s takes in edits that nobody made, or takes them again", hash)
		}
	}
}
