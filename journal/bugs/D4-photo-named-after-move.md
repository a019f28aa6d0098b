# D4: a photo that was named just after a move stayed behind

- **Found by** the tester who followed others' leads, a model.
- **How it showed.** Only the old host had the photo, though its owner was told that it was safe.
- **Cause.** Only shipments that were marked when begun were carried.
- **Fix.** A laptop that has a remote for the home carries any shipment of a former home that the new one lacks.
- **Tests.** `photo-named-by-lander-after-move-stays-behind`.
- **Cost.** A laptop with an old list of the home's files may download some needlessly. Not measured.
