/** The sync protocol with one peer, and the tables of a group's sessions and dials. */
@NullMarked
package app.dunhollow.db.replication.session;

import org.jspecify.annotations.NullMarked;
