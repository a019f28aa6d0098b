package repo

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// The record of a download shares the fate of its rows. What a curator has turned down counts as never downloaded, so the
// next download brings it again.

// Downloads returns the fields with history.TagDownload, oldest first, without those of commits that were rejected whole.
// declined has, by the ID of an import, the held changes of its sync that were turned down.
func (w *Work) Downloads(ctx context.Context) (fields history.Fields, declined map[string][]table.TableDelta, err error) {
	commits, err := w.taggedSince(nil, history.TagDownload, history.TagTurnsDown)
	if err == nil {
		commits, err = w.Repo.Graph.Standing(commits, w.Head)
	}
	if err != nil {
		return nil, nil, err
	}
	declined = map[string][]table.TableDelta{}
	for _, c := range commits {
		fields = append(fields, c.Fields.Tagged(history.TagDownload)...)
		if len(fields) > 0 && c.TurnsDown() {
			if err := w.noteDeclined(ctx, c, declined); err != nil {
				return nil, nil, err
			}
		}
	}
	return fields.With(w.Facts.Tagged(history.TagDownload)...), declined, nil
}

// noteDeclined adds the held changes that one commit turns down.
func (w *Work) noteDeclined(ctx context.Context, decision *history.Commit, declined map[string][]table.TableDelta) error {
	splits, err := w.splitsDeclinedBy(decision)
	if err != nil {
		return err
	}
	for _, c := range splits {
		if c.WaitsForReview() && !c.Fields.HasImports() {
			continue
		}
		imports, err := w.importsBehind(c.Holding())
		var delta table.Delta
		if len(imports) > 0 && err == nil {
			delta, err = w.Repo.Graph.OwnDelta(ctx, c)
		}
		if err != nil {
			return err
		}
		for _, i := range imports {
			declined[i.ID] = append(declined[i.ID], delta.Tables...)
		}
	}
	return nil
}

// splitsDeclinedBy returns commits that write, or take out, just the held rows which a decision turns down.
func (w *Work) splitsDeclinedBy(decision *history.Commit) ([]*history.Commit, error) {
	if decision.Holding() != nil {
		return []*history.Commit{decision}, nil
	}
	rejected, err := w.Repo.Graph.Rejected(decision)
	if err != nil {
		return nil, err
	}
	rejected = slices.DeleteFunc(rejected, func(c *history.Commit) bool { return !c.WaitsForReview() })
	accepted, err := w.Repo.Graph.Standing(append(slices.Clip(rejected), decision), w.Head)
	return slices.DeleteFunc(rejected, func(c *history.Commit) bool { return slices.Contains(accepted, c) }), err
}

// taggedBehind returns the commits with any of some tags in a sync that was split.
func (w *Work) taggedBehind(h *history.Holding, tags ...history.Tag) ([]*history.Commit, error) {
	g := w.Repo.Graph
	bases, err := g.LoadAll(h.Bases)
	if err != nil {
		return nil, err
	}
	tip, err := g.Load(h.Tip)
	if err != nil {
		return nil, err
	}
	return g.Ancestry(bases...).MissingOf(history.Tagged(tags...), tip)
}

// importsBehind returns the imports of a sync that was split.
func (w *Work) importsBehind(h *history.Holding) ([]history.Import, error) {
	work, err := w.taggedBehind(h, history.TagImport)
	if err != nil {
		return nil, err
	}
	var fields history.Fields
	for _, c := range work {
		fields = append(fields, c.Fields...)
	}
	return fields.Imports()
}
