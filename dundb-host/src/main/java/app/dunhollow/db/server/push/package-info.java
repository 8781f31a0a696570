/**
 * Wakes the unconnected devices of a changed group through the operator's URL. See docs/push.md.
 */
package app.dunhollow.db.server.push;
