// Package bases works out the version that a merge compares its two sides with.
package bases
