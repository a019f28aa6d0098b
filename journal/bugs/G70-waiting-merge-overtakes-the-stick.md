# G70: a curator's merge that waited on the stick overtook the stick's `main`

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Dev's count landed on the stick, and Carla's clashed and waited there. At home hers landed and his was held, since her branch also had a `merge stick/main`.
- **Cause.** Such a merge went before all the cargo. It was never released.
- **Fix.** It goes just before the first sync that would bring the accepted work. If it clashes with a sync that it would overtake, all keep their turns.
- **Tests.** `curators-waiting-merge-overtakes-the-sticks-main`.
- **Cost.** In that last case the accepted work reaches the home first by itself, and may wait. Each overtaken sync costs a trial merge.
