package format

import (
	"bytes"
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

// Holds reports whether the manifest is of the survey that has or had an identity.
func (m *Manifest) Holds(identity ID) bool {
	isAlike := func(other ID) bool { return bytes.Equal(other[:surveyBytes], identity[:surveyBytes]) }
	return isAlike(m.Identity) || slices.ContainsFunc(m.Former, isAlike)
}

// Follows reports whether the host has been recovered since it had an identity and an epoch. A recovery raises the
// floor over every epoch that it finds, which tells it from a backup of an earlier identity.
func (m *Manifest) Follows(identity ID, epoch uint64) bool {
	return slices.Contains(m.Former, identity) || m.Identity != identity && m.Holds(identity) && m.Floor > epoch
}
