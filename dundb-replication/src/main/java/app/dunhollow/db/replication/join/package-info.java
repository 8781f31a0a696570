/** Joining a group, and admitting callers. */
@NullMarked
package app.dunhollow.db.replication.join;

import org.jspecify.annotations.NullMarked;
