// Package forms knows how form servers name their submissions, their repeats and their photos. It reads no history, and
// asks no question: package files does that for a source.
package forms
