/** The transfer of objects: one scheduler on the receiver, and one server per peer. */
@NullMarked
package app.dunhollow.db.replication.fetch;

import org.jspecify.annotations.NullMarked;
