package query

import (
	"context"
	"iter"
	"slices"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/standing"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
	"tabletrail/internal/storage/chunk"
)

// lookupsBeforeJudging is how many commits are looked up one by one, before the standings of all are worked out.
const lookupsBeforeJudging = 64

// A commitLog is trail_log. It finds a commit by its hash without reading the others.
type commitLog struct {
	// The rest holds for this head, and for what these notes say of review branches.
	head    chunk.Hash
	notes   *repo.Metadata
	lookups int
	// standings has those that are not empty, once a join has looked many commits up.
	standings map[chunk.Hash]standing.Standing
}

func logTable() *Virtual {
	columns := slices.Concat(commitColumns(""), untyped("parents standing"), functionArguments("revision"))
	columns[0].Searchable = true
	return listing(columns, new(commitLog).rows)
}

func (l *commitLog) rows(ctx context.Context, s *State, given []value.Value, emit emitter) error {
	head, err := s.Work.Resolve(textArgument(given[len(given)-1], "HEAD"))
	if err != nil {
		return err
	}
	g := s.Work.Repo.Graph
	visit := func(c *history.Commit, stands standing.Standing) error { return emit(logValues(c, stands)...) }
	if given[0].IsNull() {
		return eachStanding(ctx, s.Work, head, g.Log(head), visit)
	}
	c, err := commitNamed(g, head, textArgument(given[0], ""))
	if c == nil {
		return err
	}
	if err := l.noteLookup(ctx, s.Work, head); err != nil {
		return err
	}
	if l.standings != nil {
		return visit(c, l.standings[c.Hash])
	}
	return eachStanding(ctx, s.Work, head, history.Backward([]*history.Commit{c}), visit)
}

// commitNamed returns the ancestor of a head whose whole hash is this text, or nil.
func commitNamed(g *history.Graph, head *history.Commit, text string) (*history.Commit, error) {
	var h chunk.Hash
	if h.UnmarshalText([]byte(text)) != nil {
		return nil, nil
	}
	if data, err := g.Env.Trees.Chunks().Get(h); err == nil && !chunk.Kind(data[0]).IsCommit() {
		return nil, nil
	}
	return g.Ancestry(head).Find(h)
}

func (l *commitLog) noteLookup(ctx context.Context, w *repo.Work, head *history.Commit) error {
	if l.head != head.Hash || l.notes != w.Metadata {
		*l = commitLog{head: head.Hash, notes: w.Metadata}
	}
	l.lookups++
	if l.lookups < lookupsBeforeJudging || l.standings != nil {
		return nil
	}
	standings := map[chunk.Hash]standing.Standing{}
	err := eachStanding(ctx, w, head, w.Repo.Graph.Log(head), func(c *history.Commit, stands standing.Standing) error {
		if stands != "" {
			standings[c.Hash] = stands
		}
		return ctx.Err()
	})
	if err == nil {
		l.standings = standings
	}
	return err
}

func eachStanding(ctx context.Context, w *repo.Work, head *history.Commit, commits iter.Seq2[*history.Commit, error], visit func(*history.Commit, standing.Standing) error) error {
	for judged, err := range inspect.WithStandings(w, head, commits) {
		var stands standing.Standing
		if err == nil {
			stands, err = judged.Of(ctx, judged.Item)
		}
		if err == nil {
			err = visit(judged.Item, stands)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func logValues(c *history.Commit, stands standing.Standing) []value.Value {
	var parents []value.Value
	for _, h := range c.Parents {
		parents = append(parents, value.Text(h.String()))
	}
	return append(commitValues(nil, c), value.TextBytes(value.AppendJSONArray(nil, parents)), standingValue(stands))
}
