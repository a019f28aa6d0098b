package remote

import (
	"fmt"
	"slices"

	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// A copy of the home can be the same in every bit, so only people can say which addresses are the home's own. They do so
// by naming the home, by inviting somebody to an address, and by NameAddress.

const (
	// namedAddresses is the laptop's record of what NameAddress was told.
	namedAddresses = "home-addresses"
	// mostAddresses bounds that, and the other addresses in the record of the home.
	mostAddresses = 8
)

// A namedAddress holds until the home is named again.
type namedAddress struct {
	Address string `json:"address"`
	Naming  int    `json:"naming"`
}

func newest[T any](list []T) []T { return list[max(0, len(list)-mostAddresses):] }

// NameAddress notes that this remote's address leads to the survey's home itself. It makes no request. The next swap
// there tells the other laptops.
func (client *Client) NameAddress() error {
	return client.Repo.ChangeMetadata(func(notes *repo.Metadata) error {
		home, err := format.DecodeHome(notes.Home)
		switch {
		case err != nil:
			return err
		case !home.IsNamed():
			return fmt.Errorf("this laptop has heard of no home yet: sync with %s first", client.Name)
		case client.Identity != format.ID{} && !client.Identity.IsAlike(home.Host) && notes.Remotes[client.Name].Role != repo.Home:
			return fmt.Errorf("%s is another host than the survey's home, which is at %s", client.Name, home.Address)
		}
		if stored := notes.Remotes[client.Name]; stored.Role == repo.Carrier && client.Identity.IsAlike(home.Host) {
			stored.Role, stored.Naming = repo.Home, 0 // the next visit bears that out, or takes it back
			notes.Remotes[client.Name] = stored
			notes.SearchAgain()
		}
		var named []namedAddress
		if _, err := notes.Recall(namedAddresses, &named); err != nil {
			return err
		}
		own := namedAddress{Address: client.Options.Address, Naming: home.Naming()}
		named = slices.DeleteFunc(named, func(a namedAddress) bool { return a == own })
		return notes.Remember(namedAddresses, newest(append(named, own)))
	})
}

// isAt reports whether an address is this remote's, however it is spelled.
func (client *Client) isAt(address string) bool {
	return address == client.Options.Address || client.Options.IsAt != nil && client.Options.IsAt(address)
}

// wasUsedBeforeNaming reports whether the laptop came to a remote before the survey's first home was named, and may have met that there.
func (client *Client) wasUsedBeforeNaming(stored repo.Remote, home format.Home) bool {
	isEarly := stored.Role == "" && !stored.Seen.IsZero() && !stored.AfterNaming
	return isEarly && home.Naming() == 1 && bucketIn(home.Address) == bucketIn(client.Options.Address)
}

// isNamedHere reports whether this laptop has been told that the remote's address is a home's.
func (client *Client) isNamedHere(notes *repo.Metadata, home format.Home) (bool, error) {
	if client.Options.Invited.IsAlike(home.Host) {
		return true, nil
	}
	return client.isNamedByUser(notes, home)
}

func (client *Client) isNamedByUser(notes *repo.Metadata, home format.Home) (bool, error) {
	var named []namedAddress
	_, err := notes.Recall(namedAddresses, &named)
	return slices.ContainsFunc(named, func(a namedAddress) bool { return a.Naming == home.Naming() && client.isAt(a.Address) }), err
}

// withOwnAddress adds this remote's address to the record of the home, if the laptop's user has named it and there is room.
func (client *Client) withOwnAddress(notes *repo.Metadata, home format.Home) (format.Home, error) {
	if len(home.Also) >= mostAddresses || slices.ContainsFunc(home.Addresses(), client.isAt) {
		return home, nil
	}
	named, err := client.isNamedByUser(notes, home)
	if named {
		home.Also = append(slices.Clone(home.Also), client.Options.Address)
	}
	return home, err
}
