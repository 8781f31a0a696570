import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import {
  createClient,
  type DunDbClient,
  type QueryUpdate,
  type Value,
  watchQuery,
} from "../src/index.js";
import { NodeProcess, ORIGIN, TOKEN } from "./node-process.js";

const NOTES = { sql: "SELECT body FROM notes ORDER BY body" };

describe("a client of a real node", { timeout: 600_000 }, () => {
  const node = new NodeProcess();
  let baseUrl: string;
  let client: DunDbClient;

  before(async () => {
    baseUrl = await node.start();
    client = createClient({ baseUrl, token: `${TOKEN}\n` });
  });
  after(() => node.close());

  async function createGroup(): Promise<string> {
    const { data, error } = await client.POST("/v1/groups", {
      body: { name: "Family", schema: ["CREATE TABLE notes (id INTEGER PRIMARY KEY, body)"] },
    });
    assert.ifError(error);
    return data.group_id;
  }

  async function insertNote(groupId: string, body: Value, target = client): Promise<void> {
    const { error } = await target.POST("/v1/groups/{group_id}/execute", {
      params: { path: { group_id: groupId } },
      body: { statements: [{ sql: "INSERT INTO notes (body) VALUES (?)", params: [body] }] },
    });
    assert.ifError(error);
  }

  async function queryRows(groupId: string, sql: string, ...params: Value[]): Promise<Value[][]> {
    const { data, error } = await client.POST("/v1/groups/{group_id}/query", {
      params: { path: { group_id: groupId } },
      body: { sql, params },
    });
    assert.ifError(error);
    return data.rows;
  }

  async function readUpdate(updates: AsyncGenerator<QueryUpdate, void>): Promise<QueryUpdate> {
    const { value } = await updates.next();
    assert.ok(value);
    return value;
  }

  test("every kind of value returns unchanged, with its SQL type", async () => {
    const groupId = await createGroup();
    const cases: [Value, string][] = [
      [null, "null"],
      [Number.MAX_SAFE_INTEGER, "integer"],
      [2n ** 53n + 1n, "integer"],
      [-(2n ** 63n), "integer"],
      [0.1, "real"],
      [2 ** 60, "real"],
      [-Infinity, "real"],
      ['"😀\n9007199254740993', "text"],
      [{ base64: "AP8=" }, "blob"],
    ];
    for (const [value, type] of cases) {
      assert.deepEqual(await queryRows(groupId, "SELECT ?1, typeof(?1)", value), [[value, type]]);
    }
    await assert.rejects(queryRows(groupId, "SELECT ?", Number.NaN), /NaN/);
    // @ts-expect-error A BLOB is {base64}.
    await assert.rejects(queryRows(groupId, "SELECT ?", new Uint8Array(1)), /base64/);
  });

  test("an assigned key finds its row", async () => {
    const groupId = await createGroup();
    await insertNote(groupId, "Feed the cat");

    const key = (await queryRows(groupId, "SELECT id FROM notes"))[0]?.[0] ?? null;

    assert.deepEqual(await queryRows(groupId, "SELECT body FROM notes WHERE id = ?", key), [
      ["Feed the cat"],
    ]);
  });

  test("routes, bodies and errors have types", async () => {
    // @ts-expect-error The route does not exist.
    const unknownRoute = await client.GET("/v1/unknown");
    // @ts-expect-error The token is a string.
    const invalid = await client.PUT("/v1/push-token", { body: { token: 1 } });
    const valid = await client.PUT("/v1/push-token", { body: { token: "opaque" } });

    assert.equal(unknownRoute.response.status, 404);
    assert.equal(invalid.error?.code, "INVALID_REQUEST");
    assert.equal(valid.response.status, 204);
  });

  test("a database file is exported and imported as bytes", async () => {
    const groupId = await createGroup();
    await insertNote(groupId, "a");

    const file = await client.GET("/v1/groups/{group_id}/export", {
      params: { path: { group_id: groupId } },
      parseAs: "blob",
    });
    const { data, error } = await client.POST("/v1/imports", {
      params: { query: { name: "Copy" } },
      body: file.data,
    });

    assert.ifError(error);
    assert.deepEqual(await queryRows(data.group_id, NOTES.sql), [["a"]]);
  });

  test("a live query follows the writes of another node", async (context) => {
    const groupId = await createGroup();
    const path = { group_id: groupId };
    const otherNode = new NodeProcess();
    context.after(() => otherNode.close());
    const other = createClient({ baseUrl: await otherNode.start(), token: TOKEN });
    const { data } = await client.POST("/v1/groups/{group_id}/invitations", {
      params: { path },
      body: {},
    });
    assert.ok(data);
    await other.POST("/v1/joins", { body: { invitation: data.invitation } });
    await other.GET("/v1/groups/{group_id}/status", {
      params: { path, query: { wait: "writable", timeout_ms: 60_000 } },
    });
    const updates = watchQuery(client, groupId, NOTES);
    assert.deepEqual((await readUpdate(updates)).data?.rows, []);

    await insertNote(groupId, 2n ** 62n + 1n, other);
    assert.deepEqual((await readUpdate(updates)).data?.rows, [[2n ** 62n + 1n]]);
    const longText = "😀\n\n".repeat(100_000);
    await insertNote(groupId, longText, other);
    assert.deepEqual((await readUpdate(updates)).data?.rows[1], [longText]);

    await updates.return();
  });

  test("a live query continues after a failed run", async () => {
    const groupId = await createGroup();
    const updates = watchQuery(client, groupId, {
      sql: "SELECT json(max(body)) FROM notes",
    });
    await readUpdate(updates);
    await insertNote(groupId, "not JSON");
    assert.equal((await readUpdate(updates)).error?.code, "INVALID_SQL");

    await insertNote(groupId, "true");

    assert.deepEqual((await readUpdate(updates)).data?.rows, [["true"]]);
    await updates.return();
  });

  test("an abort and the end of a loop close the connection", async () => {
    const groupId = await createGroup();
    const requests: Request[] = [];
    const observed = createClient({
      baseUrl,
      token: TOKEN,
      fetch: (request) => {
        requests.push(request);
        return fetch(request);
      },
    });
    for await (const _update of watchQuery(observed, groupId, NOTES)) {
      break;
    }
    const controller = new AbortController();
    const updates = watchQuery(observed, groupId, NOTES, controller.signal);
    await readUpdate(updates);
    const next = updates.next();

    controller.abort();

    assert.equal((await next).done, true);
    assert.deepEqual(
      requests.map((request) => request.signal.aborted),
      [true, true],
    );
  });

  test("a live query throws what a retry cannot change", async () => {
    const groupId = await createGroup();
    const stranger = createClient({ baseUrl, token: "wrong" });
    const invalid = { sql: "SELECT ?", params: [Number.NaN] };
    await assert.rejects(watchQuery(stranger, groupId, NOTES).next(), /UNAUTHENTICATED/);
    await assert.rejects(watchQuery(client, groupId, invalid).next(), /NaN/);

    const updates = watchQuery(client, groupId, NOTES);
    await readUpdate(updates);
    await client.DELETE("/v1/groups/{group_id}", {
      params: { path: { group_id: groupId }, query: { discard_unreplicated: true } },
    });

    await assert.rejects(async () => {
      for await (const { error } of updates) {
        assert.ok(error);
      }
    }, /NOT_FOUND/);
  });

  test("the node allows the origin of --cors-origin", async () => {
    const response = await fetch(`${baseUrl}/v1/groups`, {
      method: "OPTIONS",
      headers: { Origin: ORIGIN, "Access-Control-Request-Method": "POST" },
    });

    assert.equal(response.headers.get("Access-Control-Allow-Origin"), ORIGIN);
  });

  test("a live query reconnects after a restart of the node", async () => {
    const groupId = await createGroup();
    const firstUrl = baseUrl;
    // The restarted node has another port, and no request may go to the port that it has left.
    let running = true;
    const redirected = createClient({
      baseUrl,
      token: TOKEN,
      fetch: async (request) => {
        assert.ok(running);
        const { method, headers, signal } = request;
        const body = await request.text();
        return fetch(request.url.replace(firstUrl, baseUrl), { method, headers, signal, body });
      },
    });
    const updates = watchQuery(redirected, groupId, NOTES);
    await readUpdate(updates);

    running = false;
    await node.kill();
    assert.equal((await readUpdate(updates)).error?.code, "DISCONNECTED");
    assert.equal((await readUpdate(updates)).error?.code, "DISCONNECTED");
    baseUrl = await node.start();
    client = createClient({ baseUrl, token: TOKEN });
    running = true;
    await insertNote(groupId, "a");

    assert.deepEqual((await readUpdate(updates)).data?.rows, [["a"]]);
    await updates.return();
  });
});
