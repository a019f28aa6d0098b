// Package tree is an ordered map from bytes to bytes, stored as a tree of chunks.
//
// The tree is history independent: where a node ends depends only on the entries of its level, so equal
// contents have equal roots however they were reached, and on any machine. Two trees that differ a little
// share nearly all their chunks, which lets [Diff], [NewChunks] and [Tree.Apply] work in time proportional
// to the change.
//
// A [Tree] is an immutable value. Write to one in sorted batches with [Tree.Apply] or [Tree.Patch], or in
// any order through an [Editor]. Package extsort puts input that is larger than memory in order. A [Layered] gives up
// history independence for cheap scattered writes.
//
// The node layout (node.go) and the boundary rule (boundary.go) decide every hash, and laptops rebuild each
// other's trees from edits, so both are part of the stored format. See docs/inside/format.md.
package tree
