package repo

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// A commit that was replaced may live on, in a backup of the folder or on another branch. Merged with its replacement, it would make
// its changes a second time, over any later correction. So the side with the replacement first gets a merge that names the old
// commit as a parent and changes nothing. The old commit is then a base of the real merge, which brings only later changes.
// If two copies of a folder have each replaced it, both sides get such a merge.

// replacing returns the fields of a commit that takes the place of some, and so of all that those have replaced.
func replacing(commits []*history.Commit) (fields history.Fields) {
	named := map[string]bool{}
	for _, c := range commits {
		for _, f := range c.Fields.Tagged(history.TagReplaces).With(history.Field{Tag: history.TagReplaces, Bytes: c.Hash[:]}) {
			if !named[string(f.Bytes)] {
				named[string(f.Bytes)] = true
				fields = append(fields, f)
			}
		}
	}
	return fields
}

// replacers has, by the hash of each commit that was replaced, the authors of its replacements.
type replacers map[string][]string

func replacedBy(commits []*history.Commit) replacers {
	replaced := replacers{}
	for _, c := range commits {
		for _, f := range c.Fields.Tagged(history.TagReplaces) {
			replaced[string(f.Bytes)] = append(replaced[string(f.Bytes)], c.Author)
		}
	}
	return replaced
}

// has reports whether a commit's own author has replaced it. Nobody else's word counts.
func (r replacers) has(c *history.Commit) bool {
	return slices.ContainsFunc(r[string(c.Hash[:])], func(author string) bool { return conflict.SamePerson(author, c.Author) })
}

// withReplacedLeftOut prepares a merge of some sources into the current branch in that way. It may move the head.
func (w *Work) withReplacedLeftOut(ctx context.Context, sources []Source, who Authorship) (prepared []Source, err error) {
	if !w.Merge.IsZero() {
		return sources, nil
	}
	for _, src := range sources {
		twice, err := w.Repo.replacedTwice(w.Head, src.Commit)
		if err == nil {
			w.Head, err = w.leaveOut(ctx, w.Head, twice, who)
		}
		if err != nil {
			return nil, err
		}
		theirs, err := w.leaveOutReplaced(ctx, src.Commit, w.Head, who)
		if err != nil {
			return nil, err
		}
		if w.Head, err = w.leaveOutReplaced(ctx, w.Head, src.Commit, who); err != nil {
			return nil, err
		}
		src.Commit = theirs
		prepared = append(prepared, src)
	}
	return prepared, nil
}

// leaveOutReplaced returns side, or its merge with those commits of other that it has replaced.
func (w *Work) leaveOutReplaced(ctx context.Context, side, other *history.Commit, who Authorship) (*history.Commit, error) {
	replaced, err := w.Repo.replacedOn(side, other)
	if err != nil {
		return nil, err
	}
	return w.leaveOut(ctx, side, replaced, who)
}

// leaveOut returns a merge of side and some commits that has side's tables, or side itself if there are none.
func (w *Work) leaveOut(ctx context.Context, side *history.Commit, replaced []*history.Commit, who Authorship) (*history.Commit, error) {
	if len(replaced) == 0 {
		return side, nil
	}
	newest, errNewest := w.Repo.newestOf(replaced)
	data, errData := w.Repo.Graph.Snapshot(ctx, side)
	if err := errors.Join(errNewest, errData); err != nil {
		return nil, err
	}
	merged, err := w.Repo.Graph.Write(ctx, history.Draft{
		Parents: append([]*history.Commit{side}, newest...), Data: data, Fields: replacing(replaced),
		Author: who.Author, Time: who.Time, Message: "Leave out commits that were replaced",
	})
	if err != nil {
		return nil, err
	}
	return merged, w.noteUnsent(merged)
}

// replacedOn returns, oldest first, the commits of other that side lacks, and has a replacement for.
func (r *Repo) replacedOn(side, other *history.Commit) ([]*history.Commit, error) {
	if has, err := r.Graph.IsAncestor(other, side); has || err != nil {
		return nil, err
	}
	replacements, err := r.replacementsOn(side, other)
	if len(replacements) == 0 || err != nil {
		return nil, err
	}
	lacked, err := r.Graph.Ancestry(side).Missing(other)
	replaced := replacedBy(replacements)
	return slices.DeleteFunc(lacked, func(c *history.Commit) bool { return !replaced.has(c) }), err
}

// replacementsOn returns those of side that other lacks.
func (r *Repo) replacementsOn(side, other *history.Commit) ([]*history.Commit, error) {
	return r.Graph.Ancestry(other).MissingOf(history.Tagged(history.TagReplaces), side)
}

