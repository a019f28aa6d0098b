# G7, G18: secrets leaked from a staff list, and to an invitation's endpoint

- **Found by** the first pass of testers, each a model.
- **How it showed.** An error quoted a line with a bucket secret, and advised settings that `invite` lacks. `join` sent the user's own token to the endpoint of a keyless invitation.
- **Cause.** The readers' messages were passed on. Nothing told an endpoint that the user chose from one that a file named.
- **Fix.** A list's error is worded anew, from its line number and a fixed set of causes. A remote remembers that an invitation named its endpoint. With no key of its own it is refused while the environment has a Google, Azure or AWS session token, unless the environment names the endpoint too.
- **Tests.** `staff-list-error-quotes-secret`, `staff-list-error-advises-missing-setting`, `join-sends-own-token-to-invitations-endpoint`.
- **Cost.** Whoever joins such a host with her own token must name the endpoint once. A list's addresses need an `@`.
- **Left.** A copy that joined with 0.3.0 has no such mark.

## A second look

The tester of the fixes, a model, found more. An AWS session token was looked for only in the variables, and Azure's `EndpointSuffix` passed for a chosen endpoint. Now all AWS credentials count but a written-out key with no token, and only an endpoint that wins over the invitation's is chosen. The cost is that somebody whose credentials come from a role or a program must name the endpoint herself. The tests are `join-sends-profiles-token-to-invitations-endpoint` and `TestWouldShowToken`.
