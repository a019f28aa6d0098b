package remote

import (
	"context"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// A laptop keeps the commits of the queue's entries that it has read, so that it reads no pack twice, and can send
// them again if the host loses them. The mirror's brought has each one's tip, under a broughtName for each of its packs.

func broughtName(request format.ID, pack format.File, branch string) string {
	return strings.Join([]string{request.String(), pack.CacheKey(), branch}, " ")
}

func splitBroughtName(name string) (request, pack, branch string) {
	request, rest, _ := strings.Cut(name, " ")
	pack, branch, _ = strings.Cut(rest, " ")
	return request, pack, branch
}

// bringQueue downloads the entries that the laptop lacks. One that is damaged stops nothing: whoever merges next sets it aside.
func (client *Client) bringQueue(ctx context.Context, queue format.Queue) error {
	bad, err := client.downloadQueue(ctx, queue)
	if !bad || err != nil {
		return err
	}
	// It may only have been merged meanwhile, and its pack moved by cleanup.
	v, err := client.ReadManifest(ctx)
	if err == nil {
		_, err = client.CatchUp(ctx, v)
	}
	return err
}

func (client *Client) downloadQueue(ctx context.Context, queue format.Queue) (bad bool, err error) {
	has := map[string]bool{}
	for name, tip := range client.Mirror.brought {
		request, _, _ := splitBroughtName(name)
		has[request] = client.Repo.Store.Has(tip)
	}
	lacking := slices.DeleteFunc(slices.Clone(queue), func(e format.Entry) bool { return has[e.Request.String()] })
	err = client.ReadEntries(ctx, lacking, func(_ format.Entry, _ Work, why error) error {
		bad = bad || why != nil
		return nil
	})
	return bad, err
}

// awaitEntries lets the downloads end of the entries that these records merge, so that their packs are not read twice.
// Each must have been queued by a record that the mirror has passed, since its parents may be in any before that.
func (client *Client) awaitEntries(ctx context.Context, records []*format.Record) error {
	left := client.Mirror.Queue
	for _, rec := range records {
		left = left.After(rec)
	}
	for _, e := range client.Mirror.Queue {
		if !left.Has(e.Request) {
			_, _, _ = client.OpenEntry(e) // if it failed, the record's own packs are read
		}
	}
	return context.Cause(ctx)
}

// keepBrought notes in the mirror the entries of other laptops that have been opened.
func (client *Client) keepBrought() {
	client.entries.mu.Lock()
	defer client.entries.mu.Unlock()
	for request, d := range client.entries.downloads {
		if d.work == nil {
			continue
		}
		branch := d.work.Branch
		if d.work.Packed == nil {
			branch = "" // the laptop's own work is sent again from its notes
		}
		for _, f := range d.work.Packs {
			client.Mirror.brought[broughtName(request, f, branch)] = d.work.Tip.Hash
		}
	}
}

// broughtPacks returns, by their CacheKey, the packs of entries whose commits are in the store.
func (client *Client) broughtPacks() map[string]bool {
	client.keepBrought()
	packs := map[string]bool{}
	for name, tip := range client.Mirror.brought {
		_, pack, _ := splitBroughtName(name)
		packs[pack] = client.Repo.Store.Has(tip)
	}
	return packs
}

// stillQueued returns those of the brought tips whose entries are in the queue.
func (m *mirror) stillQueued() history.Refs {
	queued := map[string]bool{}
	for _, e := range m.Queue {
		queued[e.Request.String()] = true
	}
	tips := maps.Clone(m.brought)
	maps.DeleteFunc(tips, func(name string, _ chunk.Hash) bool {
		request, _, _ := splitBroughtName(name)
		return !queued[request]
	})
	return tips
}

// loseBrought has the next sync put back the work of the brought entries for whose requests lost is true.
func (m *mirror) loseBrought(lost func(request string) bool) {
	for name, tip := range m.brought {
		if request, _, branch := splitBroughtName(name); branch != "" && lost(request) {
			m.LoseEntry(format.ParseID(request), branch, tip, false)
		}
	}
}

// enterVerdicts drops what is kept for the entries that a record decides. If it sets one aside that
// this laptop has whole, the laptop will send it again.
func (client *Client) enterVerdicts(rec *format.Record) {
	client.NoteVerdicts(rec.Verdicts...)
	m := client.Mirror
	client.entries.mu.Lock()
	defer client.entries.mu.Unlock()
	for _, v := range rec.Verdicts {
		delete(client.entries.downloads, v.Request)
		if v.Outcome == format.SetAside {
			m.loseBrought(func(request string) bool { return request == v.Request.String() })
		}
	}
	if len(m.brought) > 0 && len(rec.Verdicts) > 0 {
		m.brought = m.stillQueued()
	}
}
