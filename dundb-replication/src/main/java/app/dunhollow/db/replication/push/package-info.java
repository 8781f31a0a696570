/** Gives a device's push token to the hosts of its groups. See docs/push.md. */
package app.dunhollow.db.replication.push;
