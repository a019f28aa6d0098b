// Delays each of the page's calls by up to SLOW_CALLS milliseconds, if that is set. A test that goes on before the page
// is ready then fails at once, and not one day by chance. `.ci/browser --slow` sets it.

/** @param {import("playwright-core").Page} page that has opened nothing yet */
export async function slowCalls(page, most = Number(process.env.SLOW_CALLS ?? 0)) {
  if (!most) return;
  await page.addInitScript((most) => {
    const { fetch } = window;
    let calls = 0;
    window.fetch = async (...request) => {
      // The delays differ, so that calls overtake each other.
      await new Promise((resolve) => setTimeout(resolve, most * (1 - ((calls++ * 0.37) % 1))));
      return fetch(...request);
    };
  }, most);
}
