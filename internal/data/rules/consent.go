package rules

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A curator who merges a side branch is asked about the breaches that she knows of, and her merge lists those. A colleague
// may have locked, approved or revoked more meanwhile. She has not accepted a breach of that, so it waits.

const consentDigestSize = 8

// ConsentTo returns the field by which a review accepts no breaches of a source but these.
func ConsentTo(source *history.Commit, known []Breach) history.Field {
	f := history.Field{Tag: history.TagConsent, Bytes: slices.Clone(source.Hash[:])}
	listed := map[chunk.Hash]bool{}
	for _, b := range known {
		for _, commit := range b.doubted {
			if !listed[commit] {
				f.Bytes = append(f.Bytes, commit[:consentDigestSize]...)
			}
			listed[commit] = true
		}
		if len(b.Keys) == 0 {
			f.Bytes = append(f.Bytes, b.digest("")...)
		}
		for _, key := range b.Keys {
			f.Bytes = append(f.Bytes, b.digest(key)...)
		}
	}
	return f
}

// digest stands for the breach in one row, or in all if the key is empty.
func (b Breach) digest(key string) string {
	what := b.Rule
	if b.Rule == Locked && key != "" {
		what = b.Reason // which names the columns
	}
	sum := chunk.Sum(fmt.Appendf(nil, "%q %q %q", what, b.Name, key))
	return string(sum[:consentDigestSize])
}

// A consent has the digests that ConsentTo has listed.
type consent map[string]bool

// readConsent also returns where the source is among some commits, or -1.
func readConsent(f history.Field, commits []*history.Commit) (_ consent, sourceAt int) {
	if len(f.Bytes) < chunk.HashSize {
		return nil, -1
	}
	given := consent{}
	for digest := range slices.Chunk(f.Bytes[chunk.HashSize:], consentDigestSize) {
		given[string(digest)] = true
	}
	return given, slices.IndexFunc(commits, func(c *history.Commit) bool { return c.Hash == chunk.Hash(f.Bytes) })
}

func (given consent) covers(b Breach) bool {
	if slices.ContainsFunc(b.doubted, func(commit chunk.Hash) bool { return !given[string(commit[:consentDigestSize])] }) {
		return false
	}
	isNew := func(key string) bool { return !given[b.digest(key)] }
	return !isNew("") || len(b.Keys) > 0 && !slices.ContainsFunc(b.Keys, isNew)
}

// BeyondConsent returns the breaches that a backlog's reviews have brought in without knowing of them. It is called as
// Judge is, and also given the shared heads.
func (r Rules) BeyondConsent(ctx context.Context, g *history.Graph, heads func() ([]*history.Commit, error), commits []*history.Commit,
	delta func() (table.Delta, error), try Trial,
) ([]Breach, error) {
	var known, unknown []Breach
	outdated := map[chunk.Hash]bool{}
	for _, review := range commits {
		for _, f := range review.Fields.Tagged(history.TagConsent) {
			given, at := readConsent(f, commits)
			if at < 0 {
				continue
			}
			breaches, err := r.judgeAlone(ctx, g, heads, commits[at], try)
			if err != nil {
				return nil, err
			}
			for _, b := range breaches {
				if given.covers(b) {
					known = append(known, b)
				} else {
					unknown = append(unknown, b)
					outdated[review.Hash] = true
				}
			}
		}
	}
	if len(outdated) == 0 {
		return nil, nil
	}
	r.outdated = outdated
	breaches, err := r.Judge(ctx, g, commits, delta, try)
	return slices.DeleteFunc(breaches, func(b Breach) bool {
		return slices.ContainsFunc(known, b.Is) && !slices.ContainsFunc(unknown, b.Is)
	}), err
}

// judgeAlone is Judge for a source that would come to some shared heads by itself.
func (r Rules) judgeAlone(ctx context.Context, g *history.Graph, heads func() ([]*history.Commit, error), source *history.Commit, try Trial) ([]Breach, error) {
	shared, err := heads()
	if err != nil {
		return nil, err
	}
	commits, err := g.Ancestry(shared...).Missing(source)
	if len(commits) == 0 || err != nil {
		return nil, err
	}
	base, err := g.Ancestry(shared...).FirstBase(source)
	if err != nil {
		return nil, err
	}
	return r.Judge(ctx, g, commits, func() (table.Delta, error) { return g.Delta(ctx, base, source) }, try)
}
