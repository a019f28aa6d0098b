package policy

// standsBy reports whether the sync stays, caught up, to take the lead from a laptop that can't merge, asks to leave or
// falls silent. It never takes it from one that merges, so a slow office machine makes nothing worse.
func (s *State) standsBy() bool {
	return s.config.Lands && s.anotherIsNamed() && !s.onPoorLink() && !s.config.Hurried && s.now.Sub(s.beganAt) < longestShift
}

// relieves reports whether the sync stands by, and the lander asks for a successor.
func (s *State) relieves() bool { return s.standsBy() && s.host.Leaving }

func (s *State) mayFinish() bool { return s.enough && !s.standsBy() && !s.owesLargeMerge() }

// keepUp follows another laptop's merges. A sync that stands by also builds them, to be ready at once.
func (s *State) keepUp() {
	if s.standsBy() {
		s.prepareToMerge()
	} else {
		s.keepCatchingUp()
	}
}
