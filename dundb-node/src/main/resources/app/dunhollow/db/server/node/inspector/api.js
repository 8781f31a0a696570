// The client of the HTTP API. The token stays in this tab's session storage.

const TOKEN_KEY = "dundb-api-token";

/** A number whose digits a JavaScript number would not reproduce, such as a 64-bit integer. */
export class ExactNumber {
  constructor(source) {
    this.source = source;
  }

  toString() {
    return this.source;
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function setToken(token) {
  if (!/^[!-~]+$/.test(token)) {
    throw new Error("The token is invalid, expected ASCII characters without spaces.");
  }
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Returns the parsed response, or throws an Error that has the API's error code. */
export async function sendRequest(method, path, body, signal) {
  return readResponse(await openResponse(method, path, body, signal));
}

/** Returns the result of a query, but without `rows` if it is so large that the node streams it. */
export async function fetchResultHead(path, sql, signal) {
  const response = await openResponse("POST", `${path}/query`, { sql }, signal);
  if (!response.ok || response.headers.has("Content-Length")) {
    return readResponse(response);
  }
  const rowsStart = ',"rows":[';
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  while (!text.includes(rowsStart)) {
    const { value, done } = await reader.read();
    if (done) {
      throw new Error("The response to the query has no rows.");
    }
    text += value;
  }
  await reader.cancel();
  return JSON.parse(`${text.slice(0, text.indexOf(rowsStart))}}`);
}

/** Returns the body of a binary response, or throws like `sendRequest`. */
export async function fetchBlob(path) {
  const response = await openResponse("GET", path);
  return response.ok ? response.blob() : readResponse(response);
}

function openResponse(method, path, body, signal) {
  return fetch(`v1/${path}`, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    body: JSON.stringify(body),
    signal,
  });
}

async function readResponse(response) {
  const result = JSON.parse((await response.text()) || "null", preserveDigits);
  if (response.status === 401) {
    sessionStorage.removeItem(TOKEN_KEY);
    throw new Error("The node refused this token.");
  }
  if (!response.ok) {
    throw Object.assign(new Error(result.message), { code: result.code });
  }
  return result;
}

function preserveDigits(key, value, context) {
  const isInexact = typeof value === "number" && context && String(value) !== context.source;
  return isInexact ? new ExactNumber(context.source) : value;
}
