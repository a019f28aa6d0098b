package conflict

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// format is the version of an open merge's chunk and of its trees.
const format = 7

// An Open is a merge that has, or had, conflict rows. It holds no working set: each method is given the tables as
// they are by then. It is not safe for concurrent use.
type Open struct {
	graph *history.Graph
	header

	// opened is the merged tables before anything was settled, and checked those for which the conflicts are right.
	opened, checked table.Snapshot
	// stale is set by a decision, and cleared by Refresh.
	stale bool
	// mended holds the constraint conflicts that were settled since then, in case a later decision undid that.
	mended    *record.Ledger
	conflicts *record.Ledger
	// log holds the resolutions, and answers those that are carried out again whenever the turns are played.
	log, answers *tree.Editor
	// loggedBefore is set in a turn, whose log starts with the resolutions of earlier ones. It counts those.
	loggedBefore int
	// edits lists what was written by hand, and the cells that answers have decided.
	edits *tree.Editor
	// additions are the working set's record of what was added to counts.
	additions history.Fields
	// undoneEdits are the rows in which an answer had to undo an edit, and that nobody has been told of.
	undoneEdits []RowName
	// overruled are the rows whose work answers have overruled, and that nobody has been told of.
	overruled []Overruled
	// putOff are the settlements that log still lacks. mayPutOff is set while a call of Finish is sure to follow.
	putOff    []settlement
	mayPutOff bool
	// waiting holds the answers that Finish has yet to carry out.
	waiting []fit
	// overturned are the conflicts that ask again since the merge was loaded, after an earlier statement gave them
	// another answer than ours, or because an unseen answer to them would have undone another.
	overturned map[record.Identity]bool
	// lastAnswers is nil, or has the stored answer that last changed each cell or row.
	lastAnswers map[location]*storedAnswer
	// broad is nil, or has the running statement's broadConflicts.
	broad []*record.Conflict
	// keysInConflicts has what keysInConflictsOf has returned in the running statement.
	keysInConflicts map[table.ID]map[string]bool
	// lastChecked is nil, or what asChecked last returned.
	lastChecked *Open
	// newcomers is only for such a view. It has what newcomersTo has returned for each table.
	newcomers map[table.ID][]rowops.Row
	// unseen is set while the turns are played with fresh answers that are Unseen.
	unseen bool
	// pasts has them by source, once they are needed.
	pasts map[int]*sidePasts
	// rescued says that an answer has brought back children or cells since the merge was loaded.
	rescued bool
	// answering is the conflict whose answer is being carried out.
	answering *record.Conflict
	// refusal is nil, except while the deletions that a rule's answer has overruled are undone.
	refusal *refusal
	// merger is nil, or one that has played turns. It spares the next play reading history again. Clones share it.
	merger *merge.Merger
	// compared is the last that is known of the rows that came and went, which takes a pass over the tables to learn.
	compared comparison

	// editor is the working set during a call.
	editor    *table.Editor
	toCurrent *rowops.Converters
	found     workingRows
	moved     whereabouts
	versions  map[storedVersion]*versionReader
	// left has, by source, the rows that have left the region on either side.
	left map[int]*history.LeftRows
}

// header is the payload of an open merge's chunk.
type header struct {
	Format int `json:"format"`
	// Parents are those of the commit that will end the merge; none if it is to be an ordinary commit.
	Parents []chunk.Hash   `json:"parents,omitempty"`
	Ours    storedVersion  `json:"ours"`
	Sources []storedSource `json:"sources"`
	Mode    Mode           `json:"mode,omitempty"`
	// Main is the survey's head as a review of another branch began.
	Main chunk.Hash `json:"main,omitzero"`

	Opened    chunk.Hash     `json:"opened"`
	Checked   chunk.Hash     `json:"checked"`
	Conflicts chunk.Hash     `json:"conflicts"`
	Log       chunk.Hash     `json:"log"`
	Layouts   []table.Schema `json:"layouts"`
	Remaining int            `json:"remaining"`
	Broken    int            `json:"broken"`
	Logged    int            `json:"logged"`
	// Reaching says that the tables may have changed beyond the cells of the conflict rows.
	Reaching bool `json:"reaching,omitempty"`
	// Counted says that a table with a COUNTER was changed by other means than a decision.
	Counted bool `json:"counted,omitempty"`
	// Edited says that plain SQL may have changed something, and Edits lists what.
	Edits  chunk.Hash `json:"edits,omitzero"`
	Edited bool       `json:"edited,omitempty"`

	// InTurn says that answers are carried out in their sources' turns, and Played is the tables as those left them.
	InTurn  bool       `json:"in_turn,omitempty"`
	Played  chunk.Hash `json:"played,omitzero"`
	Answers chunk.Hash `json:"replies,omitzero"`
	// MadeBefore says that an earlier release opened the merge.
	MadeBefore bool `json:"made_before,omitempty"`
	// Answered counts the answers, and Rounds the statements that gave them.
	Answered int `json:"replied,omitempty"`
	Rounds   int `json:"rounds,omitempty"`
	// FirstIDs has the tables and columns whose IDs have changed in the turns.
	FirstIDs firstIDs `json:"first_ids,omitempty"`
	// Footprints says which rows the turns are about, and Previewed that the latest answers were written straight to the tables.
	Footprints chunk.Hash `json:"footprints,omitzero"`
	Previewed  bool       `json:"previewed,omitempty"`
}

