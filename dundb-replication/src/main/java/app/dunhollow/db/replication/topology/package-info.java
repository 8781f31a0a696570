/** The choice of the peers to dial, and of the sessions that carry entries. */
@NullMarked
package app.dunhollow.db.replication.topology;

import org.jspecify.annotations.NullMarked;
