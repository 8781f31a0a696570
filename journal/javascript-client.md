# The JavaScript client

## Problem

A web or Node.js app had to write its own calls and its own parser of server-sent events, and a page of another origin could not call a node at all.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| Types | Generated from `openapi.yaml` at each build, and not committed | A committed copy is outdated after every new route. |
| Integers | `lossless-json`; a `bigint` beyond 53 bits | Assigned keys have 63 bits, so with plain `openapi-fetch` nearly every key would be rounded, and a later `WHERE id = ?` would find nothing. That library has no option for its parser, so the client asks it for text. The reviver of `JSON.parse` sees the source text only from Node.js 21 on. |
| Live queries | An async generator over `fetch` and `eventsource-parser` | `EventSource` can send neither a body nor the token. A slow loop stops reading, and the node then merges the results. |
| CORS | 60 lines in the dispatcher | Netty's `CorsHandler` answers ahead of `HttpConnection`, which keeps pipelined responses in order and accounts for bodies. |

## Checked once, and not in CI

The packed client, bundled by esbuild, has 21 KB. In headless Chromium, a page of the listed origin created a group and got a 60-bit key through a live query, and a page on another port got `Failed to fetch`.
No test covers the timeout of 40 s.
