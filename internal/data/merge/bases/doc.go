// Package bases works out the version that a merge compares its two sides with.
//
// That is their nearest common ancestor. Several are merged into a virtual base (join.go), in which whatever clashes is
// unknown: it equals nothing, so both sides count as having changed it. A [Marker] lets the merge make more unknown, where
// it has reason to want a clash.
package bases
