package policy

// Only its owner waits for a large entry. The lander merges it beside the queue, and if there is none, the first
// laptop to be up to date stays to do so.

// owesLargeMerge reports whether the queue has a large entry, and no other lander has shown itself since the sync began.
func (s *State) owesLargeMerge() bool {
	isLeftToAnother := s.anotherIsNamed() && s.host.LanderGeneration > s.firstGeneration
	return s.caughtUp.Large && !s.config.Hurried && !s.config.Errand && !isLeftToAnother
}

func (s *State) awaitsOwnLarge() bool { return s.config.Large && !s.decided }

// sparesDownload reports whether the laptop should offer to lead, since the lander would have to download its work.
func (s *State) sparesDownload() bool {
	return s.awaitsOwnLarge() && s.anotherIsNamed() && !s.onPoorLink()
}

// yieldsToOwner reports whether the lander takes an offer, since that is likely to be of the entry's owner.
func (s *State) yieldsToOwner() bool { return s.work.FetchingLarge && !s.awaitsOwnLarge() }

// shunsLead reports whether the laptop never names itself. With a large entry it must, or no push would wait for it.
func (s *State) shunsLead() bool {
	staysForLarge := s.enough && s.owesLargeMerge()
	return s.onPoorLink() && !s.awaitsOwnLarge() && !staysForLarge
}
