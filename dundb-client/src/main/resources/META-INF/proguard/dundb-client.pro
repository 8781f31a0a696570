# The JDBC proxies find these methods by name.
-keepclassmembers class app.dunhollow.db.internal.jdbc.Jdbc* { public <methods>; }
