package readers

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/sealed"
	"tabletrail/internal/repo"
)

// One curator may make a key while another adds a reader. The laptop that added him hands him that key once it arrives. It goes
// by its own note of whom it has added, since a curator who reads nothing could list a holder.

// addedNote names the record of the holders that were added here, by group.
const addedNote = "added readers"

func noteAdded(w *repo.Work, group string, holders []sealed.Holder) {
	w.ChangeMetadata(func(n *repo.Metadata) error {
		added := map[string][]sealed.Holder{}
		if _, err := n.Recall(addedNote, &added); err != nil {
			return err
		}
		others := slices.DeleteFunc(added[group], func(h sealed.Holder) bool { return slices.Contains(holders, h) })
		added[group] = slices.Concat(others, holders)
		return n.Remember(addedNote, added)
	})
}

// addedAndLacking returns the holders that were added here, have not left, and lack a key.
func addedAndLacking(w *repo.Work, g *sealed.Group) ([]sealed.Holder, error) {
	var added map[string][]sealed.Holder
	_, err := w.Metadata.Recall(addedNote, &added)
	return slices.DeleteFunc(g.Holders(), func(h sealed.Holder) bool { return !slices.Contains(added[g.Name], h) || len(g.Lacks(h)) == 0 }), err
}

// giveCrossedKeys gives those holders the keys whose makers had not heard of them.
func giveCrossedKeys(ctx context.Context, w *repo.Work, g *sealed.Group) error {
	holders, err := addedAndLacking(w, g)
	if len(holders) == 0 || err != nil {
		return err
	}
	secrets, errSecrets := secretsOf(w, g)
	past, errPast := pastGroups(ctx, w)
	if err := errors.Join(errSecrets, errPast); err != nil {
		return err
	}
	for _, h := range holders {
		crossed := sealed.Secrets{}
		for _, then := range past {
			if then.Name != g.Name || slices.ContainsFunc(then.Copies, func(c sealed.Copy) bool { return c.Holder == h }) {
				continue
			}
			for _, generation := range then.Generations {
				crossed[generation.ID()] = secrets[generation.ID()]
			}
		}
		if err := g.Give(crossed, h); err != nil {
			return err
		}
	}
	return nil
}
