# G14: honest work waited as forged after a stick or a restore

It has the root of [G13](G13-honest-work-called-forged.md), which tells of it.
