/** The time by which invitations expire. */
@NullMarked
package app.dunhollow.db.replication.expiry;

import org.jspecify.annotations.NullMarked;
