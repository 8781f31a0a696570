import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

export const TOKEN = "test-token";
export const ORIGIN = "https://app.example.org";

/** The compiled form of this file is in dist/test. */
const COMMAND = fileURLToPath(new URL("../../../../bin/dundb", import.meta.url));

/** A `dundb node` of this checkout, on loopback and in a temporary directory. */
export class NodeProcess {
  private readonly directory = mkdtempSync(join(tmpdir(), "dundb-js-"));
  private process?: ChildProcess;

  /** Returns the node's URL. Each start has another port. */
  async start(): Promise<string> {
    const options = ["--http", "127.0.0.1:0", "--listen", "127.0.0.1:0", "--cors-origin", ORIGIN];
    const child = spawn(COMMAND, ["node", "-d", this.directory, ...options], {
      env: { ...process.env, DUNDB_API_TOKEN: TOKEN },
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.process = child;
    for await (const line of createInterface(child.stdout)) {
      const address = /http=(\S+)/.exec(line)?.[1];
      if (address) {
        return `http://${address}`;
      }
    }
    assert.fail("The node has exited before it was ready");
  }

  async kill(): Promise<void> {
    if (this.process?.kill("SIGKILL")) {
      await once(this.process, "exit");
    }
  }

  async close(): Promise<void> {
    await this.kill();
    rmSync(this.directory, { recursive: true });
  }
}
