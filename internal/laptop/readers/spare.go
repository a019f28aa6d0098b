package readers

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"

	"tabletrail/internal/data/sealed"
	"tabletrail/internal/members"
	"tabletrail/internal/repo"
)

// recoveredNote names the record of the keys that a spare has opened on this laptop, each wrapped for the laptop's own key.
// The spare itself is not kept, so the laptop gets no later generation by it.
const recoveredNote = "recovered keys"

// secretsOf returns the keys of some groups that this laptop can open.
func secretsOf(w *repo.Work, groups ...*sealed.Group) (sealed.Secrets, error) {
	own, err := w.Repo.SigningKey()
	if errors.Is(err, members.ErrDamagedKey) && len(groups) > 0 {
		return nil, err
	}
	if own == nil { // without one it opens none
		return sealed.Secrets{}, nil
	}
	var recovered []sealed.Copy
	_, err = w.Metadata.Recall(recoveredNote, &recovered)
	secrets := openedBy(own, groups...)
	secrets.Unwrap(recovered, own)
	return secrets, err
}

func openedBy(key ed25519.PrivateKey, groups ...*sealed.Group) sealed.Secrets {
	secrets := sealed.Secrets{}
	for _, g := range groups {
		g.Unwrap(key, secrets)
	}
	return secrets
}

// Recover lets this copy read all that a spare reads now, and names the groups. It changes nothing in the survey.
func Recover(ctx context.Context, r *repo.Repo, spare members.Secret) (groups []string, err error) {
	key, err := spare.Key()
	if err != nil {
		return nil, err
	}
	own, errOwn := r.OwnKey()
	w, errView := r.View()
	if err := errors.Join(errOwn, errView); err != nil {
		return nil, err
	}
	all, err := pastGroups(ctx, w)
	if err != nil {
		return nil, err
	}
	var copies []sealed.Copy
	secrets := openedBy(key, all...)
	for _, secret := range secrets {
		c, err := sealed.NewCopy(secret, sealed.Holder{Key: own})
		if err != nil {
			return nil, err
		}
		copies = append(copies, c)
	}
	for _, g := range all {
		if g.IsOpenedBy(secrets) {
			groups = append(groups, g.Name)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups), r.ChangeMetadata(func(n *repo.Metadata) error {
		var earlier []sealed.Copy
		if _, err := n.Recall(recoveredNote, &earlier); err != nil {
			return err
		}
		return n.Remember(recoveredNote, append(earlier, copies...))
	})
}
