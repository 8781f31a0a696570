/** Proposes, verifies and transfers checkpoints, and erases the commits that they cover. */
package app.dunhollow.db.replication.checkpoint;
