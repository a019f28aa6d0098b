# H7: work that had landed was judged again when it was put back

It has the root of [G13](G13-honest-work-called-forged.md), which tells of it.
