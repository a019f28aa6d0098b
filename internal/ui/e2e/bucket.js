// A bucket, and a slow link to it on which requests can be held back.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { env, program, run } from "./rig.js";

Object.assign(env, { AWS_ACCESS_KEY_ID: "id", AWS_SECRET_ACCESS_KEY: "secret", AWS_REGION: "local", AWS_ENDPOINT_URL: "" });

const address = "s3://surveys/rivers";

/**
 * Runs a command for a laptop behind the gate, which must not keep the link's own process from running.
 * @param {string} dir
 * @param {string[]} args
 */
export const runBehindGate = (dir, ...args) => promisify(execFile)(program, ["-C", dir, ...args], { env });

/**
 * Runs a bucket server until the test ends, and returns its address.
 * @param {Awaited<ReturnType<typeof import("./rig.js").rig>>} tools
 */
export async function serveBucket({ folder, atEnd }) {
  const bucket = spawn(program, ["bucket", "serve", "--dir", folder("bucket"), "--listen", "127.0.0.1:0"], { stdio: ["ignore", "pipe", "ignore"] });
  atEnd(() => (bucket.kill(), once(bucket, "exit")));
  const [endpoint] = await once(createInterface(bucket.stdout), "line");
  return String(endpoint);
}

/**
 * Runs a bucket, and shares a database on it.
 * @param {Awaited<ReturnType<typeof import("./rig.js").rig>>} tools
 * @param {string} dir
 * @param {number} delay the milliseconds that each request on the link takes
 */
export async function gatedBucket(tools, dir, delay = 0) {
  const { root, atEnd } = tools;
  const direct = await serveBucket(tools);
  /** @type {{pattern: RegExp, answers: boolean, reach: () => void, open: Promise<unknown>}[]} */
  const gates = [];
  const proxy = createServer(async (from, to) => {
    /** @param {boolean} answers */
    const pass = (answers) => Promise.all(gates.filter((g) => g.answers === answers && g.pattern.test(`${from.method} ${from.url}`)).map((g) => (g.reach(), g.open)));
    await setTimeout(delay);
    await pass(false);
    if (from.socket.destroyed) return;
    const onward = request(direct + from.url, { method: from.method, headers: from.headers }, async (answer) => {
      await pass(true);
      answer.pipe(to.writeHead(answer.statusCode ?? 500, answer.headers));
    });
    from.pipe(onward.on("error", () => to.destroy()));
  }).listen(0, "127.0.0.1");
  await once(proxy, "listening");
  atEnd(async () => proxy.close().closeAllConnections());
  run(dir, "remote", "add", "origin", address, "--endpoint", direct);
  run(dir, "sync");

  /**
   * Holds some requests, or their answers, until the result is called. Its reached resolves when it holds the first.
   * @param {RegExp} pattern of a method and a path
   */
  function gate(pattern, answers = false) {
    let release = () => {};
    let reach = () => {};
    const reached = new Promise((resolve) => (reach = () => resolve(null)));
    gates.push({ pattern, answers, reach, open: new Promise((resolve) => (release = () => resolve(null))) });
    return Object.assign(release, { reached });
  }

  /**
   * @param {string} name
   * @param {string} endpoint
   */
  async function clone(name, endpoint) {
    await runBehindGate(root, "clone", address, name, "--endpoint", endpoint);
    run(join(root, name), "remote", "home", "origin", "--also");
    run(join(root, name), "config", "user.name", name);
    return join(root, name);
  }
  const gated = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (proxy.address()).port}`;
  return { gate, behindGate: (/** @type {string} */ name) => clone(name, gated), beside: (/** @type {string} */ name) => clone(name, direct) };
}
