# O39: `log` marked the merges from before names were proved

The tester of the operator's tools, a model, found it. A lander's merge that no key proved was marked, though it said nothing of its own. The fix is that of [G27](G27-new-members-merge-marked.md), and `merges-from-before-names-were-proved-are-marked` shows it.
