// A reporter for node --test that tells only of the tests which failed and were not expected to.
// Each takes at most seven short lines, which is what .ci/run repeats at its end.
import { basename } from "node:path";
import { stripVTControlCharacters } from "node:util";

/** @param {AsyncIterable<import("node:test/reporters").TestEvent>} events */
export default async function* failures(events) {
  for await (const { type, data } of events) {
    if (type !== "test:fail" || data.todo) continue;
    const { cause = data.details.error } = data.details.error;
    const places = cause.stack?.match(/[\w-]+\.test\.js:\d+/g) ?? [basename(data.file ?? "")];
    const message = stripVTControlCharacters(cause.message ?? String(cause)).replace(/\s+/g, " ");
    yield `--- FAIL: in ${process.env.TEST_BROWSER}, at ${places.join(" from ")}: ${data.name}\n`;
    yield* (message.match(/.{1,250}/g) ?? []).slice(0, 6).map((line) => `    ${line}\n`);
  }
}
