package app.dunhollow.db.replication;

import com.google.protobuf.ByteString;

/** An entry by this machine: the hash of its id, and its position in the local log. */
public record LocalCommit(ByteString hash, long position) {}
