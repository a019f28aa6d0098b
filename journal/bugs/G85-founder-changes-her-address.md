# G85: a founder who changed her address had her work held

- **How it showed.** The first invitation admits her laptop under the address that she has then. After `config user.email`, her work waited, and nobody could review it.
- **Fix.** While names are proved, a curator can't take an address under which her laptop is not admitted. The refusal has the key to admit. A member still can, since a curator can then let her in.
- **Weighed.** `config` could have admitted the laptop by itself, as the page does. But a setting would then make a commit, and might have to change the curators too.
- **Tests.** `founder-changes-her-address`.
