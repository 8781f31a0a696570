# The lite runtime of Protocol Buffers allocates messages and finds their fields by reflection.
-keep,allowshrinking,allowobfuscation class app.dunhollow.db.** extends com.google.protobuf.GeneratedMessageLite
-keepclassmembers class app.dunhollow.db.** extends com.google.protobuf.GeneratedMessageLite { <fields>; }
# Annotations, and optional parts of the libraries that Android lacks.
-dontwarn org.jspecify.annotations.**
-dontwarn app.dunhollow.bouncycastle.**
