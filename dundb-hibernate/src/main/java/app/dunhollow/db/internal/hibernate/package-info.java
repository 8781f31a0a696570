/** Classes that Hibernate loads as a service. See journal/bugs/hibernate-default-time-values.md. */
@NullMarked
package app.dunhollow.db.internal.hibernate;

import org.jspecify.annotations.NullMarked;
