// Package laptop joins one copy of a survey to the person who uses it and to its hosts. It signs edits, dials remotes,
// fetches, and checks what arrives.
//
// Each package below it is one thing that a person does with a laptop, from start to end. The root package is their
// public face, and documents their options and results.
package laptop

import (
	"context"

	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// A Laptop is an open copy, and whoever works on it.
type Laptop struct {
	Repo *repo.Repo
	// Sign returns who would make a commit now, given the settings that some work has.
	Sign func(*repo.Work) (repo.Authorship, error)
	// Connect, if it is set, takes the place of dial.Host, for a laptop whose hosts are simulated.
	Connect func(ctx context.Context, name string) (*remote.Client, error)
}

// Edit changes the database in one durable step, as whoever signs its commits.
func (l *Laptop) Edit(ctx context.Context, change func(*repo.Work, repo.Authorship) error) error {
	return l.Repo.Edit(ctx, func(w *repo.Work) error {
		who, err := l.Sign(w)
		if err != nil {
			return err
		}
		return change(w, who)
	})
}

// Self returns the author, with the earlier addresses that this copy has committed with.
func (l *Laptop) Self(w *repo.Work) (repo.Self, error) {
	who, err := l.Sign(w)
	return w.Metadata.Self(who.Author), err
}

// Looking returns the laptop for a command that only looks: see repo.Repo.Looking.
func (l *Laptop) Looking() (*Laptop, error) {
	r, err := l.Repo.Looking()
	return &Laptop{Repo: r, Sign: l.Sign}, err
}
