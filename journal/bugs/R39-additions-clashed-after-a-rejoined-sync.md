# R39: two additions clashed after a rejoined sync

[The account of R38](R38-colleagues-work-was-joined-with-a-slip.md) covers it.
