package repo

import (
	"slices"
	"strings"

	"tabletrail/internal/data/conflict"
)

// mostSigners bounds the authors that a laptop remembers.
const mostSigners = 16

// Self is one person, under each address that their laptop knows them by.
type Self []string

// Is reports whether an author is that person.
func (s Self) Is(author string) bool {
	return slices.ContainsFunc(s, func(own string) bool { return conflict.SamePerson(own, author) })
}

// Self returns an author, and the other addresses with which this laptop has committed under that name. So work stays
// one's own through a change of address, while two people who share a laptop stay two.
func (n *Metadata) Self(author string) Self {
	self := Self{author}
	for _, earlier := range n.Signers {
		if strings.EqualFold(nameOf(earlier), nameOf(author)) && !self.Is(earlier) {
			self = append(self, earlier)
		}
	}
	return self
}

// People returns the Self of an author, and then that of each other person who has committed on this laptop.
func (n *Metadata) People(author string) []Self {
	people := []Self{n.Self(author)}
	for _, signer := range n.Signers {
		if !slices.ContainsFunc(people, func(person Self) bool { return person.Is(signer) }) {
			people = append(people, n.Self(signer))
		}
	}
	return people
}

func nameOf(author string) string {
	name, _, _ := strings.Cut(author, "<")
	return strings.TrimSpace(name)
}

func (n *Metadata) noteSigner(author string) {
	others := slices.DeleteFunc(n.Signers, func(earlier string) bool { return earlier == author })
	n.Signers = append([]string{author}, others[:min(len(others), mostSigners-1)]...)
}
