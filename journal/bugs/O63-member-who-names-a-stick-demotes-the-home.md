# O63: a member who names a stick converts the real host, and makes it a carrier (open)

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** In a survey of 0.2.0, a member whose `origin` was the stick named that the home, and synced with the real host. Its rules then applied no more.
- **Cause.** Anybody may make a first naming, and a host that is taken for a carrier is converted with no curator.
- **Tests.** `member-who-names-stick-converts-and-demotes-home`, which is expected to fail.

We weighed refusing a member's conversion of any unnamed host until the home is converted. But the laptop can't tell this from a crew that rightly names the home and goes on with its stick in camp, which would be refused too. No fix was built.
