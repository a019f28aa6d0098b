package tabletrail

// Seed makes random, randomblob and uuid follow from a seed, also in defaults. So a script that was tried in one session
// gives the same values in another. Call it before Run, with a seed under which nothing has been saved, or keys will repeat.
func (s *Session) Seed(seed string) { s.session.Seed(seed) }