type storedSource struct {
	Name   string        `json:"name"`
	Base   storedVersion `json:"base"`
	Theirs storedVersion `json:"theirs"`
	Before storedVersion `json:"before,omitzero"`
	// Head is the commit that was asked for. Theirs follows it, if a rule's rows are left out.
	Head chunk.Hash `json:"head,omitzero"`
	// Asked are its commits that take out work which ours stands by. Which those are depends on the answers about rules.
	Asked []chunk.Hash `json:"asked,omitempty"`
	// Unanswered are the conflict rows that its turn ends with.
	Unanswered questions `json:"unanswered,omitempty"`
}

// Facts returns what the commit that ends the merge is to record of it.
func (o *Open) Facts() (facts history.Fields) {
	for _, src := range o.Sources {
		for _, h := range src.Asked {
			facts = append(facts, history.AskedField(h))
		}
	}
	if len(o.Parents) > 1 && !o.Counted {
		facts = append(facts, history.Field{Tag: history.TagOnlyDecided})
	}
	if len(o.Parents) > 1 && !o.Edited {
		facts = append(facts, history.Field{Tag: history.TagOnlyAnswered})
	}
	return facts
}

// Count returns the number of conflict rows as of the last Refresh.
func (o *Open) Count() int { return o.conflicts.Count() }

// Names returns the names of what is being merged in, in order.
func (o *Open) Names() (names []string) {
	for _, src := range o.Sources {
		names = append(names, src.Name)
	}
	return names
}

// Undone returns the tables as they were before the merge.
func (o *Open) Undone(ctx context.Context) (table.Snapshot, error) {
	return o.Ours.snapshot(ctx, o.graph)
}

// AsOpened returns the merged tables before anything was settled.
func (o *Open) AsOpened() table.Snapshot { return o.opened }

// Clone returns an independent copy, in constant time.
func (o *Open) Clone() *Open {
	clone := *o
	clone.conflicts = o.conflicts.Clone()
	clone.mended = o.mended.Clone()
	clone.log = o.log.Clone()
	clone.found = workingRows{}
	clone.lastAnswers = nil
	clone.broad = nil
	clone.keysInConflicts = nil
	clone.answers = o.answers.Clone()
	clone.edits = o.edits.Clone()
	clone.waiting = slices.Clip(o.waiting)
	clone.undoneEdits = slices.Clip(o.undoneEdits)
	clone.overruled = slices.Clip(o.overruled)
	clone.putOff = slices.Clip(o.putOff)
	return &clone
}

// Save stores the merge, and returns the hash that Load takes. Call Refresh first if anything was settled.
func (o *Open) Save(ctx context.Context) (_ chunk.Hash, err error) {
	if len(o.waiting)+len(o.putOff) > 0 {
		return chunk.Hash{}, errUnfinished
	}
	h := o.header
	h.Format = format
	h.Remaining = o.conflicts.Count()
	h.Broken = o.conflicts.BrokenConstraints()
	h.Layouts = nil
	for _, l := range o.conflicts.Layouts() {
		h.Layouts = append(h.Layouts, l.Schema)
	}
	if h.Opened, err = o.opened.Save(); err != nil {
		return chunk.Hash{}, err
	}
	if h.Checked, err = o.checked.Save(); err != nil {
		return chunk.Hash{}, err
	}
	conflicts, err := o.conflicts.Flush(ctx)
	if err != nil {
		return chunk.Hash{}, err
	}
	answers, err := o.answers.Flush(ctx)
	if err != nil {
		return chunk.Hash{}, err
	}
	log, err := o.log.Flush(ctx)
	if err != nil {
		return chunk.Hash{}, err
	}
	edits, err := o.edits.Flush(ctx)
	if err != nil {
		return chunk.Hash{}, err
	}
	h.Edits = edits.Root()
	h.Conflicts = conflicts.Root()
	h.Answers = answers.Root()
	h.Log = log.Root()
	refs := []chunk.Hash{h.Opened, h.Checked, h.Conflicts, h.Played, h.Answers, h.Log, h.Footprints, h.Edits}
	refs = slices.Concat(refs, h.Ours.refs(), h.Parents)
	for _, src := range h.Sources {
		refs = append(refs, slices.Concat(src.Base.refs(), src.Theirs.refs(), src.Before.refs())...)
	}
	payload, err := json.Marshal(h)
	if err != nil {
		return chunk.Hash{}, err
	}
	return o.graph.Env.Trees.Chunks().Put(append(chunk.AppendHeader(nil, chunk.KindMerge, refs...), payload...))
}

