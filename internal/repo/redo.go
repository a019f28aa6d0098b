package repo

import (
	"context"
	"slices"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/table"
)

// Redo makes in the working set, which must be clean, the changes that were uncommitted in an earlier state of the
// database. It changes nothing if they clash, and reports whether they did.
func (w *Work) Redo(ctx context.Context, earlier *Work) (clashed bool, err error) {
	if earlier.Facts.WentBack() && w.Head.Hash != earlier.Head.Hash && earlier.Facts.Marks(history.TagUnmarked, "") {
		return true, nil // only a commit says which moves of an earlier release it takes back
	}
	if rival, err := w.hasRivalImport(earlier); rival || err != nil {
		return rival, err // only commits say whether two files brought the same rows
	}
	if rival, err := w.hasRivalIntake(earlier); rival || err != nil {
		return rival, err // or which edits of one file each side has taken back
	}
	edited := merge.Version{Commit: earlier.Head, Data: &earlier.Data, Facts: earlier.Facts}
	result, err := conflict.Apply(ctx, w.Repo.Graph, merge.Version{Commit: earlier.Head}, merge.Version{Commit: w.Head}, edited, "")
	if err != nil || result.Conflicts > 0 {
		return result.Conflicts > 0, err
	}
	facts, err := counts.Follow(ctx, w.Repo.Graph, earlier.Facts, earlier.Data, earlier.Head, w.Head)
	if err != nil {
		return false, err
	}
	w.Data = result.Data
	w.Facts = facts
	return false, nil
}

// hasRivalImport reports whether the branch has gained an import into a table for which an earlier state had one uncommitted.
func (w *Work) hasRivalImport(earlier *Work) (bool, error) {
	own, err := importedInto(earlier.Facts, earlier.Data.Catalog)
	if len(own) == 0 || err != nil {
		return false, err
	}
	g := w.Repo.Graph
	gained, err := g.Ancestry(earlier.Head).MissingOf(history.Tagged(history.TagImport, history.TagFileAct), w.Head)
	if err != nil {
		return false, err
	}
	for _, c := range gained {
		catalog, err := g.Catalog(c)
		if err != nil {
			return false, err
		}
		others, err := importedInto(c.Fields, catalog)
		isOwn := func(other history.TableRef) bool { return slices.ContainsFunc(own, other.Is) }
		if slices.ContainsFunc(others, isOwn) || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// hasRivalIntake reports whether the branch has gained edits of a linked file that an earlier state had taken too, uncommitted.
func (w *Work) hasRivalIntake(earlier *Work) (bool, error) {
	own, err := earlier.Facts.Intakes()
	if len(own) == 0 {
		return false, err
	}
	isOwn := func(other history.Intake) bool { return slices.ContainsFunc(own, other.MayShareEdits) }
	gained, err := w.taggedSince(earlier.Head, history.TagLinked)
	for _, c := range gained {
		if others, err := c.Fields.Intakes(); slices.ContainsFunc(others, isOwn) || err != nil {
			return err == nil, err
		}
	}
	return false, err
}

// importedInto returns the tables of a catalog for which some fields record an import.
func importedInto(fields history.Fields, catalog *table.Catalog) (tables []history.TableRef, err error) {
	imports, err := fields.Imports()
	for _, l := range catalog.Tables {
		if slices.ContainsFunc(imports, func(i history.Import) bool { return i.Table == l.ID }) {
			tables = append(tables, history.RefTo(l))
		}
	}
	return tables, err
}
