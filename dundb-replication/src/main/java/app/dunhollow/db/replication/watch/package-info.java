/**
 * Lets a device close the files of idle groups: one stream per host reports which of them have
 * changed.
 */
package app.dunhollow.db.replication.watch;
