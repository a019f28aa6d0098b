package repo

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// UnmergedImportOf returns a commit that the head lacks, and in which an export came back. It looks in the survey's main and its
// reviews, as they were last fetched, and returns nil if they have none.
func (w *Work) UnmergedImportOf(export string, into table.ID) (*history.Commit, error) {
	branches, err := w.Metadata.RemoteBranches(Survey)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.DeleteFunc(branches.Names(), func(name string) bool { return !IsMainOrItsReview(name) }) {
		head, err := w.Repo.Graph.Load(branches[name])
		if err != nil {
			return nil, err
		}
		commits, err := w.Repo.Graph.Ancestry(w.Head).MissingOf(history.Tagged(history.TagImport), head)
		if err != nil {
			return nil, err
		}
		for _, c := range commits {
			imports, err := c.Fields.Imports()
			if err != nil || slices.ContainsFunc(imports, func(i history.Import) bool { return i.Export == export && i.Table == into }) {
				return c, err
			}
		}
	}
	return nil, nil
}
