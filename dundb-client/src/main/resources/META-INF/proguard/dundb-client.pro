# The JDBC proxies find these methods by name.
-keepclassmembers class app.dunhollow.db.internal.jdbc.Jdbc* { public <methods>; }
# Android compiles ahead of time, so its artifact omits the warm-up.
-dontwarn app.dunhollow.db.internal.startup.JoinWarmUp
