package main

import (
	"fmt"
	"slices"
)

// A rule is something that the design does for a promise's sake, and the patches, under internal/, that stop doing it.
type rule struct {
	name    string
	patches []patch
}

func findRule(name string) (rule, error) {
	rules := slices.Concat(rules, plainRules)
	i := slices.IndexFunc(rules, func(r rule) bool { return r.name == name })
	if i < 0 {
		return rule{}, fmt.Errorf("there is no rule %s: see cmd/simulate/rules.go", name)
	}
	return rules[i], nil
}

var rules = []rule{
	// The manifest.
	{"condition", []patch{{"sim/host.go", "a.object.Version, a.err = files.Swap(",
		"if q.name == manifestName {\nnow, _ := files.Get(ctx, q.name, q.options)\nq.expect = now.Version\n}\na.object.Version, a.err = files.Swap("}}},
	{"durable-first", []patch{{"remote/upload.go", "return parcel{files: append(slices.Clip(p.files), f)}, h.bucket.Put(ctx, f.String(), p.rest)",
		"go h.bucket.Put(ctx, f.String(), p.rest)\nreturn parcel{files: append(slices.Clip(p.files), f)}, nil"}}},
	{"fast-forward", []patch{{"remote/push.go", "g.IsAncestor(head, tip); !forward {", "g.IsAncestor(head, tip); !forward && err != nil {"}}},
	{"fixed-tags", []patch{{"remote/push.go", "case strings.HasPrefix(ref, tagPrefix):", "case false:"}}},
	{"unknown", []patch{{"remote/swap.go", "q.posted || q.inFlight > q.searched", "q.posted"}}},
	{"receipt", []patch{{"remote/push.go", "if found != nil {",
		"if tail := h.current().tail; found != nil && tail[len(tail)-1].id == rec.id {"}}},
	{"delete-if-head", []patch{{"remote/push.go", "case head != seen:", "case head.IsZero():"}}},
	{"keep-deleted", []patch{{"remote/push.go", ", {hiddenPrefix + seen.String(), seen}}", "}"}}},
	{"keep-main", []patch{{"remote/push.go", "case branch == repo.MainBranch:", "case false:"}}},
	{"small-manifest", []patch{{"remote/log.go", "if f == nil || f.epoch", "if true || f.epoch"}}},
	{"reachable-only", []patch{{"remote/submission.go", "s.files, s.sent, s.postedAt = nil, 0, time.Time{}", "s.files, s.postedAt = nil, time.Time{}"}}},
	// Tickets.
	{"ticket-unknown", []patch{{"remote/swap.go", "q.posted || q.inFlight > q.searched", "q.inFlight > q.searched"}}},
	{"distrust-expiry", []patch{{"remote/submission.go", "s.posted = true\n",
		"if s.posted && !s.notice.renewed.IsZero() && time.Since(s.notice.renewed) > ticketLife {\ns.posted = false\nreturn ErrUnreachable\n}\ns.posted = true\n"}}},
	{"one-verdict", []patch{{"remote/round.go", "range rec.verdicts {\n\t\t\t\ttaken[", "range rec.verdicts[:0] {\ntaken["}}},
	{"horizon", []patch{{"remote/round.go", "tickets[0].searched+1", "max(tickets[0].searched+1, v.firstInTail())"}}},
	{"lander-recheck", []patch{{"remote/batch.go", "if err != nil || !packed[h] {", "if err != nil {"}}},
	{"retry-unmoved", []patch{{"remote/batch.go", " || slices.ContainsFunc(rec.moves, touches)",
		" || false && slices.ContainsFunc(rec.moves, touches)"}}},
	{"running-base", []patch{{"merge/merger.go", "m.known.Add(theirs)\n", ""}}},
	{"review-removal", []patch{{"remote/review.go", "among(gained, refs[name])",
		"len(gained) > 0"}}},
	// Cleanup.
	{"unique-names", []patch{{"remote/upload.go", "fileName: fileName{epoch, h.newID()}, size",
		"fileName: fileName{epoch, id{byte(h.newest), byte(len(data))}}, size"}}},
	{"new-name", []patch{{"remote/submission.go", "s.files, s.sent, s.postedAt = nil, 0, time.Time{}\n",
		"if pack, ok := h.indexes.LoadAndDelete(s.files[0].id); ok {\nreturn h.bucket.Put(ctx, s.files[0].String(), pack.([]byte))\n} else if len(s.files) == 1 {\nreturn nil\n}\ns.files, s.sent, s.postedAt = nil, 0, time.Time{}\n"}, {"remote/upload.go", "f := h.newFile(epoch, p.rest)\n",
		"f := h.newFile(epoch, p.rest)\nh.indexes.Store(f.id, p.rest)\n"}}},
	{"push-floor", []patch{{"remote/push.go", "packed == nil || !packed.nameable(v.manifest)", "packed == nil"}}},
	{"sync-floor", []patch{{"remote/submission.go", "if (parcel{files: s.files}).nameable(m) {", "if true {"}}},
	{"lander-floor", []patch{{"remote/inbox.go", "case e.pack.epoch < m.floor:", "case false:"}}},
	{"retry-floor", []patch{{"remote/batch.go", " || !(parcel{files: b.record.packs}).nameable(m)", ""}}},
	{"fold-floor", []patch{{"remote/log.go", " || f.epoch < m.floor", ""}}},
	{"repack-floor", []patch{{"remote/rewrite.go", " || w.epoch < m.floor", ""}}},
	{"repack-recheck", []patch{{"remote/rewrite.go", " || w.rewrites != m.rewrites", ""}}},
	{"fence-first", []patch{{"remote/clean.go", "next.floor = floor\n", ""}, {"remote/clean.go", "c.doomed(log.names, v.floor)", "c.doomed(log.names, v.epoch)"}}},
	{"below-floor", []patch{{"remote/clean.go", "case name.epoch < floor:\n", "case true:\n"}}},
	{"keep-named", []patch{{"remote/clean.go", "case names[name]:\n", ""}}},
	{"read-again", []patch{{"remote/log.go", "if !errors.Is(err, bucket.ErrNotFound) {", "if true || !errors.Is(err, bucket.ErrNotFound) {"}}},
	// Merging, and the laptop.
	{"nonce", []patch{{"history/write.go", "c.nonce[:]", "c.nonce[:0]"}}},
	{"equal-counters", []patch{{"merge/rows.go", " && (counters == 0 || r.values[i].IsNull())", ""}}},
	{"virtual-base", []patch{{"merge/base.go", "case 1:\n", "default:\n"}}},
	{"conflict-rows", []patch{{"repo/commit.go", "if open.Count() > 0 {", "if false {"}}},
	{"no-side-picked", []patch{{"merge/rows.go", "c := &conflict{kind: Cell,", "if true {\nreturn nil\n}\nc := &conflict{kind: Cell,"}}},
	{"branch-as-it-was", []patch{{"remote/update.go", "behind = behind || len(local.Parents) == 0", "behind = true"}}},
	{"edits-as-they-were", []patch{{"remote/update.go", "dirty := w.Dirty()", "dirty := false"}}},
	{"send-only-durable", []patch{{"remote/upload.go", "return h.repo.Note(func(*repo.Notes) error { return nil })", "var _ repo.Notes; return nil"}}},
	{"commit-on-disk", []patch{{"store/update.go", "if err := f.Sync(); err != nil {", "if err := error(nil); err != nil {"}}},
}

// plainRules guard against what the simulated world never does, or keep no promise. The tests of package remote hold them.
var plainRules = []rule{
	{"same-log", []patch{{"remote/host.go", "ok && seen != rec.id {", "ok && seen != rec.id && false {"}}},
	{"no-shorter-log", []patch{{"remote/host.go", "if v.generation < least {", "if false {"}}},
	{"same-identity", []patch{{"remote/host.go", "case v.generation == 0 || v.identity == h.identity:", "case !slices.Contains(v.former, h.identity) && h.identity != id{}:"}}},
	{"probe", []patch{{"remote/swap.go", "return next, h.probe(ctx)", "return next, nil"}}},
	{"expiry", []patch{{"remote/inbox.go", "return listing.Now.Sub(f.Modified) <= ticketLife", "return true"}}},
	{"review-advances", []patch{{"remote/review.go", "among(commits, refs[name])", "false"}}},
}
