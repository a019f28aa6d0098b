package promises

import "time"

// planUpgrade gives a laptop the earlier release, until some moment of the storm. No curator upgrades in its first third.
func (l *laptop) planUpgrade() {
	if l.From == "" {
		return
	}
	var earliest time.Duration
	if l.role == curator {
		earliest = l.For / 3
	}
	l.machine.Program = l.From
	l.upgradesAfter = between(l.rng, earliest, l.For)
}

func (l *laptop) isOld() bool { return l.machine.Program != l.Program }

// upgradeIfDue replaces the laptop's program, whatever work that has left unsent or in doubt.
func (l *laptop) upgradeIfDue() {
	if l.isOld() && l.now() > l.stormBegan+l.upgradesAfter {
		l.fault("laptop upgraded")
		l.machine.Tracef("=== upgraded")
		l.machine.Program = l.Program
	}
}
