// Runs MinIO on the loopback address. MINIO_BIN names the program.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

/** @typedef {{ id: string, secret: string }} Key */

/** This process's own loopback address. On the usual one, another program could take the port while MinIO starts. */
const host = [127, 1 + (process.pid >> 16), process.pid >> 8 & 255, process.pid & 255].join(".");

async function freePort() {
  const server = createServer().listen(0, host);
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  await once(server.close(), "close");
  return port;
}

/**
 * Starts a server with the bucket "surveys", which takes one key.
 * @param {import("node:test").TestContext} t
 * @param {Key} key
 */
export async function minio(t, key) {
  const program = process.env.MINIO_BIN ?? assert.fail("set MINIO_BIN, or run .ci/browser");
  const home = mkdtempSync(join(tmpdir(), "tabletrail-minio-"));
  mkdirSync(join(home, "data", "surveys"), { recursive: true });
  const address = `${host}:${await freePort()}`;
  const endpoint = `http://${address}`;
  /** @type {() => Promise<unknown>} */
  let stop = async () => {};

  /**
   * Starts it again with another key, so that the last one is withdrawn.
   * @param {Key} key
   */
  async function admit({ id, secret }) {
    await stop();
    const env = { HOME: home, MINIO_ROOT_USER: id, MINIO_ROOT_PASSWORD: secret, MINIO_BROWSER: "off", MINIO_UPDATE: "off", MINIO_CI_CD: "1" };
    const server = spawn(program, ["server", "--quiet", "--address", address, join(home, "data")], { env, stdio: "ignore" });
    const ended = once(server, "exit");
    stop = () => (server.kill("SIGKILL"), ended);
    while (!(await fetch(`${endpoint}/minio/health/cluster`).then((answer) => answer.ok, () => false))) {
      assert.equal(server.exitCode, null, "MinIO has ended");
      await setTimeout(50);
    }
  }
  t.after(async () => {
    await stop();
    rmSync(home, { recursive: true });
  });
  await admit(key);
  return { endpoint, admit, stop: () => stop() };
}
