/** What a device that has left or was removed exchanges without a session. */
@NullMarked
package app.dunhollow.db.replication.departure;

import org.jspecify.annotations.NullMarked;
