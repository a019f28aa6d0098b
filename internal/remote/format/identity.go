package format

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// surveyBytes is how much of an identity names the survey. The rest changes with each recovery. So two identities tell
// by themselves that they are of one survey, even if every manifest that listed both is gone.
const surveyBytes = 6

// Renewed returns the identity that follows this one after a recovery. It takes its new part from a random ID.
func (i ID) Renewed(random ID) ID {
	copy(random[:surveyBytes], i[:])
	return random
}

// Part returns the id under which a tip that goes before a request's own is decided, given its place among those.
func (i ID) Part(place int) ID {
	sum := Checksum(binary.AppendUvarint(i[:], uint64(place)))
	return ID(sum[:len(i)])
}

// IsAlike reports whether two identities are one host's, perhaps from before and after a recovery.
func (i ID) IsAlike(other ID) bool { return bytes.Equal(i[:surveyBytes], other[:surveyBytes]) }

// Holds reports whether the manifest is of the host that has or had an identity, or of a copy of its files.
func (m *Manifest) Holds(identity ID) bool {
	return identity.IsAlike(m.Identity) || slices.ContainsFunc(m.Former, identity.IsAlike)
}

// stem returns an identity without the part that recoveries change. Among a manifest's former ones, it marks those
// alike as borrowed.
func (i ID) stem() ID { return i.Renewed(ID{}) }

// Borrow gives the manifest the identity of a home whose place its host is about to take.
func (m *Manifest) Borrow(home ID) { m.Former = append(slices.Clone(m.Former), home, home.stem()) }

// HasBorrowed reports whether the manifest holds an identity only because a move from that host was begun.
func (m *Manifest) HasBorrowed(identity ID) bool {
	return !identity.IsAlike(m.Identity) && slices.Contains(m.Former, identity.stem())
}

// NamesItself reports whether the manifest is of the home that it names, or of a copy of that.
func (m *Manifest) NamesItself() bool { return m.Home.IsNamed() && m.Holds(m.Home.Host) }

// Succeeds reports whether the home has moved to this host from the one with an identity, in any number of steps.
func (m *Manifest) Succeeds(identity ID) bool {
	return m.NamesItself() && !identity.IsAlike(m.Identity) && slices.ContainsFunc(m.Home.Earlier, identity.IsAlike)
}

// KnowsAsHome reports whether the manifest's survey has or had its home on the host with an identity.
func (m *Manifest) KnowsAsHome(identity ID) bool {
	return identity.IsAlike(m.Home.Host) || slices.ContainsFunc(m.Home.Earlier, identity.IsAlike)
}

// IsFromBefore reports whether the manifest is of an earlier home than a record names, and has not heard of the move.
func (m *Manifest) IsFromBefore(home Home) bool {
	return (m.NamesItself() || !m.Home.IsNamed()) && home.Replaces(m.Home) && slices.ContainsFunc(home.Earlier, m.Identity.IsAlike)
}

// Follows reports whether the host has been recovered since it had an identity and an epoch, or has taken the place of
// the home that had them. A recovery raises the floor over every epoch that it finds, which tells it from a backup of an
// earlier identity.
func (m *Manifest) Follows(identity ID, epoch uint64) bool {
	return slices.Contains(m.Former, identity) || m.Succeeds(identity) || m.Identity != identity && m.Holds(identity) && m.Floor > epoch
}
