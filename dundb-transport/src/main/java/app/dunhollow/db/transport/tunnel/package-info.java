/** Proxies, TLS and WebSocket, on Netty's codecs. A direct UDP or TCP socket loads none of them. */
@NullMarked
package app.dunhollow.db.transport.tunnel;

import org.jspecify.annotations.NullMarked;
