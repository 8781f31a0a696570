# The HTTP API in bounded memory

## Problem

One process serves 300 devices, each with a long poll. A node with a 256 MiB heap must accept a 16 MiB
request, return a million rows, and keep serving after any request past a limit.

## Parsing

A limit in bytes does not bound the heap. Each body below is just under the 20 MiB limit, except the first.
One run each, in a new JVM with `-Xmx256m`, on a busy 8-core machine.

| Body | Jackson tree, default limits | Maps and lists, 2,000,000 tokens at most |
| --- | --- | --- |
| 10,000 statements, 16 MiB | 25 MiB live | 22 MiB live |
| Parameters `{}` | Out of memory | Refused in 0.9 s |
| Parameters `"a"` | Out of memory | Refused in 1.3 s |
| Parameters `"abcdef"` | 151 MiB live | Refused in 1.3 s |
| Parameters `{"a":"b"}` | Out of memory | Refused in 1.1 s |

Two bodies of the fourth kind would exhaust the heap together, so `BodyBudget` admits bodies over 16 KiB in
arrival order, up to a twelfth of the heap, and the other connections are not read meanwhile. The cost is
that a slow upload delays other large requests. Small requests never wait.

Netty's `HttpObjectAggregator` was not used: by default it buffers a body before the token is checked, and
it has no limit across connections.

## Responses

The JDK's HTTP server writes a response through a blocking stream, so a slow reader holds a thread. It was
ruled out for that reason, not by measurement. A `BodyStream` is pulled instead: a worker encodes the next
64 KiB only after the socket has taken the previous chunk.

The first version streamed only queries. A `RETURNING` clause or a live query can hold as many rows as the
result limit allows, and their JSON would have been a further copy, so all three now use `JsonSource`.

A query can fail after `200 OK` has been sent. A well-formed body with an `error` field would let a client
that reads only `rows` take a part for the whole. The body is therefore left unclosed, and the connection
is aborted.

With 300 devices in one process, 600 abandoned requests (queries, event streams and long polls) left 683
file descriptors, against 681 before, and no connection or stream object on the heap.

## Inspector

A browser cannot send a header when it navigates. A cookie would make every route a target of cross-site
requests, so the static files are public and the page sends the token itself.

The browser test found one bug. A panel is redrawn only when its data changes, and the member list could
arrive before the device's own member id, so the marker "you" never appeared.
