package repo

// SetRoom makes a replay drop its snapshots sooner.
func (s *Scratch) SetRoom(bytes int64) { s.room = bytes }
