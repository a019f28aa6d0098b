# A320: value of a dropped column looks landed

See [A315](A315-turned-down-work-looks-landed.md), which has the same root.
