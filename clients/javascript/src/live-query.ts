import { EventSourceParserStream } from "eventsource-parser/stream";
import type { DunDbClient } from "./client.js";
import { parseJson, stringifyJson } from "./json.js";
import type { components } from "./schema.js";

type Schemas = components["schemas"];

/** The present result of a live query, or why there is none. More updates follow either. */
export type QueryUpdate =
  { data: Schemas["Result"]; error?: never } | { data?: never; error: Schemas["Error"] };

/** The node has refused a live query, and would refuse it again. */
export class DunDbError extends Error {
  override readonly name = "DunDbError";

  constructor(readonly body: Schemas["Error"]) {
    super(`${body.code}: ${body.message}`);
  }
}

const RECONNECT_DELAY_MILLIS = 1_000;

/** The node sends a comment after 15 s of silence. */
const SILENCE_TIMEOUT_MILLIS = 40_000;

/**
 * Yields the result of `statement` now and at each change. After a lost connection it yields the
 * error `DISCONNECTED`, and reconnects. Leaving the loop or aborting `signal` ends it.
 *
 * @throws DunDbError if the node refuses the request, as for a wrong token or an unknown group
 */
export async function* watchQuery(
  client: DunDbClient,
  groupId: string,
  statement: Schemas["Statement"],
  signal?: AbortSignal,
): AsyncGenerator<QueryUpdate, void> {
  // An invalid parameter must throw, and not count as a lost connection.
  stringifyJson(statement);
  while (!signal?.aborted) {
    const connection = new AbortController();
    const disconnect = () => connection.abort();
    signal?.addEventListener("abort", disconnect);
    let error: Schemas["Error"];
    try {
      error = yield* readUpdates(client, groupId, statement, connection);
    } catch (cause) {
      error = createDisconnection(String(cause));
    } finally {
      signal?.removeEventListener("abort", disconnect);
      disconnect();
    }
    if (signal?.aborted) {
      return;
    }
    if (!error.retryable) {
      throw new DunDbError(error);
    }
    yield { error };
    await waitForReconnect(signal);
  }
}

/** Yields the updates of one connection, and returns why it has ended. */
async function* readUpdates(
  client: DunDbClient,
  groupId: string,
  statement: Schemas["Statement"],
  connection: AbortController,
): AsyncGenerator<QueryUpdate, Schemas["Error"]> {
  const { data, error, response } = await abortOnSilence(
    connection,
    client.POST("/v1/groups/{group_id}/live-query", {
      params: { path: { group_id: groupId } },
      body: statement,
      parseAs: "stream",
      signal: connection.signal,
    }),
  );
  if (!data) {
    // The error of a reverse proxy has no code.
    return error?.code ? error : createDisconnection(`HTTP status ${response.status}`);
  }
  const bytes = data.getReader();
  const events = new ReadableStream<BufferSource>({
    async pull(controller) {
      const { done, value } = await abortOnSilence(connection, bytes.read());
      done ? controller.close() : controller.enqueue(value);
    },
  })
    .pipeThrough(new TextDecoderStream())
    .pipeThrough(new EventSourceParserStream())
    .getReader();
  for (let next = await events.read(); !next.done; next = await events.read()) {
    if (next.value.event === "result") {
      yield { data: parseJson(next.value.data) as Schemas["Result"] };
    } else if (next.value.event === "error") {
      yield { error: parseJson(next.value.data) as Schemas["Error"] };
    }
  }
  return createDisconnection("The node has ended the stream");
}

async function abortOnSilence<T>(connection: AbortController, input: Promise<T>): Promise<T> {
  const timer = setTimeout(() => connection.abort(), SILENCE_TIMEOUT_MILLIS);
  try {
    return await input;
  } finally {
    clearTimeout(timer);
  }
}

function createDisconnection(message: string): Schemas["Error"] {
  return { code: "DISCONNECTED", message, retryable: true };
}

function waitForReconnect(signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const endWait = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", endWait);
      resolve();
    };
    const timer = setTimeout(endWait, signal?.aborted ? 0 : RECONNECT_DELAY_MILLIS);
    signal?.addEventListener("abort", endWait);
  });
}
