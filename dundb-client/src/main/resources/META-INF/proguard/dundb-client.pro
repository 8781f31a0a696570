# The JDBC proxies find these methods by name.
-keepclassmembers class app.dunhollow.db.jdbc.Jdbc* { public <methods>; }
