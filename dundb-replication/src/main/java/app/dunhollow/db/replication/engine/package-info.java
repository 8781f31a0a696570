/** {@code Replica}, which constructs all other parts of a group and runs them in order. */
@NullMarked
package app.dunhollow.db.replication.engine;

import org.jspecify.annotations.NullMarked;
