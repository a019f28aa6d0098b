/** Says why a key or a paste did nothing. It may be thrown from any handler, and is shown as a message. */
export class Refusal extends Error {}
