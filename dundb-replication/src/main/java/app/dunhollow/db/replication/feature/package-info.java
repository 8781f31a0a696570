/** The optional features that a machine announces to its peers. See docs/releases.md. */
@NullMarked
package app.dunhollow.db.replication.feature;

import org.jspecify.annotations.NullMarked;
