/** Bounded, encrypted pieces of snapshots and commits, each verified by a signed hash. */
@NullMarked
package app.dunhollow.db.replication.objects;

import org.jspecify.annotations.NullMarked;
