package extsort

import (
	"bytes"
	"encoding/binary"
	"math"
)

// A Stream is keys in rising order. Each lasts until the next is asked for.
type Stream interface {
	// Next returns false at the end, or with an error.
	Next() (key []byte, ok bool, err error)
}

// A Tournament reads some streams as one. Equal keys come in the order of their streams.
type Tournament struct {
	players []player
	// losers has who lost at each node of a binary tree over the players, whose root is at 1. The winner is at 0.
	losers  []standing
	started bool
}

type player struct {
	Stream
	key   []byte
	ended bool
}

// A standing names a player. Most matches are decided by the first bytes of the keys alone, which spares a miss of the cache.
type standing struct {
	head   uint64
	player int
}

// NewTournament returns one that has read nothing yet.
func NewTournament[S Stream](streams []S) *Tournament {
	t := &Tournament{players: make([]player, len(streams)), losers: make([]standing, len(streams))}
	for i, s := range streams {
		t.players[i].Stream = s
	}
	return t
}

// Next returns the next key and the number of its stream, which stays on that entry until the next call.
// The number is negative at the end, or with an error.
func (t *Tournament) Next() (stream int, key []byte, err error) {
	if len(t.players) == 0 {
		return -1, nil, nil
	}
	var winner standing
	if t.started {
		winner, err = t.advance(t.losers[0].player)
		winner = t.replay(winner)
	} else {
		t.started = true
		winner, err = t.playBelow(1)
	}
	t.losers[0] = winner
	if p := &t.players[winner.player]; err == nil && !p.ended {
		return winner.player, p.key, nil
	}
	return -1, nil, err
}

func (t *Tournament) advance(n int) (standing, error) {
	p := &t.players[n]
	key, ok, err := p.Next()
	p.key = key
	p.ended = !ok
	switch {
	case !ok:
		return standing{math.MaxUint64, n}, err
	case len(key) >= 8:
		return standing{binary.BigEndian.Uint64(key), n}, nil
	}
	var padded [8]byte
	copy(padded[:], key)
	return standing{binary.BigEndian.Uint64(padded[:]), n}, nil
}

// playBelow reads the first keys of the players under a node, and returns their winner.
func (t *Tournament) playBelow(node int) (standing, error) {
	if node >= len(t.players) {
		return t.advance(node - len(t.players))
	}
	winner, err := t.playBelow(2 * node)
	if err != nil {
		return winner, err
	}
	loser, err := t.playBelow(2*node + 1)
	if t.beats(loser, winner) {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner, err
}

// replay takes the last winner's new key up the tree, and returns the new winner.
func (t *Tournament) replay(winner standing) standing {
	for node := (winner.player + len(t.players)) / 2; node > 0; node /= 2 {
		if other := &t.losers[node]; t.beats(*other, winner) {
			winner, *other = *other, winner
		}
	}
	return winner
}

func (t *Tournament) beats(a, b standing) bool {
	return a.head < b.head || a.head == b.head && t.breakTie(a.player, b.player)
}

func (t *Tournament) breakTie(a, b int) bool {
	first, second := &t.players[a], &t.players[b]
	if first.ended || second.ended {
		return second.ended
	}
	order := bytes.Compare(first.key, second.key)
	return order < 0 || order == 0 && a < b
}
