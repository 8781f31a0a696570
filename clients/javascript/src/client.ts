import createFetchClient, { type Client, type ClientOptions } from "openapi-fetch";
import { parseJson, stringifyJson } from "./json.js";
import type { paths } from "./schema.js";

/** The routes of openapi.yaml. Each call resolves to `{data}` or `{error}`, with `response`. */
export type DunDbClient = Pick<Client<paths>, "GET" | "POST" | "PUT" | "PATCH" | "DELETE">;

export interface DunDbOptions {
  /** The node's address, such as `http://127.0.0.1:7300`. */
  baseUrl: string;
  /** The value of `DUNDB_API_TOKEN`, or the content of the node's file `api-token`. */
  token: string;
  fetch?: ClientOptions["fetch"];
}

type Method = (
  path: string,
  init?: { parseAs?: string },
) => Promise<{ data?: unknown; response: Response }>;

export function createClient({ baseUrl, token, fetch }: DunDbOptions): DunDbClient {
  const client = createFetchClient<paths>({
    baseUrl,
    fetch,
    headers: { Authorization: `Bearer ${token.trim()}` },
    bodySerializer: (body) => (isBinary(body) ? body : stringifyJson(body)),
  });
  return {
    GET: parseLosslessly(client.GET),
    POST: parseLosslessly(client.POST),
    PUT: parseLosslessly(client.PUT),
    PATCH: parseLosslessly(client.PATCH),
    DELETE: parseLosslessly(client.DELETE),
  };
}

function isBinary(body: unknown): boolean {
  return body instanceof Blob || body instanceof ArrayBuffer || ArrayBuffer.isView(body);
}

/** openapi-fetch has no option for its JSON parser, so this reads the body as text. */
function parseLosslessly<T>(typedMethod: T): T {
  const method = typedMethod as Method;
  const wrapper: Method = async (path, init) => {
    if ((init?.parseAs ?? "json") !== "json") {
      return method(path, init);
    }
    const result = await method(path, { ...init, parseAs: "text" });
    return typeof result.data === "string" ? { ...result, data: parseJson(result.data) } : result;
  };
  return wrapper as T;
}
