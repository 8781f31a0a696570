# app.dunhollow.db.transport.noise.NoisePrimitives sets these fields by name.
-keep class com.southernstorm.noise.protocol.HandshakeState { <fields>; }
-keep class com.southernstorm.noise.protocol.SymmetricState { <fields>; }
# The lite runtime of Protocol Buffers reads message fields by name.
-keep class app.dunhollow.db.transport.wire.** { <fields>; }
