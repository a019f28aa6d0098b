package remote

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// A copy of the home can be the same in every bit, so only people can say which addresses are the home's own. They do so
// by naming the home, by inviting somebody to an address, and by NameAddress. Each such word holds for one naming of
// the home, and so does a laptop's own use of an address.

const (
	// namedAddresses is the laptop's record of what NameAddress was told, and of where its remotes were the home.
	namedAddresses = "home-addresses"
	// mostAddresses bounds the other addresses in the record of the home.
	mostAddresses = 8
)

// A namedAddress holds until the home is named again.
type namedAddress struct {
	Address string `json:"address"`
	Naming  int    `json:"naming"`
	// OnlyUsed says that the laptop found the home there. An earlier release may have guessed that, so no other laptop is told.
	OnlyUsed bool `json:"only_used,omitempty"`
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
		return keepAddress(notes, namedAddress{Address: client.Options.Address, Naming: home.Naming()})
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

// wordsFor returns all that has spoken for this remote's address on this laptop, under any naming up to a home's.
func (client *Client) wordsFor(notes *repo.Metadata, home format.Home) (words []namedAddress, err error) {
	_, err = notes.Recall(namedAddresses, &words)
	words = slices.DeleteFunc(words, func(a namedAddress) bool { return !client.isAt(a.Address) })
	stored := notes.Remotes[client.Name]
	if namings := home.NamingsOf(client.Options.Invited); int(stored.InvitedAfter) < len(namings) {
		words = append(words, namedAddress{Naming: namings[stored.InvitedAfter]})
	}
	if stored.IsSurelyHome() && stored.Environment == client.Options.Environment {
		words = append(words, namedAddress{Naming: stored.Naming, OnlyUsed: true})
	}
	return words, err
}

// isNamedHere reports whether anything on this laptop says that the remote's address is a home's.
func (client *Client) isNamedHere(notes *repo.Metadata, home format.Home) (bool, error) {
	words, err := client.wordsFor(notes, home)
	return slices.ContainsFunc(words, func(a namedAddress) bool { return a.Naming == home.Naming() }), err
}

// isNamedByPerson is isNamedHere by an invitation or by NameAddress.
func (client *Client) isNamedByPerson(notes *repo.Metadata, home format.Home) (bool, error) {
	words, err := client.wordsFor(notes, home)
	return slices.ContainsFunc(words, func(a namedAddress) bool { return a.Naming == home.Naming() && !a.OnlyUsed }), err
}

// wasNamedBefore reports whether the remote's address is known to have been that of an earlier home.
func (client *Client) wasNamedBefore(notes *repo.Metadata, home format.Home) (bool, error) {
	words, err := client.wordsFor(notes, home)
	return slices.ContainsFunc(words, func(a namedAddress) bool { return a.Naming < home.Naming() }), err
}

// keepAddress adds to the laptop's record, in which each address has its latest and strongest word.
func keepAddress(notes *repo.Metadata, word namedAddress) error {
	var named []namedAddress
	if _, err := notes.Recall(namedAddresses, &named); err != nil {
		return err
	}
	if slices.Contains(named, word) || slices.Contains(named, namedAddress{Address: word.Address, Naming: word.Naming}) {
		return nil
	}
	named = slices.DeleteFunc(named, func(a namedAddress) bool { return a.Address == word.Address })
	return notes.Remember(namedAddresses, append(named, word))
}

// keepUsedAddress is for a remote's record that is about to change. It keeps the address at which that was the home.
func keepUsedAddress(notes *repo.Metadata, stored repo.Remote) error {
	if !stored.IsSurelyHome() {
		return nil
	}
	address := stored.URL
	if server := strings.TrimSpace(stored.Endpoint + " " + stored.Environment); server != "" {
		address += ServerMark + server
	}
	return keepAddress(notes, namedAddress{Address: address, Naming: stored.Naming, OnlyUsed: true})
}

// withOwnAddress adds this remote's address to the record of the home, if a person has named it and there is room.
func (client *Client) withOwnAddress(notes *repo.Metadata, home format.Home) (format.Home, error) {
	if len(home.Also) >= mostAddresses || slices.ContainsFunc(home.Addresses(), client.isAt) {
		return home, nil
	}
	named, err := client.isNamedByPerson(notes, home)
	if named {
		home.Also = append(slices.Clone(home.Also), client.Options.Address)
	}
	return home, err
}