// replacedTwice returns the commits for which each side has its own replacement, as far as the laptop has them and ours doesn't.
func (r *Repo) replacedTwice(ours, theirs *history.Commit) (twice []*history.Commit, _ error) {
	own, err := r.replacementsOn(ours, theirs)
	if len(own) == 0 || err != nil {
		return nil, err
	}
	others, err := r.replacementsOn(theirs, ours)
	if err != nil {
		return nil, err
	}
	here, there := replacedBy(own), replacedBy(others)
	for _, name := range slices.Sorted(maps.Keys(here)) {
		if len(name) != chunk.HashSize || there[name] == nil || !r.Store.Has(chunk.Hash([]byte(name))) {
			continue
		}
		c, err := r.Graph.Load(chunk.Hash([]byte(name)))
		if err != nil {
			return nil, err
		}
		if has, err := r.Graph.IsAncestor(c, ours); err != nil {
			return nil, err
		} else if !has && here.has(c) && there.has(c) {
			twice = append(twice, c)
		}
	}
	return twice, nil
}

// replacedBefore returns the commits of tip that the survey's main lacks, and that it or tip itself has a replacement for.
func (w *Work) replacedBefore(tip *history.Commit) ([]*history.Commit, error) {
	home, err := w.RemoteHead(Survey, MainBranch)
	if home == nil || w.Metadata.Unsent.Newest.IsZero() {
		return nil, err
	}
	landed, errLanded := w.Repo.replacementsOn(home, tip)
	own, errOwn := w.Repo.replacementsOn(tip, home)
	if err := errors.Join(errLanded, errOwn); len(landed)+len(own) == 0 || err != nil {
		return nil, err
	}
	lacked, err := w.Repo.Graph.Ancestry(home).Missing(tip)
	replaced := replacedBy(append(landed, own...))
	return slices.DeleteFunc(lacked, func(c *history.Commit) bool { return !replaced.has(c) }), err
}

// findRival says whether tip has a replacement that was not sent, and names the survey's main if that has another of the same commits.
func (w *Work) findRival(s Sending) (hasReplacement bool, rival Source, _ error) {
	home, err := w.RemoteHead(Survey, MainBranch)
	if home == nil {
		return false, rival, err
	}
	if own, err := w.Repo.replacementsOn(s.Tip, home); len(own) == 0 || err != nil {
		return false, rival, err
	}
	sent, err := w.sentTo(s.Remote)
	if err != nil {
		return false, rival, err
	}
	if unsent, err := sent.MissingOf(history.Tagged(history.TagReplaces), s.Tip); len(unsent) == 0 || err != nil {
		return false, rival, err
	}
	twice, err := w.Repo.replacedTwice(s.Tip, home)
	if len(twice) > 0 {
		rival = Source{Name: w.Metadata.HomeRemote() + "/" + MainBranch, Commit: home}
	}
	return true, rival, err
}

// findReplacement returns a branch with a replacement for some commits of the current one, which has not merged that yet. It
// prefers one that a sync of the current branch may merge unasked, and then a main.
func (w *Work) findReplacement(commits []*history.Commit) (found Source, isUnasked bool, err error) {
	branches, err := w.everyBranch()
	if err != nil {
		return found, false, err
	}
	done := replacedBy(commits)
	own := w.Repo.Graph.Ancestry(w.Head)
	for _, b := range branches {
		head, err := w.Repo.Graph.Load(b.head)
		if err != nil {
			return found, false, err
		}
		replacements, err := own.MissingOf(history.Tagged(history.TagReplaces), head)
		if err != nil {
			return found, false, err
		}
		for _, replacement := range replacements {
			replaced := replacedBy([]*history.Commit{replacement})
			switch {
			case !slices.ContainsFunc(commits, func(c *history.Commit) bool { return replaced.has(c) && !done.has(c) }):
			case b.name == w.Branch:
				return Source{Name: b.fullName, Commit: head}, true, nil
			case w.Branch == MainBranch && IsMainOrItsReview(b.name): // without whatever else waits there
				return Source{Name: b.fullName, Commit: replacement}, true, nil
			case found.Commit == nil || b.fullName == MainBranch:
				found = Source{Name: b.fullName, Commit: head}
			}
		}
	}
	return found, false, nil
}

// A knownBranch is one of this laptop, or of a remote, whose name then starts the full one.
type knownBranch struct {
	name, fullName string
	head           chunk.Hash
}

// everyBranch returns those of the survey, then of each remote, and then of this laptop.
func (w *Work) everyBranch() (all []knownBranch, _ error) {
	add := func(prefix string, branches history.Refs) {
		for _, name := range branches.Names() {
			all = append(all, knownBranch{name: name, fullName: prefix + name, head: branches[name]})
		}
	}
	for _, remote := range append([]string{Survey}, slices.Sorted(maps.Keys(w.Metadata.Remotes))...) {
		branches, err := w.Metadata.RemoteBranches(remote)
		if err != nil {
			return nil, err
		}
		if remote == Survey {
			remote = w.Metadata.HomeRemote()
		}
		add(remote+"/", branches)
	}
	add("", w.Branches)
	return all, nil
}
