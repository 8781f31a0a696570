/** The storage limit of a group on a host. */
@NullMarked
package app.dunhollow.db.replication.quota;

import org.jspecify.annotations.NullMarked;
