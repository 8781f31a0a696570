package app.dunhollow.db.internal.hibernate;

import org.hibernate.boot.model.TypeContributions;
import org.hibernate.boot.model.TypeContributor;
import org.hibernate.service.ServiceRegistry;
import org.slf4j.LoggerFactory;

/** Registers {@link ZonelessTimestampType}. Every Hibernate of the process loads this class. */
public final class LocalDateTimeContributor implements TypeContributor {
  @Override
  public void contribute(TypeContributions contributions, ServiceRegistry services) {
    try {
      ZonelessTimestampType.registerForSqlite(contributions, services);
    } catch (LinkageError e) {
      // Hibernate 5 has another type system, and the app may use it only for another database.
      LoggerFactory.getLogger(LocalDateTimeContributor.class)
          .warn("This Hibernate version stores a LocalDateTime in DunDB as an instant", e);
    }
  }
}
