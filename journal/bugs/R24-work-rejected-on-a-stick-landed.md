# R24: work that was rejected on a stick landed at home

The first pass of testers, all models, found it. Tom rejected Ben's sync on the crew's stick. His next sync with home sent each of the stick's tips, oldest first. So Ben's clean rows landed, and the rejection then waited, since it would have taken them back.

A tip that another has turned down on the same carrier is no longer sent by itself. It goes home inside the rejection, and stays readable.

`testdata/faults/reviews/work-rejected-on-a-stick-lands-at-home.sh` shows it. The cost was not measured.
