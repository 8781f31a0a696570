/** The network threads: selectors, task queues and timers. */
@NullMarked
package app.dunhollow.db.transport.loop;

import org.jspecify.annotations.NullMarked;
