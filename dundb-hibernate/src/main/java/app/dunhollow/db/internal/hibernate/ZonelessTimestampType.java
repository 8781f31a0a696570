package app.dunhollow.db.internal.hibernate;

import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDateTime;
import org.hibernate.boot.model.TypeContributions;
import org.hibernate.engine.jdbc.spi.JdbcServices;
import org.hibernate.service.ServiceRegistry;
import org.hibernate.type.descriptor.ValueBinder;
import org.hibernate.type.descriptor.ValueExtractor;
import org.hibernate.type.descriptor.WrapperOptions;
import org.hibernate.type.descriptor.java.JavaType;
import org.hibernate.type.descriptor.jdbc.TimestampJdbcType;
import org.hibernate.type.descriptor.jdbc.spi.JdbcTypeRegistry;
import org.jspecify.annotations.Nullable;

/**
 * Binds a {@link LocalDateTime} as itself, and not as a {@code Timestamp}, if the statement's group
 * stores that type as text. Every other value, and every other database, gets Hibernate's default.
 */
final class ZonelessTimestampType extends TimestampJdbcType {
  private static final long serialVersionUID = 1L;

  static void registerForSqlite(TypeContributions contributions, ServiceRegistry services) {
    JdbcTypeRegistry registry = contributions.getTypeConfiguration().getJdbcTypeRegistry();
    if (services.requireService(JdbcServices.class).getDialect().toString().contains("SQLite")
        && registry.getDescriptor(Types.TIMESTAMP).getClass() == TimestampJdbcType.class) {
      registry.addDescriptor(new ZonelessTimestampType());
    }
  }

  @Override
  public <X> ValueBinder<X> getBinder(JavaType<X> javaType) {
    ValueBinder<X> fallback = super.getBinder(javaType);
    if (javaType.getJavaTypeClass() != LocalDateTime.class) {
      return fallback;
    }
    return new ValueBinder<>() {
      @Override
      public void bind(
          PreparedStatement statement, @Nullable X value, int index, WrapperOptions options)
          throws SQLException {
        if (value != null && storesText(statement, options)) {
          statement.setObject(index, value);
        } else {
          fallback.bind(statement, value, index, options);
        }
      }

      @Override
      public void bind(CallableStatement statement, X value, String name, WrapperOptions options)
          throws SQLException {
        fallback.bind(statement, value, name, options);
      }
    };
  }

  @Override
  public <X> ValueExtractor<X> getExtractor(JavaType<X> javaType) {
    ValueExtractor<X> fallback = super.getExtractor(javaType);
    if (javaType.getJavaTypeClass() != LocalDateTime.class) {
      return fallback;
    }
    return new ValueExtractor<>() {
      /** A {@code Timestamp} would move a time that the reader's zone skips for daylight saving. */
      @Override
      public X extract(ResultSet rows, int index, WrapperOptions options) throws SQLException {
        return rows.getObject(index) instanceof String && storesText(rows.getStatement(), options)
            ? rows.getObject(index, javaType.getJavaTypeClass())
            : fallback.extract(rows, index, options);
      }

      @Override
      public X extract(CallableStatement statement, int index, WrapperOptions options)
          throws SQLException {
        return fallback.extract(statement, index, options);
      }

      @Override
      public X extract(CallableStatement statement, String name, WrapperOptions options)
          throws SQLException {
        return fallback.extract(statement, name, options);
      }
    };
  }

  /** With {@code hibernate.jdbc.time_zone}, the app has chosen the form of these values itself. */
  private static boolean storesText(Statement statement, WrapperOptions options)
      throws SQLException {
    Connection connection = statement.getConnection();
    return options.getJdbcTimeZone() == null
        && "text".equals(connection.getClientInfo("dundb.localDateTimeForm"));
  }
}
