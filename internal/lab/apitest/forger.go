package apitest

import (
	"context"
	"crypto/ed25519"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/members"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/repo"
)

// A Forger is a member who has changed the program. She writes any commit, and puts it on the host herself.
type Forger struct {
	Laptop
	Repo *repo.Repo
	Key  ed25519.PrivateKey
}

// TurnsForger returns the same laptop with a changed program.
func (l Laptop) TurnsForger() *Forger {
	f := &Forger{Laptop: l}
	On(l.T, l.Settings, func() { f.Key = must.Get(members.UsersKey()) })
	signer := members.Signer{Key: func() (ed25519.PrivateKey, error) { return f.Key, nil }}
	f.Repo = must.Get(repo.Open(l.DB.Dir(), repo.Options{Signer: signer}))
	l.Cleanup(func() { must.Do(f.Repo.Close()) })
	return f
}

// Head returns that of one of the host's branches, as it is now.
func (f *Forger) Head(branch string) *history.Commit {
	must.Get(f.DB.Fetch(f.Context(), ""))
	return must.Get(must.Get(f.Repo.View()).RemoteHead("origin", branch))
}

// Tables returns those of a commit.
func (f *Forger) Tables(c *history.Commit) table.Snapshot {
	return must.Get(f.Repo.Graph.Snapshot(f.Context(), c))
}

// Write makes a commit under any author's name.
func (f *Forger) Write(author string, data table.Snapshot, fields history.Fields, parents ...*history.Commit) *history.Commit {
	return must.Get(f.Repo.Graph.Write(f.Context(), history.Draft{Parents: parents, Data: data, Author: author, Time: time.Now(), Fields: fields}))
}

// Put pushes a commit to main, past any gate.
func (f *Forger) Put(c *history.Commit) {
	must.Get(must.Get(dial.Host(f.Context(), f.Repo, "origin", nil)).Push(f.Context(), "main", c))
}

// Submit leaves a commit to an honest lander: this laptop's own program.
func (f *Forger) Submit(c *history.Commit) {
	must.Do(f.Repo.Edit(f.Context(), func(w *repo.Work) error { return w.MoveTo(f.Context(), c) }))
}

// WithRow returns some tables with one row set.
func WithRow(data table.Snapshot, name, k, v string) table.Snapshot {
	editor := data.Edit()
	rows := must.Get(editor.Table(name))
	values := []value.Value{value.Text(k), value.Text(v)}
	key := must.Get(rows.AppendKey(nil, values))
	must.Do(rows.Set(key, rows.Recode(must.Get(rows.Get(key)), values)))
	return must.Get(editor.Snapshot(context.Background()))
}
