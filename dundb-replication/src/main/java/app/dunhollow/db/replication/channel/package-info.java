/** The streams and the timer of one group. */
@NullMarked
package app.dunhollow.db.replication.channel;

import org.jspecify.annotations.NullMarked;
