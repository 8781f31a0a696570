/** Work that no request starts: snapshots, keys, comparisons, recovery and deletion. */
@NullMarked
package app.dunhollow.db.replication.maintenance;

import org.jspecify.annotations.NullMarked;
