/** What this machine knows about the copies that its peers hold. */
@NullMarked
package app.dunhollow.db.replication.progress;

import org.jspecify.annotations.NullMarked;
