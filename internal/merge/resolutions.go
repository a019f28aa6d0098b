package merge

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"

	"tabletrail/internal/chunk"
	"tabletrail/internal/history"
	"tabletrail/internal/value"
)

// ResolutionColumns names the Values of a Resolution.
func ResolutionColumns() []string { return append(Columns(), "take", "result") }

// Positions among a Resolution's Values.
const (
	sourceColumn      = 0
	kindColumn        = 4
	ourAuthorColumn   = 8
	theirAuthorColumn = 9
	takeColumn        = 10
	resultColumn      = 11
)

// How a conflict was settled, besides by taking a side.
const (
	byValue = "value"
	byEdit  = "edit" // the tables were changed so that the conflict went
)

// A Resolution is a settled conflict row, which the commit that ended the merge keeps. Its author decided.
type Resolution struct {
	// Values has an entry for each of ResolutionColumns.
	Values []value.Value

	place []byte
	// theirs is the commit that was being merged in, if it was one.
	theirs chunk.Hash
}

// Get returns the value in the named one of ResolutionColumns.
func (r Resolution) Get(column string) value.Value {
	return r.Values[slices.Index(ResolutionColumns(), column)]
}

// serialSize is the length of the count that ends a resolution's key.
const serialSize = 4

// record logs that a conflict was settled, how, and with what result.
func (o *Open) record(c *conflict, how string, result held) error {
	row, err := o.show(c)
	if err != nil {
		return err
	}
	shown, err := c.display(result)
	if err != nil {
		return err
	}
	entry := bytes.Clone(o.Sources[c.source].Theirs.Commit[:])
	for _, v := range append(row.Values, value.Text(how), shown) {
		entry = value.AppendCell(entry, v)
	}
	o.Logged++
	return o.log.Put(binary.BigEndian.AppendUint32(c.place(), uint32(o.Logged)), entry)
}

// Resolutions yields the clashes that a commit settled, in order of table and key. Where several were about one
// place, each has the result that stood in the end.
func Resolutions(g *history.Graph, c *history.Commit) iter.Seq2[Resolution, error] {
	return func(yield func(Resolution, error) bool) {
		var group []Resolution
		flush := func() bool {
			for _, r := range group {
				if r.Values[resultColumn] = group[len(group)-1].Values[resultColumn]; !yield(r, nil) {
					return false
				}
			}
			group = group[:0]
			return true
		}
		log := g.Env.Trees.Open(c.Notes).Cursor()
		for ok := log.Seek(nil); ok; ok = log.Next() {
			r, ok := decodeResolution(bytes.Clone(log.Key()), bytes.Clone(log.Value()))
			if !ok {
				yield(r, fmt.Errorf("%w: a resolution in commit %s", chunk.ErrCorrupt, c.Hash.Short()))
			}
			if !ok || len(group) > 0 && !bytes.Equal(group[0].place, r.place) && !flush() {
				return
			}
			group = append(group, r)
		}
		if flush() && log.Err() != nil {
			yield(Resolution{}, log.Err())
		}
	}
}

func decodeResolution(key, entry []byte) (r Resolution, ok bool) {
	if len(key) <= serialSize || len(entry) < chunk.HashSize {
		return r, false
	}
	r.place, r.theirs, entry = key[:len(key)-serialSize], chunk.Hash(entry), entry[chunk.HashSize:]
	for range resultColumn + 1 {
		size := value.CellSize(entry)
		if size == 0 {
			return r, false
		}
		r.Values, entry = append(r.Values, decodeCell(entry[:size])), entry[size:]
	}
	return r, len(entry) == 0
}

// A Verdict is a Resolution that concerns one person's work.
type Verdict struct {
	Resolution
	// Commit is the one that settled it.
	Commit *history.Commit
	// Side is the person's own: Ours or Theirs.
	Side Side
}

// Verdicts yields what others decided about someone's work, oldest first, in the commits that now has and was
// lacks, once for each place. It is theirs if they wrote a side, or if was contains the review branch that it came from.
func Verdicts(g *history.Graph, was, now *history.Commit, author string) iter.Seq2[Verdict, error] {
	return func(yield func(Verdict, error) bool) {
		known := g.Ancestry(was)
		commits, err := known.Missing(now)
		if err != nil {
			yield(Verdict{}, err)
		}
		for _, c := range commits {
			var told []byte
			for r, err := range Resolutions(g, c) {
				v := Verdict{Resolution: r, Commit: c}
				if err == nil && !bytes.Equal(r.place, told) {
					v.Side, err = r.sideOf(g, known, author)
				}
				if v.Side != Base {
					told = r.place
				}
				if (err != nil || v.Side != Base) && (!yield(v, err) || err != nil) {
					return
				}
			}
		}
	}
}

// sideOf returns the side that is a person's own, or Base for neither.
func (r Resolution) sideOf(g *history.Graph, known *history.Ancestry, author string) (Side, error) {
	if strings.Contains(string(r.Values[sourceColumn].Bytes()), ReviewPrefix) && !r.theirs.IsZero() {
		theirs, err := g.Load(r.theirs)
		if err != nil {
			return Base, err
		}
		if own, err := known.Contains(theirs); own || err != nil {
			return Theirs, err
		}
	}
	switch author {
	case string(r.Values[theirAuthorColumn].Bytes()):
		return Theirs, nil
	case string(r.Values[ourAuthorColumn].Bytes()):
		return Ours, nil
	}
	return Base, nil
}

// ReviewPrefix starts the name of a branch on which clashing work waits for a curator.
const ReviewPrefix = "review/"
