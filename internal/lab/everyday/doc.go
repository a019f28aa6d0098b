// Package everyday is one test, of the work that a merge must never ask about.
package everyday
