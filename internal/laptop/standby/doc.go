// Package standby keeps a survey on a second host, so that it outlives its home. docs/inside/standby.md has the protocol.
//
// The standby holds two things. Its log is that of a closed carrier, whose refs are a copy of the home's (copy.go). Beside
// the log lie deposits, each of which is one sync's commits, stored with no swap and no lander (deposit.go). Five rules hold:
//
//  1. Its refs have only what a home has judged, and its main only moves forward.
//  2. A deposit is stored only once the standby has all that it builds on, in its refs or in other deposits.
//  3. A deposit is deleted only once the refs of the host that it lies on have its work. So what the standby has had, it keeps.
//  4. Anybody may take any deposit home, where it is judged as its author's sync. A commit counts once, however often it arrives.
//  5. A laptop believes a declaration or a move only under a curator's signature (declaration.go).
//
// A [Sync] goes with each sync with the home. It stores the deposit (beside.go), and afterwards takes stranded ones home and
// brings the copy up to date (tend.go). If the home fails, an [Outage] takes its place. [Promote] makes the standby the
// home, and each laptop follows (move.go).
package standby
