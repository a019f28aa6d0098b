package readers

import (
	"errors"
	"fmt"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

var errLacksBox = errors.New("this laptop lacks the value of the sealed cell: have whoever exported it commit and sync, and then sync")

// keepBox returns a sealed cell as a table is to have it, once the store has its box for good.
func (k *Keyring) keepBox(cell value.Sealed) (_ value.Value, err error) {
	var box []byte
	if hash, isNamed := cell.BoxHash(); isNamed {
		if !k.repo.Store.Has(hash) {
			return value.Value{}, errLacksBox
		}
		box, err = k.repo.Store.Get(hash) // it may be only in files that a cleanup has dropped
	} else if ciphertext, isLoose := cell.Ciphertext(); isLoose {
		box = chunk.NewBox(ciphertext)
	}
	if box == nil {
		return cell.Value(), err
	}
	hash, err := k.repo.Store.Put(box)
	return cell.Naming(hash).Value(), err
}

// ciphertextOf returns that of any sealed cell.
func (k *Keyring) ciphertextOf(cell value.Sealed) ([]byte, error) {
	hash, isNamed := cell.BoxHash()
	if !isNamed {
		ciphertext, _ := cell.Ciphertext()
		return ciphertext, nil
	}
	box, err := k.repo.Store.Get(hash)
	ciphertext, isFull := chunk.BoxContents(box)
	if !isFull && err == nil {
		err = fmt.Errorf("%w: the box %s is blank", chunk.ErrMissing, hash.Short())
	}
	return ciphertext, err
}

// Loosen returns a cell that Seal has just made as one that needs no box, so that it can be kept outside the database.
func (k *Keyring) Loosen(v value.Value) (value.Value, error) {
	cell, _ := value.SealedOf(v)
	ciphertext, err := k.ciphertextOf(cell)
	return cell.Loose(ciphertext).Value(), err
}
