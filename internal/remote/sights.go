package remote

import (
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A laptop may have several remotes for the home, each with its own sight of it. The one that was last read to its end
// speaks for all. So it first takes over, as lost, whatever the others have seen and it lacks.

// HasOtherSights reports whether this is the home, and the laptop has another remote for that.
func (client *Client) HasOtherSights(n *repo.Metadata) bool {
	return client.AtHome() && slices.ContainsFunc(n.RemotesThatAre(repo.Home), func(name string) bool { return name != client.Name })
}

// otherSights returns the mirrors of this home that the laptop has through other remotes, or through one that it removed.
func (client *Client) otherSights(notes *repo.Metadata) (sights []*mirror, err error) {
	others, err := notes.HomesBeside(client.Name)
	for _, stored := range others {
		seen, err := loadMirror(client.Repo.Store, stored)
		if err != nil {
			return nil, err
		}
		if client.Current().Holds(seen.Identity) {
			sights = append(sights, seen)
		}
	}
	return sights, err
}

// loseRefsOfOtherSights has the next sync put back all but main.
func (client *Client) loseRefsOfOtherSights(notes *repo.Metadata) error {
	others, err := client.otherSights(notes)
	if len(others) == 0 || err != nil {
		return err
	}
	m := client.Mirror
	known := history.Refs{}
	for _, seen := range others {
		for ref, head := range seen.Refs {
			seen.LoseSeen(ref, head)
		}
		maps.Copy(known, seen.Lost)
	}
	onHost, err := client.OnHost(m.Refs)
	if err != nil {
		return err
	}
	for name, head := range known {
		ref, _ := ParseLost(name)
		if ref == repo.MainBranch || m.Refs[ref] == head {
			continue
		}
		commit, err := client.Repo.Graph.Load(head)
		if err != nil {
			return err
		}
		isThere, err := onHost.Contains(commit)
		if err != nil {
			return err
		}
		if !isThere || strings.HasPrefix(ref, format.TagPrefix) && m.Refs[ref].IsZero() {
			m.Lost[name] = head
		}
	}
	return nil
}

// becomeLatest has this remote speak for the home, once it has been read to its end. The next sync looks for the files
// that only the others know of.
func (client *Client) becomeLatest(n *repo.Metadata, stored *repo.Remote) error {
	if m := client.Mirror; !m.wasReadToEnd || m.isLatest || !client.HasOtherSights(n) {
		return nil
	}
	n.ReadLast = client.Name
	others, err := n.HomesBeside(client.Name)
	if err != nil {
		return err
	}
	var chains []chunk.Hash
	for _, other := range others {
		chains = append(append(chains, other.Shipments), other.LostShipments...)
	}
	lacking, err := shipmentsBeyond(client.Repo.Store, stored.Shipments, chains)
	if len(lacking) == 0 || err != nil {
		return err
	}
	lost, err := addShipments(client.Repo.Store, chunk.Hash{}, lacking)
	if !slices.Contains(stored.LostShipments, lost) {
		stored.LostShipments = append(stored.LostShipments, lost)
	}
	return err
}

// shipmentsBeyond returns those in some chains that have a file of which one chain doesn't speak.
func shipmentsBeyond(store chunk.Reader, own chunk.Hash, chains []chunk.Hash) (beyond []format.Shipment, _ error) {
	known := map[format.FileKey]bool{}
	for s, err := range LedgerAt(store, own) {
		if err != nil {
			return nil, err
		}
		for _, key := range s.Keys {
			known[key] = true
		}
	}
	for _, chain := range chains {
		for s, err := range LedgerAt(store, chain) {
			if err != nil {
				return nil, err
			}
			if slices.ContainsFunc(s.Keys, func(key format.FileKey) bool { return !known[key] }) {
				beyond = append(beyond, s)
			}
		}
	}
	return beyond, nil
}
