package simulate

import (
	"fmt"
	"slices"
)

// A rule is something that the design does for a promise's sake. The product does it in small functions with names of
// their own, and the rule is taken out by giving those other bodies.
type rule struct {
	name      string
	functions []function
}

func allRules() []rule { return slices.Concat(rules, plainRules, identityRules, mergeRules) }

// findRules returns the rules with these names.
func findRules(names []string) (found []rule, err error) {
	rules := allRules()
	for _, name := range names {
		i := slices.IndexFunc(rules, func(r rule) bool { return r.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no rule %s: see internal/lab/simulate/rules.go", name)
		}
		found = append(found, rules[i])
	}
	return found, nil
}

// watcher returns the package whose tests must notice that the rule is gone.
func (r rule) watcher() string {
	switch isSame := func(other rule) bool { return other.name == r.name }; {
	case slices.ContainsFunc(plainRules, isSame):
		return remotePackage
	case slices.ContainsFunc(identityRules, isSame):
		return playPackage
	case slices.ContainsFunc(mergeRules, isSame):
		return mergePackage
	default:
		return simPackage
	}
}

// The packages that hold rules.
const (
	simPackage      = "internal/lab/sim"
	playPackage     = "internal/lab/model/play"
	storePackage    = "internal/storage/store"
	historyPackage  = "internal/data/history"
	mergePackage    = "internal/data/merge"
	disputePackage  = mergePackage + "/dispute"
	conflictPackage = "internal/data/conflict"
	splitPackage    = "internal/data/split"
	rulesPackage    = "internal/data/rules"
	repoPackage     = "internal/repo"
	remotePackage   = "internal/remote"
	formatPackage   = "internal/remote/format"
	landPackage     = "internal/remote/land"
	mergingPackage  = landPackage + "/merging"
	upkeepPackage   = "internal/remote/upkeep"
	cryptPackage    = "internal/remote/crypt"
	shipPackage     = "internal/remote/ship"
)

// without returns the rule that one function holds, given a body that doesn't.
func without(name, folder, function, body string) rule {
	return rule{name: name}.and(folder, function, body)
}

// despite returns the rule that one function holds, given a first statement that misleads it.
func despite(name, folder, misled, statement string) rule {
	return rule{name, []function{{folder: folder, name: misled, body: statement, goesOn: true}}}
}

func (r rule) and(folder, name, body string) rule {
	r.functions = append(r.functions, function{folder: folder, name: name, body: body})
	return r
}

var rules = []rule{
	// Host keys.
	without("shut-out", cryptPackage, "seat.isAmong", "return false"),

	// The manifest.
	without("condition", simPackage, "swapIfUnchanged", `
		if q.name == manifestName {
			now, _ := files.Get(ctx, q.name, q.options)
			q.expect = now.Version
		}
		return files.Swap(ctx, q.name, q.expect, q.data)`),
	without("durable-first", remotePackage, "Client.putDurably", "go client.Link.Put(context.WithoutCancel(ctx), begun, data, sent); return nil"),
	without("fast-forward", remotePackage, "isFastForward", "return true, nil"),
	without("fixed-tags", remotePackage, "neverMoves", "return false"),
	without("unknown", remotePackage, "Request.swapMayLand", "return false"),
	without("receipt", remotePackage, "findVerdict", `
		for _, v := range records[len(records)-1].Verdicts {
			if v.Request == request {
				return &v
			}
		}
		return nil`),
	without("delete-if-head", remotePackage, "hasMoved", "return false"),
	without("keep-deleted", remotePackage, "deletion", "return []format.Move{{Ref: branch}}"),
	without("keep-main", remotePackage, "isPermanent", "return false"),
	without("small-manifest", formatPackage, "Flush.isCurrent", "return false"),

	// Tickets.
	without("reachable-only", remotePackage, "mirror.Reachable", `
		refs := maps.Clone(m.Refs)
		for name, tip := range m.brought {
			refs[name] = tip
		}
		return refs`),
	without("ticket-unknown", remotePackage, "Request.ticketMayLand", "return false"),
	without("distrust-expiry", remotePackage, "Request.ticketMayLand", "return time.Since(q.PostedAt) <= format.TicketLife"),
	without("one-entry", landPackage, "savedRequests", "return map[format.ID]bool{}"),
	without("one-verdict", mergingPackage, "Batch.isDecidedBy", "return false"),
	without("horizon", landPackage, "firstUnsearched", "return max(oldest.Searched+1, v.FirstInTail())"),
	without("lander-recheck", mergingPackage, "checkPackIsWhole", "return nil"),
	without("retry-unmoved", mergingPackage, "Batch.restsOn", "return false"),
	without("fetch-queue", remotePackage, "Client.bringQueue", "return nil"),
	without("earlier-entries", landPackage, "goal.needs", "return e.Request == g.own"),
	without("own-trouble", mergingPackage, "isEntrysFault", "return ctx.Err() == nil"),
	without("set-aside", mergingPackage, "isEntrysFault", "return false"),
	without("running-base", mergePackage, "Merger.advanceBase", ""),
	without("review-removal", remotePackage, "isSettled", "return len(gained) > 0"),

	// Cleanup.
	without("unique-names", remotePackage, "Client.newFile", `
		name := format.FileName{Epoch: epoch, ID: format.ID{byte(client.newest), byte(len(data))}}
		return format.File{FileName: name, Size: int64(len(data)), Sum: format.Checksum(data)}`),
	without("new-name", landPackage, "submission.uploadAgain", `
		parcel, err := s.pack(ctx, epoch)
		if err == nil && len(parcel.Files) == 1 {
			parcel.Rest, err = s.client.Download(ctx, parcel.Files[0])
		}
		if err != nil {
			return err
		}
		s.base = format.Mark{} // which lets its ticket pass the floor, as one with a new name would
		return s.client.Bucket.Put(ctx, s.packs[0].String(), parcel.Rest)`).
		and(landPackage, "submission.nameable", "return s.base == format.Mark{} || remote.Parcel{Files: s.packs}.Nameable(m)").
		and(landPackage, "isAboveFloor", "return t.Base == format.Mark{} || t.Entry.File.Epoch >= v.Floor"),
	without("keep-queued", upkeepPackage, "unmerged", "return nil"),
	without("push-floor", remotePackage, "canReuse", "return packed != nil"),
	without("sync-floor", landPackage, "submission.nameable", "return true"),
	without("lander-floor", landPackage, "isAboveFloor", "return true"),
	without("flush-floor", formatPackage, "Flush.nameable", "return true"),
	without("fence-first", upkeepPackage, "raiseFloor", "").and(upkeepPackage, "fenceOf", "return m.Epoch"),
	without("below-floor", upkeepPackage, "isFenced", "return true"),
	without("keep-named", upkeepPackage, "isNamed", "return false"),
	without("read-again", remotePackage, "mayHaveMoved", "return false"),

	// Uploads that go on.
	without("resume-by-listing", remotePackage, "packer.goOn", "return nil"),
	without("resume-floor", remotePackage, "begunUpload.mayGoOn", "return true"),
	without("resume-same-chunks", remotePackage, "begunPack.covers", "return len(names)"),

	// Joined files.
	without("joined-optional", remotePackage, "doWithout", "return fault"),
	without("joined-digest", remotePackage, "source.matches", "return s.joined || format.Checksum(data) == s.sum"),
	without("joined-in-log", remotePackage, "Client.isInLog", "return true, nil"),
	without("joined-whole", remotePackage, "Client.requireHeads", "return nil"),
	without("joined-queue", formatPackage, "Summary.QueuedAfter", "return nil"),
	without("joined-queue-once", formatPackage, "Summary.QueuedAfter", "return s.Queued"),
	without("join-last", landPackage, "syncer.mayJoin", "return len(s.ownStretches()) > 0"),

	// The files of FILE cells.
	without("whole-first", shipPackage, "upload.run", `
		go u.putPieces(ctx, holdings{})
		return u.client.Bucket.Put(ctx, u.List.ListName(), u.list)`),
	without("shipment-floor", formatPackage, "Shipment.Nameable", "return true"),
	without("keep-shipped", upkeepPackage, "wholeLog.nameShipments", ""),
	without("held-until-home", shipPackage, "atHome", `
		var ledgers []remote.Ledger
		for name := range n.Remotes {
			ledgers = append(ledgers, ledgerOf(r, n, name))
		}
		return joined(ledgers...)`),
	without("carry-files", shipPackage, "takeOn", "return nil"),
	without("files-in-new-log", shipPackage, "source.readLog", "return nil, nil"),
	// Holding and deciding.
	despite("only-home-splits", mergingPackage, "newLane", "atHome = true"),
	without("only-additions-add", mergePackage+"/counts", "addUp", "return Sum(cell.Values)"),
	without("carry", landPackage, "syncer.cargo", "return nil, nil"),
	without("decided-stays", splitPackage, "backlog.holdsDecidedRow", "return false, nil"),
	without("decisions-meet", disputePackage, "Merge.markAnswers", "return nil"),
	without("rejections-meet", disputePackage, "Merge.markIfStoodBy", "return false, nil"),
	without("rules-hold", rulesPackage, "Rules.Guarded", "return false"),
	without("rules-ask", conflictPackage, "turn.holds", "return branch, nil, nil"),

	// Merging, and the laptop.
	without("nonce", historyPackage, "Graph.makeUnique", "return nil"),
	without("equal-counters", mergePackage+"/counts", "equalIsOneChange", "return true"),
	without("virtual-base", mergePackage+"/bases", "needsVirtualBase", "return false"),
	without("conflict-rows", repoPackage, "hasConflictRows", "return false"),
	without("no-side-picked", mergePackage, "rowMerger.pickNeither", "return nil"),
	without("branch-as-it-was", landPackage, "canSimplyMove", "return true, nil"),
	without("edits-as-they-were", landPackage, "hasEditsToKeep", "return false"),
	without("commit-on-disk", storePackage, "syncBatch", "return nil"),
}

// plainRules guard against what the simulated world seldom or never does, or keep no promise. The tests of package remote hold them.
var plainRules = []rule{
	without("same-log", remotePackage, "Client.contradicts", "return false"),
	without("no-shorter-log", remotePackage, "isShorter", "return false"),
	without("base-in-log", landPackage, "gate.hasBase", "return true"),
	without("same-identity", remotePackage, "isSameDatabase", "return identity != format.ID{} && !m.Follows(identity, m.Floor)"),
	without("same-joined-log", remotePackage, "mirror.placesSeen", "return nil"),
	without("one-joiner", remotePackage, "TakeOn", ""),
	without("repack-floor", upkeepPackage, "rewrite.nameable", "return true"),
	without("repack-recheck", upkeepPackage, "rewrite.isCurrent", "return true"),
	without("retry-floor", mergingPackage, "Batch.nameable", "return true"),
	without("send-only-durable", remotePackage, "Client.notePushing", "return nil"),
	without("probe", remotePackage, "Client.probe", "return nil"),
	without("rescue-entries", upkeepPackage, "audit.wreckEntries", "return nil"),
	without("expiry", formatPackage, "IsLive", "return true"),
	without("review-advances", remotePackage, "continuesReview", "return false"),
}