// loadHeader reads that of an open merge, which may be of an older format.
func loadHeader(g *history.Graph, stored chunk.Hash) (h header, err error) {
	_, payload, err := chunk.Load(g.Env.Trees.Chunks(), stored, chunk.KindMerge)
	if err != nil {
		return h, err
	}
	err = json.Unmarshal(payload, &h)
	if h.Format > format {
		return h, fmt.Errorf("the open merge is in format %d: %w", h.Format, chunk.ErrNewerFormat)
	}
	if err != nil || len(h.Sources) == 0 {
		return h, fmt.Errorf("%w: the open merge %s can't be read", chunk.ErrCorrupt, stored)
	}
	return h, nil
}

// Load reads what Save stored. The error is ErrOlderFormat if an earlier release did.
func Load(g *history.Graph, h chunk.Hash) (_ *Open, err error) {
	o := &Open{graph: g, mended: record.NewLedger(g.Env), versions: map[storedVersion]*versionReader{}}
	if o.header, err = loadHeader(g, h); err != nil {
		return nil, err
	}
	if o.Format < format {
		return nil, ErrOlderFormat
	}
	trees := g.Env.Trees
	o.answers = trees.Open(o.Answers).Edit()
	o.log = trees.Open(o.Log).Edit()
	o.edits = trees.Open(o.Edits).Edit()
	o.forgetWhereabouts()
	if o.opened, err = g.Env.Load(o.Opened); err != nil {
		return nil, err
	}
	if o.checked, err = g.Env.Load(o.Checked); err != nil {
		return nil, err
	}
	var layouts []*table.Layout
	for _, schema := range o.Layouts {
		l, err := table.Compile(schema)
		if err != nil {
			return nil, fmt.Errorf("%w: the open merge: %w", chunk.ErrCorrupt, err)
		}
		if now := o.checked.Catalog.Table(l.Name); table.SameSchema(now, l) {
			l = now // so that its conflicts need no converting
		}
		layouts = append(layouts, l)
	}
	o.conflicts = record.OpenLedger(trees.Open(o.Conflicts), layouts, o.Remaining, o.Broken, len(o.Sources))
	return o, nil
}

// use makes e the working set.
func (o *Open) use(e *table.Editor) {
	o.editor = e
	if o.toCurrent == nil || o.toCurrent.Catalog != e.Catalog() {
		o.toCurrent = rowops.NewConverters(e.Catalog())
		o.toCurrent.Late = e.Env().LateDefault
	}
}

// A storedVersion names a Version by its tables or else its commit. With neither, it has no tables.
type storedVersion struct {
	Commit chunk.Hash `json:"commit,omitzero"`
	Data   chunk.Hash `json:"data,omitzero"`
}

func storeVersion(v merge.Version) (stored storedVersion, err error) {
	if v.Data != nil {
		stored.Data, err = v.Data.Save()
	}
	if v.Commit != nil {
		stored.Commit = v.Commit.Hash
	}
	return stored, err
}

func (v storedVersion) refs() []chunk.Hash { return []chunk.Hash{v.Commit, v.Data} }

// openedVersion returns the tables as they were when the merge opened.
func (o *Open) openedVersion() storedVersion { return storedVersion{Data: o.Opened} }

func (v storedVersion) snapshot(ctx context.Context, g *history.Graph) (table.Snapshot, error) {
	switch {
	case !v.Data.IsZero():
		return g.Env.Load(v.Data)
	case v.Commit.IsZero():
		return g.Env.Empty(), nil
	}
	c, err := g.Load(v.Commit)
	if err != nil {
		return table.Snapshot{}, err
	}
	return g.Snapshot(ctx, c)
}
